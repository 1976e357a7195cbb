"""One task's estimates, with the work that its requests share cached by evidence ID."""

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.estimator import (
    Estimate,
    Evidence,
    assess_evidence,
    estimate_gain,
    gather_evidence,
)
from lattice_exchange.valuation.estimation.experts import ExpertPanel
from lattice_exchange.valuation.estimation.predictors import fit_surrogate
from lattice_exchange.valuation.estimation.scaling_law import JointCurve, fit_deficit
from lattice_exchange.valuation.estimation.task_fusion import TaskFusion
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.mix import BUYER_SHARES, Mix
from lattice_exchange.valuation.market.profile import PilotCurve, SellerProfile
from lattice_exchange.valuation.result_cache import LocalResultCache, ResultCache
from lattice_exchange.valuation.statistics.distance import compute_distance
from lattice_exchange.valuation.tasks.task import PreparedTask

_CACHED_MIX_COUNT = 48
# Only the most recent joint pilots and jobs are scored, which bounds the first quote's cost.
_MAX_JOINT_CURVE_COUNT = 12
# Under optimized weighting, a seller that screens this many points lower gets 1/e of the weight.
_WEIGHT_TEMPERATURE = 3.0


@dataclass(frozen=True)
class EstimatedMix:
    """A mix under the task's weighting, and its unrounded estimate."""

    mix: Mix
    estimate: Estimate


class TaskSession:
    """Distances, screening gains and estimates for one task."""

    def __init__(self, task: PreparedTask, cache: ResultCache | None = None) -> None:
        self.task = task
        self.cache = cache or LocalResultCache()
        self.fusion = TaskFusion(task, self.cache)
        self.panel = ExpertPanel.from_validation_set(task, self.cache)
        self.buyer_votes = len(task.train.labels) * self.panel.buyer_probabilities
        self._distances: dict[str, float] = {}
        self._proxy_gains: dict[str, float] = {}
        self._joint_deficits: dict[str, float] = {}
        self._mixes: OrderedDict[tuple[object, ...], EstimatedMix] = OrderedDict()

    def get_distance(self, profile: SellerProfile) -> float:
        """Return the Wasserstein distance from `profile` to the validation set."""
        if profile.evidence_id not in self._distances:
            self._distances[profile.evidence_id] = compute_distance(
                profile.embedding,
                self.task.validation_embedding,
                self.task.validation_moments.shares,
            )
        return self._distances[profile.evidence_id]

    def score_votes(self, votes: FloatArray) -> float:
        """Return the gain of a mixture of experts: the cheap proxy of searches and price splits."""
        return self.task.scorer.compute_score(votes) - self.task.baseline_score

    def get_proxy_gain(self, profile: SellerProfile) -> float:
        """Return the proxy gain of `profile` alone."""
        if profile.evidence_id not in self._proxy_gains:
            self._proxy_gains[profile.evidence_id] = self.cache.get_or_compute(
                ("proxy_gain", profile.evidence_id),
                lambda: self.score_votes(self.buyer_votes + self.panel.get_votes(profile)),
            )
        return self._proxy_gains[profile.evidence_id]

    def estimate_mix(
        self, market: Market, profiles: Iterable[SellerProfile], *, is_final: bool = False
    ) -> EstimatedMix:
        """Estimate `profiles` together. A final MLP estimate is closer, and ten times slower."""
        pooled = Mix.from_profiles(profiles, len(self.task.train.labels))
        is_final &= self.task.model.kind == "mlp"
        curves = self._list_joint_curves(market)
        key = (is_final, curves, *(profile.evidence_id for profile in pooled.profiles))
        if (entry := self._mixes.pop(key, None)) is None:
            mixes = self._list_weightings(pooled)
            if is_final and len(mixes) > 1:
                mixes = [self.estimate_mix(market, pooled.profiles).mix]
            entries = [self._estimate_mix(mix, curves, is_final) for mix in mixes]
            entry = max(entries, key=lambda entry: entry.estimate.predicted_gain)
        self._mixes[key] = entry
        if len(self._mixes) > _CACHED_MIX_COUNT:
            self._mixes.popitem(last=False)
        return entry

    def gather_evidence(self, mix: Mix, *, is_final: bool) -> Evidence:
        """Evaluate the classifiers of `mix` on the validation rows."""
        distances = [self.get_distance(profile) for profile in mix.profiles]
        distance = float(np.average(distances, weights=mix.seller_masses))
        surrogate = fit_surrogate(self.task, mix)
        return gather_evidence(
            self.task, self.panel, mix, surrogate, distance=distance, is_final=is_final
        )

    def _estimate_mix(
        self, mix: Mix, curves: tuple[JointCurve, ...], is_final: bool
    ) -> EstimatedMix:
        evidence_ids = tuple(profile.evidence_id for profile in mix.profiles)
        assessment = self.cache.get_or_compute(
            ("assessment", is_final, evidence_ids, mix.row_weights, mix.buyer_row_weight),
            lambda: assess_evidence(self.task, self.gather_evidence(mix, is_final=is_final)),
        )
        return EstimatedMix(mix, estimate_gain(self.task, assessment, curves))

    def _list_weightings(self, pooled: Mix) -> list[Mix]:
        if self.task.weighting == "pooled":
            return [pooled]
        seller_shares = [pooled.row_counts]
        if len(pooled.profiles) > 1:
            gains = np.array([self.get_proxy_gain(profile) for profile in pooled.profiles])
            gain_weights = np.exp((gains - gains.max()) / _WEIGHT_TEMPERATURE) + 1e-3
            seller_shares.append(np.sqrt(pooled.row_counts) * gain_weights)
        pooled_share = 1 - float(pooled.loss_shares.sum())
        buyer_shares = [pooled_share, *(share for share in BUYER_SHARES if share > pooled_share)]
        return [
            pooled.reweight_sources(sellers, buyer)
            for sellers in seller_shares
            for buyer in buyer_shares
        ]

    def _list_joint_curves(self, market: Market) -> tuple[JointCurve, ...]:
        is_mlp = self.task.model.kind == "mlp"
        pilots = [
            (pilot, profiles)
            for pilot in market.summary.joint_pilots[-_MAX_JOINT_CURVE_COUNT:]
            if bool(pilot.architecture.hidden_units) == is_mlp
            and (profiles := [market.profiles[s] for s in pilot.seller_ids if s in market.profiles])
        ]
        return tuple(
            JointCurve(
                pilot.pilot_id,
                self._get_joint_deficit(pilot),
                pilot.effective_sizes[-1],
                sum(map(self.get_distance, profiles)) / len(profiles),
            )
            for pilot, profiles in pilots
        )

    def _get_joint_deficit(self, pilot: PilotCurve) -> float:
        if pilot.pilot_id not in self._joint_deficits:
            self._joint_deficits[pilot.pilot_id] = self.cache.get_or_compute(
                ("joint_deficit", pilot.pilot_id),
                lambda: fit_deficit(
                    [*map(self.task.scorer.compute_score, self.panel.predict_pilot(pilot))]
                ),
            )
        return self._joint_deficits[pilot.pilot_id]
