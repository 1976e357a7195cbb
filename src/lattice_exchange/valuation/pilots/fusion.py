"""The fusion of free models and sellers' pilots, fitted to a task's validation rows.

There are three stacks: one of the free models; one for each seller, which corrects that; and one
for a mix, which weights its sellers' corrections. Each is affine in the models' logits, so the
fusion is itself a network with at most one hidden layer. journal/fusion.md has the alternatives.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.stacking import Stack, fit_stack
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# Bounds on the free models' share of a seller's fused logits, when it is read as a share of rows.
_MIN_FREE_SHARE, _MAX_FREE_SHARE = 0.1, 0.95


@dataclass(frozen=True)
class FreeFit:
    """The stack of the models that need no seller.

    Attributes:
        class_masses: Shape (model_count, class_count). Each class's weight in each model's loss.
        class_counts: Shape (class_count, 1). The rows behind the models, which are never zero.
        log_priors: Shape (class_count, 1). Those of the validation rows. A class that every free
            model has counts as at least one row.
    """

    class_masses: FloatArray
    class_counts: FloatArray
    log_priors: FloatArray
    stack: Stack

    def combine_models(self, logits: Sequence[FloatArray]) -> FloatArray:
        """Return the free logits: those of the stack, for classes of equal frequency."""
        return self.stack.combine_sources(_list_free_sources(logits, self.class_masses))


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
        sources = _list_seller_sources(free, free_logits, logits, self.class_counts)
        free_share = np.clip(1 + self.stack.weights[:2].sum(), _MIN_FREE_SHARE, _MAX_FREE_SHARE)
        row_count = free.class_counts.sum() * (1 / free_share - 1)
        precisions = (row_count / self.class_counts.sum() * self.class_counts)[:, None]
        correction = self.stack.combine_sources(sources)
        return np.hstack([(precisions + free.class_counts) * correction, precisions])


def fit_free_models(
    logits: Sequence[FloatArray],
    class_masses: FloatArray,
    class_counts: IntArray,
    labels: IntArray,
) -> FreeFit:
    """Stack models with these `logits` on the validation rows. See `FreeFit`."""
    validation_counts = np.bincount(labels, minlength=len(class_counts))
    validation_counts = np.maximum(validation_counts, (class_masses > 0).all(axis=0))
    log_priors = np.log(validation_counts + 0.1, dtype=np.float32)[:, None]
    class_masses = class_masses.astype(np.float32)
    sources = _list_free_sources(logits, class_masses)
    stack = fit_stack(np.broadcast_to(log_priors, sources[0].shape), sources, labels)
    return FreeFit(class_masses, class_counts.astype(np.float32)[:, None] + 0.5, log_priors, stack)


def fit_seller_models(
    free: FreeFit,
    free_logits: FloatArray,
    logits: Sequence[FloatArray],
    class_counts: FloatArray,
    labels: IntArray,
) -> SellerFit:
    """Stack models with these `logits`, which were trained on `class_counts` rows."""
    class_counts = class_counts.astype(np.float32)
    sources = _list_seller_sources(free, free_logits, logits, class_counts)
    return SellerFit(class_counts, fit_stack(free_logits + free.log_priors, sources, labels))


def fit_mix(
    free: FreeFit, free_logits: FloatArray, terms: Sequence[FloatArray], labels: IntArray
) -> Stack:
    """Fit how far to move from the precision-weighted mean of several sellers' corrections."""
    sources = _list_mix_sources(free, free_logits, terms)
    return fit_stack(sum(sources, free.log_priors), sources, labels)


def combine_mix(
    free: FreeFit, free_logits: FloatArray, terms: Sequence[FloatArray], stack: Stack | None
) -> FloatArray:
    """Return the fused logits for classes of equal frequency. `stack` is from `fit_mix`."""
    sources = _list_mix_sources(free, free_logits, terms)
    logits = sum(sources[1:], free_logits)
    return logits if stack is None else logits + stack.combine_sources(sources)


def combine_terms(free: FreeFit, free_logits: FloatArray, summed_terms: FloatArray) -> FloatArray:
    """Return `combine_mix` without a stack, from the sum of the sellers' terms."""
    logits = summed_terms[:, :-1] * (1 / (summed_terms[:, -1:] + free.class_counts))
    logits += free_logits
    return logits


def _remove_priors(logits: FloatArray, class_masses: FloatArray) -> FloatArray:
    return np.asarray(logits - np.log(class_masses + 0.5)[:, None])


def _center_logits(logits: FloatArray, class_masses: FloatArray) -> FloatArray:
    """Remove each row's arbitrary constant, using only the classes that have mass."""
    return np.asarray(logits - class_masses / class_masses.sum() @ logits)


def _list_free_sources(logits: Sequence[FloatArray], class_masses: FloatArray) -> list[FloatArray]:
    return [
        (masses > 0)[:, None] * _center_logits(_remove_priors(model_logits, masses), masses)
        for model_logits, masses in zip(logits, class_masses, strict=True)
    ]


def _list_seller_sources(
    free: FreeFit, free_logits: FloatArray, logits: Sequence[FloatArray], class_counts: FloatArray
) -> list[FloatArray]:
    """A seller's models replace the free logits of a class only as far as it has that class."""
    shares = class_counts[:, None] / (class_counts[:, None] + free.class_counts)
    models = [free_logits, *(_remove_priors(x, class_counts) for x in logits)]
    return [free_logits, *(shares * _center_logits(x, class_counts) for x in models)]


def _list_mix_sources(
    free: FreeFit, free_logits: FloatArray, terms: Sequence[FloatArray]
) -> list[FloatArray]:
    variances = 1 / sum((seller_terms[:, -1:] for seller_terms in terms), free.class_counts)
    return [free_logits, *(seller_terms[:, :-1] * variances for seller_terms in terms)]
