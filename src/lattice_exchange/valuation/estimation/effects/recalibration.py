"""What training on correct labels reaches, if noise in the evidence has weakened the surrogate.

The surrogate of a few noisy or unlisted classes has shrunken logits, so its class priors override
them. Real training has no such noise, and fits the rows of a rare class whatever its prior.
"""

import numpy as np

from lattice_exchange.models.stacking import fit_stack
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers
from lattice_exchange.valuation.estimation.effects.untested_rows import (
    UntestedRows,
    compute_expected_masses,
)

_PRIOR_EXPONENT = 0.5


def recalibrate_surrogate(
    classifiers: Classifiers, untested: UntestedRows, labels: IntArray
) -> FloatArray:
    """Stack the surrogate and the free model on the validation `labels`, and return the logits.

    They have the class priors of real training, to the power `_PRIOR_EXPONENT`.
    """
    masses = compute_expected_masses(classifiers.counts, untested)
    log_priors = np.log(masses, dtype=np.float32)[:, None]
    sources = np.stack([classifiers.log_probabilities[x] for x in ("surrogate", "free")])
    sources -= log_priors
    label_counts = np.bincount(labels, minlength=len(masses))
    offsets = sources[0] + np.log1p(label_counts, dtype=np.float32)[:, None]
    correction = fit_stack(offsets, sources, labels).combine_sources(sources)
    return np.asarray(sources[0] + correction + _PRIOR_EXPONENT * log_priors)
