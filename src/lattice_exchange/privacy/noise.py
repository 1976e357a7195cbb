"""Exact discrete noise, from OpenDP's rational arithmetic on OpenSSL's unseedable generator."""

import math
from typing import Literal

import numpy as np
from numpy.typing import NDArray


def sample_discrete_gaussian(variance: int, count: int) -> NDArray[np.int64]:
    """Draw `count` integers with probability proportional to exp(-x^2 / (2 * `variance`))."""
    return _sample_integers("gaussian", math.sqrt(variance), count)


def sample_discrete_laplace(scale: float) -> int:
    """Draw an integer x with probability proportional to exp(-|x| / `scale`)."""
    return int(_sample_integers("laplace", scale, 1)[0])


def sample_geometric(scale: float) -> int:
    """Draw an integer x >= 0 with probability proportional to exp(-x / `scale`)."""
    while (value := sample_discrete_laplace(scale)) < 0:
        pass
    return value


def select_noisy_maximum(scores: list[int], scale: float) -> int:
    """Draw an index with probability proportional to exp(its score / `scale`)."""
    from opendp.domains import atom_domain, vector_domain
    from opendp.measurements import make_noisy_max
    from opendp.measures import zero_concentrated_divergence
    from opendp.metrics import linf_distance
    from opendp.mod import enable_features

    enable_features("contrib")
    mechanism = make_noisy_max(
        vector_domain(atom_domain(T="i64")),
        linf_distance(T="i64", monotonic=True),
        zero_concentrated_divergence(),
        math.nextafter(scale, math.inf),
    )
    return int(mechanism(scores))


def _sample_integers(
    distribution: Literal["gaussian", "laplace"], scale: float, count: int
) -> NDArray[np.int64]:
    # Loading OpenDP would be a quarter of the start-up of a worker that only audits or trains.
    from opendp.domains import atom_domain, vector_domain
    from opendp.measurements import make_gaussian, make_laplace
    from opendp.metrics import l1_distance, l2_distance
    from opendp.mod import enable_features

    enable_features("contrib")
    domain, scale = vector_domain(atom_domain(T="i64")), math.nextafter(scale, math.inf)
    if distribution == "gaussian":
        mechanism = make_gaussian(domain, l2_distance(T="i64"), scale)
    else:
        mechanism = make_laplace(domain, l1_distance(T="i64"), scale)
    return np.array(mechanism([0] * count), dtype=np.int64)
