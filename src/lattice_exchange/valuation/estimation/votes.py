"""The classifiers' votes for each validation row's label against its strongest competitors.

Log probabilities are compressed into votes, so that no overconfident model can veto a class.
"""

from typing import Annotated, NamedTuple, TypeAlias

import numpy as np
from numpy import float32
from numpy.typing import NDArray

from lattice_exchange.models.compilation import (
    Index,
    Indices,
    Matrices,
    Scalar,
    Vector,
    VectorPair,
    build_array_type,
    compile_helper,
    compile_kernel,
)
from lattice_exchange.models.kernels import compute_exp, compute_log
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import (
    BASELINE,
    FREE,
    LINEAR,
    SURROGATE,
    TEACHERS,
    VOTER_NAMES,
    Classifiers,
    VoterMatrices,
)
from lattice_exchange.valuation.estimation.covariates import ClassCovariates, MixDescription

COMPETITOR_COUNT = 3
_VOTE_SETTINGS = (
    *("teachers_weight", "free_weight", "baseline_weight", "linear_weight"),
    *("isolated_teachers_weight", "isolated_baseline_weight"),
    *("unlisted_free_weight", "privacy_free_weight", "uncompressed_weight"),
    *("label_bonus", "confident_label_bonus", "unlisted_label_bonus", "privacy_label_bonus"),
)
MARGIN_SETTINGS = (*_VOTE_SETTINGS, *(f"{name}_bias" for name in ClassCovariates._fields))

_MAX_LOSS = float32(14)
# A calibrated logit is about this many times as large as its vote.
_LOGIT_PER_VOTE = 3
_UNCOMPRESSED = len(VOTER_NAMES)
# These low bits of a class's support are replaced by its index, so that one maximum selects both.
_CLASS_MASK = 0xFF

_Competitors: TypeAlias = Annotated[NDArray[np.uint8], build_array_type(np.uint8, 2)]


class Votes(NamedTuple):
    """The last two axes of each array are (competitor_count, row_count).

    Attributes:
        competitors: Class indices.
        margins: For each voter, the label's vote minus the competitor's. One more entry has the
            difference of the surrogate's log probabilities.
    """

    competitors: NDArray[np.uint8]
    margins: FloatArray

    @classmethod
    def from_classifiers(cls, classifiers: Classifiers, labels: IntArray) -> "Votes":
        """Take the validation `labels`."""
        return cls(*_count_votes(classifiers.voters, len(classifiers.log_probabilities), labels))

    def combine_margins(
        self,
        labels: IntArray,
        influence: FloatArray,
        description: MixDescription,
        settings: FloatArray,
    ) -> FloatArray:
        """Return the label's margin over each competitor. It is affine in `MARGIN_SETTINGS`."""
        classes = description.classes
        return _combine_margins(
            *self,
            labels,
            influence,
            settings,
            settings[len(_VOTE_SETTINGS) : len(MARGIN_SETTINGS)] @ description.class_matrix,
            (classes.unlisted_share, classes.privacy_noise),
            1 / (_LOGIT_PER_VOTE * description.rows.temperature),
        )


@compile_helper
def _select_competitors(
    voters: tuple[FloatArray, ...], voter_count: int, labels: IntArray
) -> NDArray[np.uint8]:
    """Return the classes other than the label whose probabilities have the largest sum of roots."""
    class_count, row_count = voters[SURROGATE].shape
    support, keys = np.empty(row_count, float32), np.zeros((COMPETITOR_COUNT, row_count), np.int32)
    for label in range(class_count):
        support.fill(0)
        for voter in range(voter_count):
            values, weight = voters[voter][label], float32(2 if voter == SURROGATE else 1)
            for row in range(row_count):
                support[row] += weight * compute_exp(float32(0.5) * values[row])
        remaining = support.view(np.int32)
        for row in range(row_count):
            key = np.int32((remaining[row] | _CLASS_MASK) - label)
            remaining[row] = key * np.int32(labels[row] != label)
        for rank in range(COMPETITOR_COUNT):
            for row in range(row_count):
                best, key = keys[rank, row], remaining[row]
                keys[rank, row], remaining[row] = max(best, key), min(best, key)
    competitors = np.empty((min(COMPETITOR_COUNT, class_count - 1), row_count), np.uint8)
    for rank in range(len(competitors)):
        for row in range(row_count):
            competitors[rank, row] = ~keys[rank, row] & _CLASS_MASK if keys[rank, row] else 0
    return competitors


