"""One task's estimates, with the work that its requests share cached by evidence ID."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from cachetools import LRUCache

from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    SCREENING_STAGES,
    ClassifierBuilder,
    Stage,
)
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.estimation.estimator import Estimate, estimate_gain
from lattice_exchange.valuation.estimation.fusion.task_fusion import TaskFusion
from lattice_exchange.valuation.estimation.unsketched_classes import include_unsketched_classes
from lattice_exchange.valuation.market.mix import BUYER_SHARES, Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import LocalResultCache, ResultCache
from lattice_exchange.valuation.statistics.distance import compute_distance
from lattice_exchange.valuation.tasks.task import PreparedTask

_CACHED_MIX_COUNT = 48
# Under optimized weighting, a seller that screens this many points lower gets 1/e of the weight.
_WEIGHT_TEMPERATURE = 3.0
_MIN_GAIN_WEIGHT = 1e-3
# Any change of the weights redraws the surrogates' rows, so a processor's rounding must cause none.
_GAIN_RESOLUTION = 0.5
# Sellers keep their pooled weights if their mean gain is within this many points of the best one's.
_MAX_POOLED_DEFICIT = 0.5
# Sellers that gain less are mostly best with the largest buyer's share, so that is tried first.
_MAX_WEAK_GAIN = 0.9
# The gain is concave in the buyer's share, so little is left after a step of fewer points.
_MIN_RISE = 0.3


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
        self._classifiers = ClassifierBuilder(task, self.cache)
        self._distances: dict[str, float] = {}
        self._mixes: LRUCache[tuple[object, ...], EstimatedMix] = LRUCache(_CACHED_MIX_COUNT)

    def get_distance(self, profile: SellerProfile) -> float:
        """Return the Wasserstein distance from `profile` to the validation set."""
        if profile.evidence_id not in self._distances:
            self._distances[profile.evidence_id] = compute_distance(
                profile.embedding,
                self.task.validation_embedding,
                self.task.validation_moments.shares,
            )
        return self._distances[profile.evidence_id]

    def estimate_mix(
        self, profiles: Iterable[SellerProfile], *, is_final: bool = False
    ) -> EstimatedMix:
        """Estimate `profiles` together. See `Stage` for what only a final estimate uses."""
        mix = Mix.from_profiles(profiles, len(self.task.train.labels))
        stage = (FINAL_STAGES if is_final else SCREENING_STAGES)[self.task.model.kind]
        if (key := (stage, mix.key)) not in self._mixes:
            if self.task.weighting == "optimized":
                mix = self._optimize_weights(mix)
            predicted = self.include_stored_rows(mix) if is_final else mix
            estimate = self._get_estimate(predicted, stage)
            if is_final:
                estimate = include_unsketched_classes(self.fusion, mix, estimate)
            self._mixes[key] = EstimatedMix(mix, estimate)
        return self._mixes[key]

    def screen_seller(self, profile: SellerProfile) -> Estimate:
        """Return the screening estimate of `profile` alone, under pooled weighting."""
        mix = Mix((profile,), (1.0,), len(self.task.train.labels))
        return self._get_estimate(mix, SCREENING_STAGES[self.task.model.kind])

    def include_stored_rows(self, mix: Mix) -> Mix:
        """Return `mix` with the sellers' whole tables. Optimized weights keep their loss shares."""
        if not any(profile.stored_profile for profile in mix.profiles):
            return mix
        profiles = (profile.get_stored_profile() for profile in mix.profiles)
        pooled = Mix.from_profiles(profiles, mix.buyer_row_count)
        if self.task.weighting == "pooled":
            return pooled
        return pooled.reweight_sources(mix.loss_shares, 1 - float(mix.loss_shares.sum()))

    def _get_screening_gain(self, mix: Mix) -> float:
        return self._get_estimate(mix, SCREENING_STAGES[self.task.model.kind]).predicted_gain

    def _get_estimate(self, mix: Mix, stage: Stage) -> Estimate:
        def compute_estimate() -> Estimate:
            classifiers = self._classifiers.build_classifiers(mix, stage)
            return estimate_gain(self.task, mix, classifiers, load_constants(), self.cache)

        return self.cache.get_or_compute(("estimate", stage, mix.key), compute_estimate)

    def _optimize_weights(self, pooled: Mix) -> Mix:
        """Divide the sellers' share by their solo gains, and hill-climb along the buyer's share."""
        gains = np.array([self.screen_seller(p).predicted_gain for p in pooled.profiles])
        gains = _GAIN_RESOLUTION * np.rint(gains / _GAIN_RESOLUTION)
        pooled_share, sizes = 1 - float(pooled.loss_shares.sum()), pooled.row_counts
        seller_shares, candidates = sizes, [pooled]
        if gains.max() - gains @ sizes / sizes.sum() > _MAX_POOLED_DEFICIT:
            gain_weights = np.exp((gains - gains.max()) / _WEIGHT_TEMPERATURE) + _MIN_GAIN_WEIGHT
            seller_shares = np.sqrt(sizes) * gain_weights
            candidates = [pooled.reweight_sources(seller_shares, pooled_share)]
        buyer_shares = (share for share in BUYER_SHARES if share > pooled_share)
        candidates += [pooled.reweight_sources(seller_shares, share) for share in buyer_shares]
        if gains @ seller_shares < _MAX_WEAK_GAIN * seller_shares.sum():
            candidates.reverse()
        return self._find_local_maximum(candidates)

    def _find_local_maximum(self, mixes: Sequence[Mix]) -> Mix:
        """Advance through `mixes` for as long as the screening gain clearly rises."""
        for current, following in pairwise(mixes):
            rise = self._get_screening_gain(following) - self._get_screening_gain(current)
            if rise < _MIN_RISE:
                return following if rise > 0 else current
        return mixes[-1]
