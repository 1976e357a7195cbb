"""The exact discrete Gaussian noise of sketches."""

import math

import numpy as np
from numpy.typing import NDArray


def sample_discrete_gaussian(variance: int, count: int) -> NDArray[np.int64]:
    """Draw `count` integers with probability proportional to exp(-x^2 / (2 * `variance`)).

    OpenDP samples with rational arithmetic on OpenSSL's generator, which cannot be seeded.
    """
    # Loading OpenDP would be a quarter of the start-up of a worker that only audits or trains.
    from opendp.domains import atom_domain, vector_domain
    from opendp.measurements import make_gaussian
    from opendp.metrics import l2_distance
    from opendp.mod import enable_features

    enable_features("contrib")
    scale = math.nextafter(math.sqrt(variance), math.inf)
    mechanism = make_gaussian(vector_domain(atom_domain(T="i64")), l2_distance(T="i64"), scale)
    return np.array(mechanism([0] * count), dtype=np.int64)
