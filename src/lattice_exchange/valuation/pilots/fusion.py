"""The fusion of free models and sellers' pilots, fitted to a task's validation rows.

There are three stacks: one of the free models; one for each seller, which corrects that; and one
for a mix, which weights its sellers' corrections. Each is affine in the models' logits, so the
fusion is itself a network with at most one hidden layer. journal/fusion.md has the alternatives.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.models.compilation import (
    DoubleMatrix,
    Matrix,
    MutableDoubleMatrix,
    MutableMatrix,
    Vector,
    compile_helper,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.stacking import Stack, fit_stack
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray

# Bounds on the free models' share of a seller's fused logits, when it is read as a share of rows.
_MIN_FREE_SHARE, _MAX_FREE_SHARE = 0.1, 0.95
# About half of the least number of records for which a sketch lists a class.
_UNSKETCHED_COUNT = 37.5
# A seller probably has no record of an unsketched class whose usual share would give this many.
_MAX_EXPECTED_COUNT = 1_000
# In nats. A useless source gets a positive weight and this reduction in under 1% of fits.
_MIN_LOSS_REDUCTION = 3.0


@dataclass(frozen=True)
class FreeFit:
    """The stack of the models that need no seller.

    Attributes:
        class_masses: Shape (model_count, class_count). Each class's weight in each model's loss.
        class_counts: Shape (class_count, 1). The rows behind the models, which are never zero.
        log_priors: Shape (class_count, 1). Those of the validation rows. A class that every free
            model has counts as at least one row.
        is_case_control: See `fit_stack`. It applies to every stack of the fusion.
    """

    class_masses: FloatArray
    class_counts: FloatArray
    log_priors: FloatArray
    stack: Stack
    is_case_control: bool = True

    def fit_stack(self, offsets: FloatArray, sources: FloatArray, labels: IntArray) -> Stack:
        """Fit a further stack on the rows of this one."""
        return fit_stack(offsets, sources, labels, is_case_control=self.is_case_control)

    def combine_models(self, logits: Sequence[FloatArray]) -> FloatArray:
        """Return the free logits: those of the stack, for classes of equal frequency."""
        return self.stack.combine_sources(_build_free_sources(logits, self.class_masses))


@dataclass(frozen=True)
class SellerFit:
    """The stack that corrects the free logits by one seller's models.

    Attributes:
        class_counts: The seller's audited rows.
    """

    class_counts: FloatArray
    stack: Stack

    def compute_terms(
        self, free: FreeFit, free_logits: FloatArray, logits: Sequence[FloatArray]
    ) -> FloatArray:
        """Return the correction in a form that adds over sellers. See `combine_terms`.

        The last column is each class's precision, in rows. It follows from how far the stack moved
        away from the free models, so a large seller with useless pilots dilutes no other seller.
        """
        sources = _build_seller_sources(free, free_logits, logits, self.class_counts)
        return self.convert_sources(free, sources)

    def convert_sources(self, free: FreeFit, sources: FloatArray) -> FloatArray:
        """Return `compute_terms`, given the sources of the stack."""
        free_share = min(
            max(1 + float(self.stack.weights[:2].sum()), _MIN_FREE_SHARE), _MAX_FREE_SHARE
        )
        row_count = free.class_counts.sum() * (1 / free_share - 1)
        counts = self.class_counts
        if not counts.all():
            expected_counts = np.minimum(_compute_expected_counts(free, counts), _UNSKETCHED_COUNT)
            counts = counts + expected_counts * find_unsketched_rare_classes(free, counts)
        precisions = (row_count / counts.sum() * counts)[:, None]
        terms = np.empty((len(counts), sources.shape[2] + 1), sources.dtype)
        terms[:, -1:] = precisions
        correction = self.stack.combine_sources(sources)
        np.multiply(correction, precisions + free.class_counts, out=terms[:, :-1])
        return terms


def fit_free_models(
    logits: Sequence[FloatArray],
    class_masses: FloatArray,
    class_counts: IntArray,
    labels: IntArray,
    *,
    is_case_control: bool = True,
) -> FreeFit:
    """Stack models with these `logits` on the validation rows. See `FreeFit`."""
    validation_counts = np.bincount(labels, minlength=len(class_counts))
    validation_counts = np.maximum(validation_counts, (class_masses > 0).all(axis=0))
    log_priors = np.log(validation_counts + 0.1, dtype=np.float32)[:, None]
    class_masses = class_masses.astype(np.float32)
    sources = _build_free_sources(logits, class_masses)
    offsets = np.broadcast_to(log_priors, sources[0].shape)
    stack = fit_stack(offsets, sources, labels, is_case_control=is_case_control)
    counts = class_counts.astype(np.float32)[:, None] + 0.5
    return FreeFit(class_masses, counts, log_priors, stack, is_case_control)


def fit_seller_models(
    free: FreeFit,
    free_logits: FloatArray,
    logits: Sequence[FloatArray],
    class_counts: FloatArray,
    labels: IntArray,
) -> tuple[SellerFit, FloatArray]:
    """Stack models that were trained on `class_counts` rows. Return the fit and its terms."""
    class_counts = class_counts.astype(np.float32)
    sources = _build_seller_sources(free, free_logits, logits, class_counts)
    offsets, rare_sources = free_logits + free.log_priors, sources[2 + len(logits) :]
    if len(rare_sources):
        # An unsketched class has an unknown prior, which the penalized intercepts could not remove.
        means = rare_sources.mean(axis=2)
        rare_sources -= means[..., None]
        stack = free.fit_stack(offsets, sources, labels)
        rare_sources += means[..., None]
        stack = replace(stack, intercepts=stack.intercepts - stack.weights[-len(means) :] @ means)
    else:
        stack = free.fit_stack(offsets, sources, labels)
    fit = SellerFit(class_counts, stack)
    return fit, fit.convert_sources(free, sources)


def _compute_expected_counts(free: FreeFit, class_counts: FloatArray) -> FloatArray:
    """Divide a seller's rows by the class shares of the free models' rows."""
    return np.asarray(free.class_counts[:, 0] * (class_counts.sum() / free.class_counts.sum()))


def find_unsketched_rare_classes(free: FreeFit, class_counts: FloatArray) -> BoolArray:
    """Return the classes that a sketch lacks, but of which the seller may have a few records."""
    expected_counts = _compute_expected_counts(free, class_counts)
    return np.asarray((class_counts == 0) & (expected_counts < _MAX_EXPECTED_COUNT))


def has_mostly_unsketched_gain(
    free: FreeFit,
    free_logits: FloatArray,
    compute_logits: Callable[[], Sequence[FloatArray]],
    fit: SellerFit,
    labels: IntArray,
) -> bool:
    """Return whether `fit` clearly owes most of its gain to classes that the sketch lacks."""
    if not (fit.stack.weights[-1] > 0 and fit.stack.loss_reduction > _MIN_LOSS_REDUCTION):
        return False
    logits = compute_logits()
    sources = _build_seller_sources(free, free_logits, logits, fit.class_counts)
    sketched = free.fit_stack(free_logits + free.log_priors, sources[: 2 + len(logits)], labels)
    reduction = fit.stack.loss_reduction - sketched.loss_reduction
    return reduction > max(sketched.loss_reduction, _MIN_LOSS_REDUCTION)


def measure_own_loss_reduction(
    free: FreeFit, free_logits: FloatArray, fit: SellerFit, labels: IntArray
) -> float:
    """Return the nats by which `fit` beats the same stack without the seller's models.

    That stack only rescales `free_logits`, which lowers the loss whatever the seller's records are.
    """
    sources = _build_seller_sources(free, free_logits, [], fit.class_counts)
    rescaled = free.fit_stack(free_logits + free.log_priors, sources, labels)
    return fit.stack.loss_reduction - rescaled.loss_reduction


def fit_mix(
    free: FreeFit, free_logits: FloatArray, terms: Sequence[FloatArray], labels: IntArray
) -> Stack:
    """Fit how far to move from the precision-weighted mean of several sellers' corrections."""
    variances = _compute_variances(free, terms)
    sources = np.empty((1 + len(terms), *free_logits.shape), np.float32)
    sources[0] = free_logits
    for source, seller_terms in zip(sources[1:], terms, strict=True):
        np.multiply(seller_terms[:, :-1], variances, out=source)
    return free.fit_stack(sources.sum(axis=0) + free.log_priors, sources, labels)


