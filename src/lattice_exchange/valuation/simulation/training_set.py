"""The buyer's rows and a sample of each seller's, weighted as in the whole mix."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.simulation.training import predict_validation_rows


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

    def select_rows(self, indices: IntArray) -> Self:
        """Return the training rows at `indices`, with their masses."""
        return replace(
            self,
            features=self.features[indices],
            labels=self.labels[indices],
            masses=self.masses[indices],
        )

    def predict(self, model: ModelSpec, rng: np.random.Generator) -> FloatArray:
        """Train `model`. Return its probabilities, of shape (class_count, validation_row_count)."""
        classes, targets = np.unique(self.labels, return_inverse=True)
        weights = self.masses
        if model.class_weight is not None:
            weights = weights / np.bincount(targets, weights)[targets]
        probabilities = np.zeros((self.class_count, len(self.validation_features)), np.float32)
        probabilities[classes] = predict_validation_rows(
            model,
            self.features,
            targets,
            (weights / weights.mean()).astype(np.float32) if np.ptp(weights) else None,
            self.validation_features,
            rng,
            len(targets) / float(self.masses.sum()),
        )
        return probabilities
