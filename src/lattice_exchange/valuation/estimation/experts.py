"""Each source's own classifier on a set of rows, and the weight of its vote on each row.

A flexible model trained on several sources predicts, at each point, the labels of the sources that
have rows near it. A mixture of experts imitates that: a source's vote is its size times a tempered
Gaussian density. The buyer's few rows thus prevail exactly where the sellers are far away.
"""

from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.models.network import compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.market.profile import PilotCurve, SellerProfile
from lattice_exchange.valuation.pilots.coordinator import CHECKPOINT_COUNT
from lattice_exchange.valuation.result_cache import LocalResultCache, ResultCache
from lattice_exchange.valuation.statistics.gaussian import SiteDensity
from lattice_exchange.valuation.tasks.task import PreparedTask

# A trained network tells sites apart less sharply than the Gaussians would.
DENSITY_EXPONENT = 0.25
_MAX_LOG_GATE = 20.0
# The logistic surrogate has the rest. It damps the pilot's privacy noise.
_PILOT_VOTE_SHARE = 0.8


@dataclass(frozen=True)
class Expert:
    """One seller's evidence on the panel's rows.

    Attributes:
        gate: Shape (row_count,). The vote of one of its rows, relative to one of the buyer's.
        checkpoints: Shape (CHECKPOINT_COUNT, class_count, row_count). The probabilities of its
            pilot, or of its logistic surrogate while it has no pilot.
    """

    gate: FloatArray
    checkpoints: FloatArray


class ExpertPanel:
    """Evaluates sellers' models on fixed rows, and caches the results by evidence ID."""

    def __init__(
        self,
        task: PreparedTask,
        inputs: FloatArray,
        buyer_probabilities: FloatArray,
        cache: ResultCache | None = None,
    ) -> None:
        """Take rows without a bias column, and the buyer's own model's probabilities on them."""
        self.inputs = inputs
        self.buyer_probabilities = buyer_probabilities
        self._model = task.model
        buyer_density = SiteDensity.from_moments(task.validation_moments)
        self._buyer_log_density = buyer_density.compute_log_density(inputs)
        self._cache = cache or LocalResultCache()

    @classmethod
    def from_validation_set(cls, task: PreparedTask, cache: ResultCache) -> Self:
        """Build the panel of the task's validation rows."""
        inputs = np.ascontiguousarray(task.validation_inputs[:, :-1])
        return cls(task, inputs, task.baseline_probabilities.mean(axis=0), cache)

    def get_expert(self, profile: SellerProfile) -> Expert:
        """Return the gate and the pilot predictions of `profile`."""
        key = ("expert", profile.evidence_id)
        return self._cache.get_or_compute(key, lambda: self._build_expert(profile))

    def get_votes(self, profile: SellerProfile) -> FloatArray:
        """Return the class likelihoods that `profile` adds to a mixture."""
        key = ("votes", profile.evidence_id)
        return self._cache.get_or_compute(key, lambda: self._compute_votes(profile))

    def predict_linear(self, weights: FloatArray) -> FloatArray:
        """Return the logits of the logistic model `weights`."""
        logits: FloatArray = weights[:, :-1] @ self.inputs.T + weights[:, -1:]
        return logits

    def predict_pilot(self, pilot: PilotCurve) -> FloatArray:
        """Return the probabilities at each checkpoint. An early end repeats the first one."""
        indices = np.maximum(np.arange(-CHECKPOINT_COUNT, 0) + len(pilot.parameters), 0)
        logits = [
            compute_logits(pilot.parameters[index], pilot.architecture, self.inputs)
            for index in indices
        ]
        return compute_softmax(np.stack(logits), axis=1)

    def _build_expert(self, profile: SellerProfile) -> Expert:
        if (pilot := get_pilot(profile, self._model)) is not None:
            return Expert(self._get_gate(profile), self.predict_pilot(pilot))
        probabilities = compute_softmax(self.predict_linear(profile.linear_weights))
        return Expert(self._get_gate(profile), np.stack([probabilities] * CHECKPOINT_COUNT))

    def _compute_votes(self, profile: SellerProfile) -> FloatArray:
        logits = self.predict_linear(profile.linear_weights)
        if self._model.kind == "mlp" and (pilot := profile.mlp_pilot) is not None:
            pilot_logits = compute_logits(pilot.parameters[-1], pilot.architecture, self.inputs)
            logits += _PILOT_VOTE_SHARE * (pilot_logits - logits)
        # Prices follow these votes, so rows that may be declared copies do not count.
        row_count = np.float32(profile.row_count)
        votes: FloatArray = compute_softmax(logits) * (self._get_gate(profile) * row_count)
        return votes

    def _get_gate(self, profile: SellerProfile) -> FloatArray:
        def compute_gate() -> FloatArray:
            log_ratio = profile.density.compute_log_density(self.inputs) - self._buyer_log_density
            return np.exp(np.clip(DENSITY_EXPONENT * log_ratio, -_MAX_LOG_GATE, _MAX_LOG_GATE))

        return self._cache.get_or_compute(("gate", profile.evidence_id), compute_gate)


def get_pilot(profile: SellerProfile, model: ModelSpec) -> PilotCurve | None:
    """Return the solo pilot of `profile` that is evidence for `model`."""
    return profile.mlp_pilot if model.kind == "mlp" else profile.logistic_pilot