def combine_mix(
    free: FreeFit, free_logits: FloatArray, terms: Sequence[FloatArray], stack: Stack | None
) -> FloatArray:
    """Return the fused logits for classes of equal frequency. `stack` is from `fit_mix`."""
    weights = [1.0] * (1 + len(terms)) if stack is None else (1 + stack.weights).tolist()
    logits: FloatArray = weights[0] * free_logits
    if terms:
        weighted_terms = sum(map(np.multiply, weights[2:], terms[1:]), weights[1] * terms[0])
        logits += weighted_terms[:, :-1] * _compute_variances(free, terms)
    return logits if stack is None else logits + stack.intercepts[:, None]


def compute_mix_freedom(
    free: FreeFit, fits: Sequence[SellerFit], terms: Sequence[FloatArray], stack: Stack | None
) -> float:
    """Return the effective number of weights that `combine_mix` has fitted, for each row.

    A mix averages its sellers' corrections, so a seller's weights count by its share of the mean.
    """
    if stack is None:
        return sum(fit.stack.weight_freedom for fit in fits)
    precisions = np.hstack([seller_terms[:, -1:] for seller_terms in terms]) + free.class_counts
    class_shares = (precisions * _compute_variances(free, terms)).T
    shares = np.average(class_shares, axis=1, weights=[fit.class_counts for fit in fits])
    freedoms = shares * [fit.stack.weight_freedom for fit in fits]
    return stack.weight_freedom + float(freedoms @ np.abs(1 + stack.weights[1:]))


