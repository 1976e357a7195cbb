"""Each source's own classifier on a task's validation rows, and their mixture.

A flexible model trained on several sources predicts, at each point, the labels of the sources that
have rows near it. The mixture imitates that: a source's vote on a row is its size times a tempered
Gaussian density. The buyer's few rows thus prevail exactly where the sellers are far away.
"""

from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.network import compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.gaussian import SiteDensity
from lattice_exchange.valuation.profile import PilotCurve, SellerProfile
from lattice_exchange.valuation.task import PreparedTask

# A trained network tells sites apart less sharply than the Gaussians would.
DENSITY_EXPONENT = 0.25
_MAX_LOG_GATE = 20.0
_CACHE_BYTES = 24 << 20


@dataclass(frozen=True)
class Expert:
    """One seller's evidence on the validation rows.

    Attributes:
        gate: Shape (row_count,). The vote of one of its rows, relative to one of the buyer's.
        probabilities: Shape (class_count, row_count), from its best model of the task's kind.
    """

    gate: FloatArray
    probabilities: FloatArray


class ExpertPanel:
    """Computes and caches the experts of one task."""

    def __init__(self, task: PreparedTask, inputs: FloatArray | None = None) -> None:
        """Evaluate on `inputs`, which have no bias column; by default on the validation rows."""
        self._task = task
        self.inputs = (
            np.ascontiguousarray(task.validation_inputs[:, :-1]) if inputs is None else inputs
        )
        buyer_density = SiteDensity.from_moments(task.validation_moments)
        self._buyer_log_density = buyer_density.compute_log_density(self.inputs)
        self._experts: OrderedDict[str, Expert] = OrderedDict()

    def get_expert(self, profile: SellerProfile) -> Expert:
        """Return the expert of `profile`, from a least-recently-used cache."""
        expert = self._experts.pop(profile.evidence_id, None) or self._build_expert(profile)
        self._experts[profile.evidence_id] = expert
        if len(self._experts) * expert.probabilities.nbytes > _CACHE_BYTES:
            self._experts.popitem(last=False)
        return expert

    def predict_linear(self, weights: FloatArray) -> FloatArray:
        """Return the logits of the logistic model `weights`."""
        logits: FloatArray = weights[:, :-1] @ self.inputs.T + weights[:, -1:]
        return logits

    def predict_pilot(self, pilot: PilotCurve, checkpoint_index: int = -1) -> FloatArray:
        """Return the logits of one checkpoint of `pilot`."""
        return compute_logits(pilot.parameters[checkpoint_index], pilot.architecture, self.inputs)

    def _build_expert(self, profile: SellerProfile) -> Expert:
        log_ratio = profile.density.compute_log_density(self.inputs) - self._buyer_log_density
        gate = np.exp(np.clip(DENSITY_EXPONENT * log_ratio, -_MAX_LOG_GATE, _MAX_LOG_GATE))
        logits = self.predict_linear(profile.linear_weights)
        if self._task.model.kind == "mlp" and (pilot := profile.mlp_pilot) is not None:
            logits += compute_pilot_reliability(pilot) * (self.predict_pilot(pilot) - logits)
        return Expert(gate, compute_softmax(logits))


def compute_pilot_reliability(pilot: PilotCurve) -> float:
    """Return a weight in (0, 1) that is one half at one effective row a parameter."""
    size = pilot.effective_sizes[-1]
    return size / (size + pilot.architecture.parameter_count)


def sum_votes(experts: Sequence[Expert], masses: Sequence[float] | FloatArray) -> FloatArray:
    """Return the unnormalized class likelihoods of `experts`, whose sizes are `masses`."""
    votes = np.zeros_like(experts[0].probabilities)
    for expert, mass in zip(experts, masses, strict=True):
        votes += expert.probabilities * (expert.gate * np.float32(mass))
    return votes
