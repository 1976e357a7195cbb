"""Whether a pilot could have been trained on the table that its seller's sketch describes.

A classifier reproduces the class shares of its training set. On rows drawn from the audited sketch,
a pilot that was answered from another site's table therefore predicts other shares. A seller that
reweights the borrowed table passes: see docs/measurements/cheating.md.
"""

import numpy as np

from lattice_exchange.models.network import Architecture, compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.statistics.moments import ClassMoments

# A pilot is not sold if the class shares that it predicts differ this much from its sketch's.
MAX_SHARE_ERROR = 0.15

_SAMPLE_COUNT = 4_096
# Of a class's share in the sketch.
_MIN_PREDICTED_RATIO = 2 / 3


def compute_share_error(
    moments: ClassMoments, architecture: Architecture, parameters: FloatArray
) -> float:
    """Return the total variation between the model's predicted class shares and the sketch's.

    It ignores the classes that the sketch lacks, on which an honest pilot also trains.
    """
    predicted, expected = _predict_class_shares(moments, architecture, parameters)
    return float(np.abs(predicted - expected).sum()) / 2


def find_learned_classes(
    moments: ClassMoments, architecture: Architecture, parameters: FloatArray
) -> BoolArray:
    """Return the sketch's classes of which the model predicts about their share, or more."""
    predicted, expected = _predict_class_shares(moments, architecture, parameters)
    is_learned: BoolArray = moments.counts > 0
    is_learned[moments.counts > 0] = predicted >= _MIN_PREDICTED_RATIO * expected
    return is_learned


def _predict_class_shares(
    moments: ClassMoments, architecture: Architecture, parameters: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the model's and the sample's shares of the classes that the sketch lists."""
    rng = np.random.default_rng(0)
    counts = rng.multinomial(_SAMPLE_COUNT, moments.counts / moments.counts.sum())
    labels = np.repeat(np.arange(len(counts)), counts)
    normals = rng.standard_normal((_SAMPLE_COUNT, architecture.dimension), dtype=np.float32)
    logits = compute_logits(parameters, architecture, draw_gaussian_rows(moments, labels, normals))
    logits, counts = logits[moments.counts > 0], counts[moments.counts > 0]
    return compute_softmax(logits).mean(axis=1), counts / _SAMPLE_COUNT