def combine_terms(free: FreeFit, free_logits: FloatArray, summed_terms: FloatArray) -> FloatArray:
    """Return `combine_mix` without a stack, from the sum of the sellers' terms."""
    return _add_corrections(pack_floats(free_logits), pack_floats(summed_terms), free.class_counts)


@compile_kernel
def _add_corrections(free_logits: Matrix, terms: Matrix, free_counts: Matrix) -> FloatArray:
    logits = np.empty(free_logits.shape, np.float32)
    for label in range(len(logits)):
        variance = np.float32(1) / (terms[label, -1] + free_counts[label, 0])
        for row in range(free_logits.shape[1]):
            logits[label, row] = free_logits[label, row] + variance * terms[label, row]
    return logits


def _compute_log_priors(class_masses: FloatArray) -> FloatArray:
    return np.asarray(np.log(class_masses + 0.5))


@compile_helper
def _center_rows(
    logits: FloatArray, offsets: FloatArray, masses: FloatArray, scales: FloatArray, out: FloatArray
) -> None:
    means, total_mass = np.zeros(out.shape[1], out.dtype), masses.sum()
    for label in range(len(out)):
        share, offset = masses[label] / total_mass, offsets[label]
        for row in range(len(means)):
            means[row] += share * (logits[label, row] - offset)
    for label in range(len(out)):
        scale, offset = scales[label], offsets[label]
        for row in range(len(means)):
            out[label, row] = scale * (logits[label, row] - offset - means[row])


@compile_kernel
def _center_floats(
    logits: Matrix, offsets: Vector, masses: Vector, scales: Vector, out: MutableMatrix
) -> None:
    _center_rows(logits, offsets, masses, scales, out)


@compile_kernel
def _center_doubles(
    logits: DoubleMatrix, offsets: Vector, masses: Vector, scales: Vector, out: MutableDoubleMatrix
) -> None:
    _center_rows(logits, offsets, masses, scales, out)


def _write_source(
    logits: FloatArray, offsets: FloatArray, masses: FloatArray, scales: FloatArray, out: FloatArray
) -> None:
    """Subtract each class's offset and each row's mean under `masses`, and scale each class.

    The logits of a delivered model's coefficients are float64.
    """
    if logits.shape != out.shape:
        raise ValueError(f"shape mismatch: {logits.shape=}, {out.shape=}")
    center = _center_floats if out.dtype == np.float32 else _center_doubles
    center(np.ascontiguousarray(logits, out.dtype), offsets, masses, scales, out)


def _build_free_sources(logits: Sequence[FloatArray], class_masses: FloatArray) -> FloatArray:
    sources = np.empty((len(logits), *logits[0].shape), logits[0].dtype)
    for values, masses, source in zip(logits, class_masses, sources, strict=True):
        _write_source(values, _compute_log_priors(masses), masses, pack_floats(masses > 0), source)
    return sources


def _build_seller_sources(
    free: FreeFit, free_logits: FloatArray, logits: Sequence[FloatArray], class_counts: FloatArray
) -> FloatArray:
    """A seller's models replace the free logits of a class only as far as it has that class."""
    free_counts, listed_count = free.class_counts[:, 0], np.count_nonzero(class_counts)
    # Centering on a single class would erase its logit. The sketch's model has the reference set's
    # rows of the other classes, so that class is compared with those.
    masses = class_counts if listed_count > 1 else free_counts
    scales, log_priors = (
        class_counts / (class_counts + free_counts),
        _compute_log_priors(class_counts),
    )
    zeros = np.zeros(len(class_counts), np.float32)
    parts = [
        (free_logits, zeros, masses, scales),
        *((x, log_priors, masses, scales) for x in logits),
    ]
    may_have_rare = len(logits) > 1 and listed_count < len(class_counts)
    if may_have_rare and (is_rare := find_unsketched_rare_classes(free, class_counts)).any():
        # No proof shows whether the seller has these classes, so they get weights of their own.
        shares = is_rare / (free_counts + _UNSKETCHED_COUNT)
        shares /= shares.max()
        parts += (
            (free_logits, zeros, class_counts, shares),
            (logits[1], log_priors, class_counts, shares),
        )
    sources = np.empty((1 + len(parts), *free_logits.shape), free_logits.dtype)
    sources[0] = free_logits
    for index, part in enumerate(parts, 1):
        _write_source(*part, sources[index])
    return sources


def _compute_variances(free: FreeFit, terms: Sequence[FloatArray]) -> FloatArray:
    return 1 / sum((seller_terms[:, -1:] for seller_terms in terms), free.class_counts)
