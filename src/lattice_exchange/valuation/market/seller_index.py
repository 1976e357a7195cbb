"""The few kilobytes of each seller from which a task's shortlist is computed."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.models.compilation import Indices, MutableMatrix, Vector, compile_kernel
from lattice_exchange.models.integer_products import ZERO_POINT, IntegerProduct, Sums
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.statistics.distance import (
    Embedding,
    compute_distances,
    shorten_embedding,
)
from lattice_exchange.valuation.statistics.quantized_arrays import QuantizedRows


class SellerIndex(NamedTuple):
    """Sellers' linear teachers in 8 bits. The first axes are (seller_count, class_count).

    Attributes:
        weight_codes: The weights of the projected columns, and then of the residual.
        weight_steps: The value of one unit of `weight_codes`.
        class_row_counts: Audited, and discounted by the duplicate allowance.
        operator_gains: Shape (seller_count,). See `SellerProfile.get_sold_operator_gain`.
        sketch_error_rates: Shape (seller_count,). See `SellerProfile`.
        points: Those of `shorten_embedding`.
        has_unproven_rows: Shape (seller_count,). See `SellerProfile`.
    """

    weight_codes: NDArray[np.signedinteger]
    weight_steps: FloatArray
    biases: FloatArray
    class_row_counts: FloatArray
    operator_gains: FloatArray
    sketch_error_rates: FloatArray
    points: FloatArray
    has_unproven_rows: BoolArray

    @classmethod
    def from_profile(cls, profile: SellerProfile) -> Self:
        """Return the index of one seller."""
        teacher = profile.teachers["logistic_regression"]
        architecture = teacher.models[0].architecture
        dimension, class_count = architecture.dimension, architecture.class_count
        residual_width = max(len(model.residual_weights) for model in teacher.models)
        layer = np.zeros((dimension + 1 + residual_width, class_count), np.float32)
        layer[dimension] = teacher.class_offsets[:, 0]
        for model in teacher.models:
            layer[: dimension + 1] += model.parameters.reshape(dimension + 1, class_count)
            layer[dimension + 1 :][: len(model.residual_weights)] += model.residual_weights
        weights = QuantizedRows.from_values(np.delete(layer, dimension, axis=0).T[None], np.int8)
        return cls(
            weight_codes=weights.codes,
            weight_steps=weights.steps,
            biases=layer[None, dimension].copy(),
            class_row_counts=np.array([profile.row_count * profile.moments.shares]),
            operator_gains=np.array([profile.get_sold_operator_gain()]),
            sketch_error_rates=np.array([profile.sketch_error_rate]),
            points=shorten_embedding(profile.embedding).points[None],
            has_unproven_rows=np.array([profile.has_unproven_rows]),
        )

    def estimate_distances(self, other: Embedding, class_shares: FloatArray) -> FloatArray:
        """Return each seller's distance to `other`, a result of `shorten_embedding`."""
        points = self.points.astype(np.float32)
        squared_norms = np.asarray(np.sum(points**2, axis=2, dtype=np.float64))
        return compute_distances(Embedding(points, squared_norms), other, class_shares)

    def compute_logits(self, sellers: slice, columns: QuantizedRows) -> FloatArray:
        """Return shape (seller_count, class_count, row_count), from one 8-bit matrix product.

        Args:
            columns: A task's projected and residual columns, as `codes` of shape (width, row_count)
                with a step for each row.
        """
        codes, steps = self.weight_codes[sellers], self.weight_steps[sellers]
        has_weights = codes.any(axis=2)  # A class that the seller lacks has only a bias.
        # The left operand has only 7 bits.
        halves = (codes[has_weights] >> 1).view(np.uint8) + np.uint8(ZERO_POINT)
        sums = np.zeros((len(halves), len(columns.steps)), np.int32)
        if len(halves):
            right = columns.codes[: codes.shape[2]]
            IntegerProduct(halves, right, sums, zero_point=ZERO_POINT).run()
        # Halving has lowered a code by a half on average.
        offsets = columns.codes[: codes.shape[2]].sum(axis=0, dtype=np.float32) / 4
        logits = np.repeat(self.biases[sellers].reshape(-1, 1), len(columns.steps), axis=1)
        outputs = np.flatnonzero(has_weights)
        _add_scaled_sums(sums, offsets, 2 * steps[has_weights], columns.steps, outputs, logits)
        return logits.reshape(*steps.shape, -1)


@compile_kernel
def _add_scaled_sums(
    sums: Sums,
    offsets: Vector,
    weight_steps: Vector,
    row_steps: Vector,
    outputs: Indices,
    logits: MutableMatrix,
) -> None:
    for index, output in enumerate(outputs):
        step, target = weight_steps[index], logits[output]
        for row in range(len(row_steps)):
            target[row] += step * row_steps[row] * (np.float32(sums[index, row]) + offsets[row])
