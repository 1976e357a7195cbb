"""The test of an outcome audit: whether a smaller, fresh pilot reproduces a seller's solo pilot."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import Architecture, InputRows, compute_precise_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots.coordinator import (
    Checkpoint,
    PilotPlan,
    PilotResult,
    compute_round_size,
    decode_parameters,
    encode_parameters,
)
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.pilots.start import estimate_moments
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.types import ReleasedSketch

# Under 1% of honest pilots exceed both terms together (journal/pricing.md). The standard error
# covers only the rows, not the pilots' own noise, which is why so many are allowed.
_MAX_POINTS_PER_HALVING = 1.5
_STANDARD_ERROR_COUNT = 5.0
# From this effective size, an MLP pilot's steps are so long that it loses more for each halving.
_MIN_LARGE_MLP_SIZE, _MAX_LARGE_MLP_POINTS_PER_HALVING = 500_000, 2.5
# That noise does not shrink with more rows, so neither does the standard error beyond this count.
_MAX_ROW_COUNT = 3_000
# A linear pilot may also trail by this many deviations of its score under privacy noise, which is
# estimated from that many draws (journal/bugs/privacy-noise-fails-honest-audit.md).
_NOISE_DEVIATION_COUNT, _NOISE_DRAW_COUNT = 4.0, 32
# An MLP's sensitivity may also trail by this many standard errors that include the threshold's,
# from that many resamples (journal/bugs/threshold-error-fails-honest-audit.md).
_THRESHOLD_ERROR_COUNT, _RESAMPLE_COUNT = 3.0, 64
# `partial_auroc` reads only the hardest positive rows, on which two honest MLPs differ more.
_PARTIAL_AUROC_MLP_FACTOR = 2.0
# With fewer effective rows than this, or than parameters, privacy noise alone fails honest pilots.
_MIN_EFFECTIVE_SIZE = 16_000
# An honest seller that has erased more of a class cannot repeat its earlier pilots on that class.
_MAX_ERASED_SHARE = 1 / 3
_DEPLETED_LOGIT_OFFSET = 30.0
# A table's squared distance from the reference set, over its own total variance. From about 1, no
# row constrains its pilots on that set (journal/bugs/shifted-table-fails-honest-audit.md).
_MAX_SHIFT_RATIO = 0.5

ClassMerger = Callable[[FloatArray], FloatArray]


def is_informative(plan: PilotPlan) -> bool:
    """Return whether the pilot of `plan` is large enough to contradict another."""
    effective_size = plan.round_count * compute_round_size(plan, list(plan.participants))
    return is_large_enough(effective_size, plan.architecture)


def list_depleted_class_ids(erased_shares: Mapping[int, float]) -> list[int]:
    """Return the classes of which too much has been erased since the solo pilot."""
    return [class_id for class_id, share in erased_shares.items() if share > _MAX_ERASED_SHARE]


def has_shortfall(
    scorer: Scorer,
    inputs: InputRows,
    audit: PilotResult,
    solo: PilotResult,
    merge_classes: ClassMerger = np.asarray,
    depleted_class_ids: Sequence[int] = (),
    *,
    excused_points: float = 0.0,
) -> bool:
    """Return whether `audit` scores lower than `solo` by more than its size and chance explain.

    Args:
        inputs: The rows of `scorer`.
        merge_classes: Maps the probabilities of the schema's classes to those of `scorer`.
        depleted_class_ids: The schema's classes that the seller has erased since `solo`. Neither
            pilot predicts them, and the two count as equal on the rows that may have them.
        excused_points: A further allowance.
    """
    audit_size = audit.checkpoints[-1].effective_size
    if not is_large_enough(audit_size, audit.architecture):
        return False  # A repeated attempt has less budget than `is_informative` was asked about.
    is_depleted = np.isin(np.arange(audit.architecture.class_count), depleted_class_ids)
    is_compared = merge_classes(is_depleted.astype(np.float64))[scorer.labels] <= 0

    def compute_losses(result: PilotResult) -> FloatArray:
        losses = compute_row_losses(scorer, inputs, result, solo, merge_classes, depleted_class_ids)
        return losses * is_compared

    losses = compute_losses(audit)
    shortfall = float(losses @ scorer.row_weights)
    standard_error = float(np.linalg.norm((losses - shortfall) * scorer.row_weights))
    error_factor = math.sqrt(max(len(losses) / _MAX_ROW_COUNT, 1.0))
    solo_size = solo.checkpoints[-1].effective_size
    is_large_mlp = solo.architecture.hidden_units and solo.priced_size >= _MIN_LARGE_MLP_SIZE
    points = _MAX_LARGE_MLP_POINTS_PER_HALVING if is_large_mlp else _MAX_POINTS_PER_HALVING
    if audit.architecture.hidden_units and scorer.metric == "partial_auroc":
        points *= _PARTIAL_AUROC_MLP_FACTOR
    allowance = excused_points + points * max(math.log2(solo_size / audit_size), 1.0)
    if shortfall <= allowance + _STANDARD_ERROR_COUNT * error_factor * standard_error:
        return False
    if audit.architecture.hidden_units and scorer.operating_point is not None:
        likelihoods = (
            _predict_rows(inputs, x, merge_classes, depleted_class_ids) for x in (audit, solo)
        )
        total_error = math.hypot(standard_error, _estimate_threshold_error(scorer, *likelihoods))
        return shortfall > allowance + _THRESHOLD_ERROR_COUNT * error_factor * total_error
    draws = [compute_losses(x) @ scorer.row_weights for x in _draw_noisy_pilots(audit, solo)]
    return not draws or shortfall > allowance + _NOISE_DEVIATION_COUNT * float(np.std(draws))


def has_operator_shortfall(
    context: MarketContext,
    audit: PilotResult,
    solo: PilotResult,
    depleted_class_ids: Sequence[int] = (),
) -> bool:
    """Return `has_shortfall` on the reference set, which no buyer can craft."""
    order = np.argsort(context.reference_labels, kind="stable")
    scorer = Scorer.from_sorted_labels(context.reference_labels[order], "balanced_accuracy")
    inputs = context.build_input_rows(context.reference_features[order])
    return has_shortfall(scorer, inputs, audit, solo, depleted_class_ids=depleted_class_ids)


def is_table_shifted(context: MarketContext, sketch: ReleasedSketch) -> bool:
    """Return whether the pilots of `sketch` must extrapolate to score the reference set."""
    mean, covariance = estimate_moments(context, sketch).compute_total_moments()
    shift = mean - context.reference_moments.compute_total_moments()[0]
    return bool(shift @ shift > _MAX_SHIFT_RATIO * np.trace(covariance))


def has_sketch_shortfall(
    context: MarketContext,
    sketch: ReleasedSketch,
    audit: PilotResult,
    solo: PilotResult,
    erased_shares: Mapping[int, float],
) -> bool:
    """Return whether `audit` falls short on the seller's own distribution by more than it erased.

    A small erasure can remove every row that resembles a task, so it can explain any loss there.
    On Gaussian rows of `sketch`, it explains only its share of each class.
    """
    moments, rng = estimate_moments(context, sketch), np.random.default_rng(0)
    class_ids = np.flatnonzero(moments.counts)
    labels = class_ids.repeat(-(-_MAX_ROW_COUNT // len(class_ids)))
    normals = rng.standard_normal((len(labels), context.dimension), dtype=np.float32)
    residuals = np.zeros((len(labels), audit.architecture.residual_width), np.float32)
    inputs = InputRows(draw_gaussian_rows(moments, labels, normals), residuals)
    scorer = Scorer.from_sorted_labels(labels, "balanced_accuracy")
    points = 100 * float(np.mean([erased_shares.get(key, 0.0) for key in class_ids.tolist()]))
    return has_shortfall(scorer, inputs, audit, solo, excused_points=points)


def compute_row_losses(
    scorer: Scorer,
    inputs: InputRows,
    audit: PilotResult,
    solo: PilotResult,
    merge_classes: ClassMerger = np.asarray,
    depleted_class_ids: Sequence[int] = (),
) -> FloatArray:
    """Return the points by which `audit` scores below `solo` on each row."""

    def score_rows(result: PilotResult) -> FloatArray:
        likelihoods = _predict_rows(inputs, result, merge_classes, depleted_class_ids)
        return 100 * scorer.score_rows(likelihoods)

    return score_rows(solo) - score_rows(audit)


def is_large_enough(effective_size: float, architecture: Architecture) -> bool:
    """Return whether a pilot of `effective_size` shows more than its privacy noise."""
    return effective_size >= max(_MIN_EFFECTIVE_SIZE, architecture.parameter_count)


def _predict_rows(
    inputs: InputRows,
    result: PilotResult,
    merge_classes: ClassMerger,
    depleted_class_ids: Sequence[int],
) -> FloatArray:
    logits = PilotModel.from_result(result).compute_logits(inputs)
    logits[list(depleted_class_ids)] = logits.min(axis=0) - _DEPLETED_LOGIT_OFFSET
    probabilities = compute_precise_softmax(logits)
    probabilities[list(depleted_class_ids)] = 0  # A ranking metric would rank tiny values.
    return merge_classes(probabilities)


def _estimate_threshold_error(
    scorer: Scorer, audit_likelihoods: FloatArray, solo_likelihoods: FloatArray
) -> float:
    """Return the deviation of the shortfall over resamples of the rows that set the thresholds."""
    negative_rows = np.flatnonzero(scorer.labels != scorer.positive_class)
    rows, rng, shortfalls = np.arange(len(scorer.labels)), np.random.default_rng(0), []
    for _ in range(_RESAMPLE_COUNT):
        rows[negative_rows] = rng.choice(negative_rows, len(negative_rows))
        audit_score = scorer.compute_score(audit_likelihoods[:, rows])
        shortfalls.append(scorer.compute_score(solo_likelihoods[:, rows]) - audit_score)
    return float(np.std(shortfalls))


def _draw_noisy_pilots(audit: PilotResult, solo: PilotResult) -> Iterator[PilotResult]:
    """Yield `solo` plus isotropic noise as large as its difference from a linear `audit`.

    A plan lets privacy noise move a row's logits by about 1, so no difference counts for more.
    """
    architecture, start, rng = audit.architecture, audit.start, np.random.default_rng(0)
    if architecture.hidden_units or start is None:
        return
    input_map = InputMap.decode(start.input_map, architecture.dimension, start.residual_scale)
    audited, target = (
        input_map.unfold_parameters(decode_parameters(x.checkpoints[-1].parameters), architecture)
        for x in (audit, solo)
    )
    variance = (audited - target).reshape(-1, architecture.class_count).var(axis=1, ddof=1).mean()
    deviation = math.sqrt(min(variance, 1 / architecture.dimension))
    for _ in range(_NOISE_DRAW_COUNT):
        noisy = input_map.fold_parameters(rng.normal(target, deviation), architecture)
        checkpoint = Checkpoint(solo.checkpoints[-1].effective_size, encode_parameters(noisy))
        yield msgspec.structs.replace(solo, checkpoints=(checkpoint,))
