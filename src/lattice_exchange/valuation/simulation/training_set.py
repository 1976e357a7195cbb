"""The buyer's rows and a sample of each seller's, weighted as in the whole mix."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec


@dataclass(frozen=True)
class TrainingSet:
    """Standardized rows with the task's labels. The buyer's come first.

    Attributes:
        masses: The summed weight of the mix's rows that each row represents.
    """

    features: FloatArray
    labels: IntArray
    masses: FloatArray
    validation_features: FloatArray
    class_count: int

    @property
    def sample_share(self) -> float:
        """The number of rows over the number that they represent."""
        return len(self.labels) / float(self.masses.sum())

    def select_rows(self, indices: IntArray) -> Self:
        """Return the training rows at `indices`, with their masses."""
        return replace(
            self,
            features=self.features.take(indices, axis=0),
            labels=self.labels[indices],
            masses=self.masses[indices],
        )

    def compute_row_weights(self, model: ModelSpec) -> FloatArray | None:
        """Return weights with a mean of 1 that include the class weights, or None if all are 1."""
        weights = self.masses
        if model.class_weight is not None:
            weights = weights / np.bincount(self.labels, weights)[self.labels]
        return (weights / weights.mean()).astype(np.float32) if np.ptp(weights) else None

    def expand_classes(self, classes: IntArray, probabilities: FloatArray) -> FloatArray:
        """Return the `probabilities` of `classes`, with a row of zeros for each other class."""
        expanded = np.zeros((self.class_count, len(self.validation_features)))
        expanded[classes] = probabilities
        return expanded
