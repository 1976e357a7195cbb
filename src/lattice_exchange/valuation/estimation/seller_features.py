"""Cheap predictors of each seller's screening gain, computed without loading its profile."""

import math
from collections.abc import Iterable, Sequence
from functools import cached_property, partial
from typing import NamedTuple, Self

import numpy as np
from numpy import float32
from xxhash import xxh32_intdigest

from lattice_exchange.models.compilation import (
    Indices,
    Matrices,
    Matrix,
    Scalar,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import normalize_logits
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.estimation.class_holders import compute_row_ratios
from lattice_exchange.valuation.estimation.fusion.row_sample import sample_rows
from lattice_exchange.valuation.estimation.scores import rank_in_histograms
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.seller_index import SellerIndex
from lattice_exchange.valuation.statistics.distance import Embedding, shorten_embedding
from lattice_exchange.valuation.statistics.quantized_arrays import QuantizedRows

POOLED_SCORE, AVERAGED_SCORE, FUSED_SCORE, LOG_ROW_COUNT, DISTANCE = range(5)
"""The first columns of `SellerFeatures.values`. Each score is that of the free model, moved towards
the seller's teacher: all the way with the pooled class shares, half way with the mean of both
parties' shares, and half way with the validation set's."""

_TEACHER_SHARES = (1.0, 0.5, 0.5)
_SAMPLE_ROW_COUNT = 1_024
# Each product packs the rows again, but its logits should fit in the cache.
_OUTPUTS_PER_PRODUCT = 512
# The free model counts as this many rows of each class, besides the buyer's own.
_PRIOR_ROW_COUNT = 20
# A row's accuracy is smoothed to the probability of its label under logits of this many times.
_ACCURACY_SHARPNESS = 3.0
# A row's rank to this power approximates its value. Precision depends on the highest ranks.
_RANK_EXPONENTS = {"auroc": 1.0, "partial_auroc": 1.0, "average_precision": 7.0}


class SellerFeatures(NamedTuple):
    """Some sellers' features for one task.

    Attributes:
        values: Shape (seller_count, feature_count).
        sample_keys: Pseudorandom, and independent of the other sellers.
        row_ratios: See `compute_row_ratios`.
        has_unproven_rows: See `SellerIndex`. Only intervals may depend on it.
    """

    seller_ids: Sequence[str]
    values: FloatArray
    sample_keys: IntArray
    row_ratios: FloatArray
    has_unproven_rows: BoolArray

    @classmethod
    def select_sellers(cls, parts: Sequence[Self], seller_ids: Sequence[str]) -> Self:
        """Gather `seller_ids`, in their order, from `parts`."""
        all_ids = (seller_id for part in parts for seller_id in part.seller_ids)
        indices_by_id = {seller_id: index for index, seller_id in enumerate(all_ids)}
        indices = [indices_by_id[seller_id] for seller_id in seller_ids]
        return cls(
            seller_ids,
            np.concatenate([part.values for part in parts])[indices],
            np.concatenate([part.sample_keys for part in parts])[indices],
            np.concatenate([part.row_ratios for part in parts])[indices],
            np.concatenate([part.has_unproven_rows for part in parts])[indices],
        )


class _RowSample(NamedTuple):
    columns: QuantizedRows
    free_logits: FloatArray
    labels: IntArray
    row_weights: FloatArray


class FeatureBuilder:
    """Computes the features of blocks of sellers. It holds a copy of some validation rows."""

    def __init__(self, session: TaskSession) -> None:
        self._session, self._task = session, session.task

    def list_features(
        self, market: Market, block_indices: Iterable[int] | None = None
    ) -> list[SellerFeatures]:
        """Return the features of each of the market's blocks, or of those at `block_indices`.

        Raises:
            LatticeError: `numerical_failure` if a feature is not finite.
        """
        return [
            self._session.cache.get_or_compute(
                ("seller_features", market.block_ids[index]),
                partial(self._compute_features, market, index),
                is_retained=True,
            )
            for index in (range(len(market.blocks)) if block_indices is None else block_indices)
        ]

    def _compute_features(self, market: Market, block_index: int) -> SellerFeatures:
        task, block = self._task, market.blocks[block_index]
        index = block.index
        step = max(_OUTPUTS_PER_PRODUCT // len(task.class_groups), 1)
        parts = (slice(start, start + step) for start in range(0, len(block.seller_ids), step))
        pooled_counts = task.merge_classes(index.class_row_counts.T).T + task.train_class_counts
        class_weights = np.bincount(task.scorer.labels, task.scorer.row_weights, task.class_count)
        values = np.column_stack(
            [
                np.concatenate([self._score_sellers(index, sellers) for sellers in parts]),
                np.log1p(index.class_row_counts.sum(axis=1)),
                index.estimate_distances(self._embedding, task.validation_moments.shares),
                index.operator_gains,
                index.sketch_error_rates,
                np.log1p(pooled_counts) @ class_weights,
            ]
        )
        if not np.isfinite(values).all():
            raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "a seller's proxy is not finite")
        seed = xxh32_intdigest(task.scorer.labels.tobytes())
        keys = [xxh32_intdigest(seller_id.encode(), seed) for seller_id in block.seller_ids]
        row_ratios = compute_row_ratios(task, index.class_row_counts)
        return SellerFeatures(
            block.seller_ids, values, np.array(keys), row_ratios, index.has_unproven_rows
        )

    @cached_property
    def _embedding(self) -> Embedding:
        return shorten_embedding(self._task.validation_embedding)

    @cached_property
    def _sample(self) -> _RowSample:
        task, ensemble = self._task, self._session.fusion.ensemble
        sample = sample_rows(task.scorer, ensemble, _SAMPLE_ROW_COUNT)
        residuals = task.validation_residuals.restore_rows(sample.indices)
        rows = np.hstack([task.validation_inputs[sample.indices, :-1], residuals], dtype=float32)
        codes, steps = QuantizedRows.from_values(rows, np.int8)
        return _RowSample(
            QuantizedRows(np.ascontiguousarray(codes.T), steps),
            pack_floats(ensemble.logits[:, sample.indices]),
            sample.labels,
            sample.metric_weights,
        )

    def _score_sellers(self, index: SellerIndex, sellers: slice) -> FloatArray:
        task, sample = self._task, self._sample
        logits = index.compute_logits(sellers, sample.columns)
        if not task.has_schema_classes:
            likelihoods = np.exp(np.maximum(logits - logits.max(axis=1, keepdims=True), -60))
            logits = np.log(task.merge_classes(likelihoods.swapaxes(0, 1))).swapaxes(0, 1)
        counts = task.merge_classes(index.class_row_counts[sellers].T).T
        logits -= np.log(counts + 0.5, dtype=float32)[..., None]
        buyer_counts = task.train_class_counts
        shares = counts / np.maximum(counts.sum(axis=1, keepdims=True), 1)
        log_priors = np.zeros((len(_TEACHER_SHARES), *counts.shape), float32)
        if task.model.class_weight is None:
            log_priors[POOLED_SCORE] = np.log1p(counts + buyer_counts)
            log_priors[AVERAGED_SCORE] = np.log(shares + buyer_counts / buyer_counts.sum() + 1e-4)
        log_priors[FUSED_SCORE] = self._session.fusion.ensemble.decision_offsets.T
        rank_exponent = _RANK_EXPONENTS.get(task.scorer.metric, 0.0)
        if (point := task.scorer.operating_point) is not None:
            rank_exponent = math.log(0.5) / math.log(point.specificity)
        return _score_teachers(
            pack_floats(logits),
            pack_floats(np.array([shares, counts / (counts + buyer_counts + _PRIOR_ROW_COUNT)])),
            log_priors,
            *sample[1:],
            rank_exponent,
        )


@compile_kernel
def _score_teachers(
    teacher_logits: Matrices,
    shares: Matrices,
    log_priors: Matrices,
    free_logits: Matrix,
    labels: Indices,
    row_weights: Vector,
    rank_exponent: Scalar,
) -> FloatArray:
    """Return each seller's three smoothed scores.

    Args:
        shares: Each class's share of a seller's rows, and the seller's share of each class's rows.
        rank_exponent: A row's value is its share of lower-ranked negatives to this power, or its
            accuracy if this is 0.
    """
    seller_count, class_count, row_count = teacher_logits.shape
    scores = np.zeros((seller_count, len(log_priors)), float32)
    logits, probabilities = np.empty_like(free_logits), np.empty_like(free_logits)
    sharpness = float32(1 if rank_exponent else _ACCURACY_SHARPNESS)
    for seller in range(seller_count):
        teacher, means = teacher_logits[seller], np.zeros(row_count, float32)
        for label in range(class_count):
            share = shares[0, seller, label]
            for row in range(row_count):
                means[row] += share * (teacher[label, row] - free_logits[label, row])
        for column in range(len(log_priors)):
            for label in range(class_count):
                share = float32(_TEACHER_SHARES[column]) * shares[1, seller, label]
                log_prior = log_priors[column, seller, label]
                for row in range(row_count):
                    free = free_logits[label, row]
                    change = share * (teacher[label, row] - free - means[row])
                    logits[label, row] = sharpness * (free + log_prior + change)
            normalize_logits(logits, probabilities)
            score = float32(0)
            if rank_exponent:
                for row, rank in enumerate(rank_in_histograms(logits, labels)):
                    if row_weights[row]:
                        value = rank if rank_exponent == 1 else rank**rank_exponent
                        score += row_weights[row] * value
            else:
                for row in range(row_count):
                    score += row_weights[row] * probabilities[labels[row], row]
            scores[seller, column] = 100 * score
    return scores
