"""The few kilobytes of each seller from which a task's shortlist is computed."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.profile import SellerProfile

_MAX_CODE = np.iinfo(np.int8).max
_MIN_WEIGHT_RANGE = 1e-20


@dataclass(frozen=True)
class SellerIndex:
    """Sellers' linear teachers in 8 bits. The first axes are (seller_count, class_count).

    Attributes:
        weight_codes: The weights of the projected columns, and then of the residual.
        weight_steps: The value of one unit of `weight_codes`.
        class_row_counts: Audited, and discounted by the duplicate allowance.
        operator_gains: Shape (seller_count,). See `SellerProfile.get_sold_operator_gain`.
        sketch_error_rates: Shape (seller_count,). See `SellerProfile`.
    """

    weight_codes: NDArray[np.int8]
    weight_steps: FloatArray
    biases: FloatArray
    class_row_counts: FloatArray
    operator_gains: FloatArray
    sketch_error_rates: FloatArray

    @classmethod
    def from_profiles(cls, profiles: Sequence[SellerProfile]) -> Self:
        """Stack the entries of `profiles`, which must not be empty."""
        teachers = [profile.teachers["logistic_regression"] for profile in profiles]
        architecture = teachers[0].models[0].architecture
        dimension, class_count = architecture.dimension, architecture.class_count
        residual_width = max(len(x.residual_weights) for item in teachers for x in item.models)
        layers = np.zeros((len(profiles), dimension + 1 + residual_width, class_count), np.float32)
        for layer, teacher in zip(layers, teachers, strict=True):
            layer[dimension] = teacher.class_offsets[:, 0]
            for model in teacher.models:
                layer[: dimension + 1] += model.parameters.reshape(dimension + 1, class_count)
                layer[dimension + 1 :][: len(model.residual_weights)] += model.residual_weights
        weights = np.delete(layers, dimension, axis=1).transpose(0, 2, 1)
        steps = np.abs(weights).max(axis=2, initial=_MIN_WEIGHT_RANGE) / _MAX_CODE
        return cls(
            weight_codes=np.ascontiguousarray(np.rint(weights / steps[..., None]), np.int8),
            weight_steps=steps,
            biases=layers[:, dimension].copy(),
            class_row_counts=np.array([x.row_count * x.moments.shares for x in profiles]),
            operator_gains=np.array([x.get_sold_operator_gain() for x in profiles]),
            sketch_error_rates=np.array([x.sketch_error_rate for x in profiles]),
        )

    def compute_logits(self, sellers: slice, rows: FloatArray) -> FloatArray:
        """Return shape (seller_count, class_count, row_count), from one matrix product.

        Args:
            rows: The projected columns, followed by the residual.
        """
        weights = self.weight_codes[sellers] * self.weight_steps[sellers, :, None]
        width = weights.shape[2]
        products = weights.reshape(-1, width) @ rows[:, :width].T
        logits: FloatArray = products.reshape(len(weights), -1, len(rows))
        logits += self.biases[sellers, :, None]
        return logits
