"""What both of an MLP's trainers read (see `mlp_training`)."""

from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# A unit that only pads the layer is never active, so it gets no gradient.
PADDING_BIAS = -1e9


class Targets(NamedTuple):
    """The loss weights of each row's consecutive classes, from its index in `first_classes` on."""

    masses: FloatArray
    first_classes: IntArray

    @classmethod
    def from_labels(cls, labels: IntArray, row_weights: FloatArray | None = None) -> Self:
        """Give each row one class."""
        masses = np.ones(len(labels)) if row_weights is None else row_weights
        return cls(pack_floats(masses[:, None]), labels.astype(np.int64))

    @classmethod
    def from_masses(cls, masses: FloatArray) -> Self:
        """Take the loss weight of each (class, row)."""
        return cls(pack_floats(masses.T), np.zeros(masses.shape[1], np.int64))


class AdamSteps(NamedTuple):
    """The steps of one training.

    Attributes:
        row_indices: The concatenated batches.
        step_sizes: The learning rates, with Adam's bias correction.
        moment_rates: One minus the decay of each moment.
    """

    row_indices: IntArray
    batch_sizes: IntArray
    step_sizes: FloatArray
    moment_rates: FloatArray
    weight_penalty: float
    bias_penalty: float


def round_up(count: int, multiple: int) -> int:
    """Return the least multiple that is at least `count`."""
    return count + -count % multiple