@compile_kernel
def _count_votes(
    voters: VoterMatrices, voter_count: Index, labels: Indices
) -> tuple[NDArray[np.uint8], FloatArray]:
    """The voters from `voter_count` on repeat the surrogate."""
    competitors, row_count = _select_competitors(voters, voter_count, labels), len(labels)
    margins = np.empty((len(voters) + 1, len(competitors), row_count), float32)
    own, other = np.empty(row_count, float32), np.empty(row_count, float32)
    for voter in range(voter_count):
        values = voters[voter]
        for row in range(row_count):
            own[row] = values[np.uint64(labels[row]), row]
        for rank in range(len(competitors)):
            for row in range(row_count):
                other[row] = values[competitors[rank, row], row]
            for row in range(row_count):
                own_loss, loss = min(-own[row], _MAX_LOSS), min(-other[row], _MAX_LOSS)
                margins[voter, rank, row] = compute_log(
                    (float32(1) + loss) / (float32(1) + own_loss)
                )
            for row in range(row_count if voter == SURROGATE else 0):
                own_loss, loss = min(-own[row], _MAX_LOSS), min(-other[row], _MAX_LOSS)
                margins[_UNCOMPRESSED, rank, row] = loss - own_loss
                margins[LINEAR, rank, row] = margins[SURROGATE, rank, row]
    return competitors, margins


@compile_kernel
def _combine_margins(
    competitors: _Competitors,
    margins: Matrices,
    labels: Indices,
    influence: Vector,
    settings: Vector,
    biases: Vector,
    uncertainties: VectorPair,
    logit_scale: Scalar,
) -> FloatArray:
    """Read `settings` in the order of `_VOTE_SETTINGS`."""
    teachers, free, baseline, linear, isolated_teachers, isolated_baseline = settings[:6]
    unlisted_free, privacy_free, uncompressed = settings[6:9]
    bonus, confident_bonus, unlisted_bonus, privacy_bonus = settings[9:13]
    (unlisted, privacy), class_count, row_count = uncertainties, len(biases), len(labels)
    # For each label and competitor: the margin's offset, and the free model's weight.
    pairs = np.empty((class_count, class_count, 2), float32)
    for label in range(class_count):
        offset = bonus + unlisted_bonus * unlisted[label] + privacy_bonus * privacy[label]
        for other in range(class_count):
            pairs[label, other, 0] = offset + biases[label] - biases[other]
            pairs[label, other, 1] = free + unlisted_free * max(unlisted[label], unlisted[other])
            pairs[label, other, 1] += privacy_free * max(privacy[label], privacy[other])
    combined, free_weights = np.empty(competitors.shape, float32), np.empty(row_count, float32)
    for rank in range(len(competitors)):
        for row in range(row_count):
            label_index, other_index = np.uint64(labels[row]), competitors[rank, row]
            combined[rank, row] = pairs[label_index, other_index, 0]
            free_weights[row] = pairs[label_index, other_index, 1]
        for row in range(row_count):
            base = margins[SURROGATE, rank, row]
            teachers_weight = teachers + isolated_teachers * influence[row]
            baseline_weight = baseline + isolated_baseline * influence[row]
            combined[rank, row] += (
                base
                + confident_bonus * abs(base)
                + teachers_weight * (margins[TEACHERS, rank, row] - base)
                + free_weights[row] * (margins[FREE, rank, row] - base)
                + baseline_weight * (margins[BASELINE, rank, row] - base)
                + linear * (margins[LINEAR, rank, row] - base)
                + uncompressed * (logit_scale * margins[_UNCOMPRESSED, rank, row] - base)
            )
    return combined
