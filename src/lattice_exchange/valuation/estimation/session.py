"""One task's estimates, with the work that its requests share cached by evidence ID."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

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
from lattice_exchange.valuation.estimation.task_fusion import TaskFusion
from lattice_exchange.valuation.market.mix import BUYER_SHARES, Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import LocalResultCache, ResultCache
from lattice_exchange.valuation.statistics.distance import compute_distance
from lattice_exchange.valuation.tasks.task import PreparedTask

_CACHED_MIX_COUNT = 48
# Under optimized weighting, a seller that screens this many points lower gets 1/e of the weight.
_WEIGHT_TEMPERATURE = 3.0
# Any change of the weights redraws the surrogates' rows, so a processor's rounding must cause none.
_GAIN_RESOLUTION = 0.5
# A division that is this many points behind the other is not tried with further buyer shares.
_MAX_DIVISION_DEFICIT = 0.25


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
            self._mixes[key] = EstimatedMix(mix, self._get_estimate(mix, stage))
        return self._mixes[key]

    def screen_seller(self, profile: SellerProfile) -> Estimate:
        """Return the screening estimate of `profile` alone, under pooled weighting."""
        mix = Mix.from_profiles([profile], len(self.task.train.labels))
        return self._get_estimate(mix, SCREENING_STAGES[self.task.model.kind])

    def _get_screening_gain(self, mix: Mix) -> float:
        return self._get_estimate(mix, SCREENING_STAGES[self.task.model.kind]).predicted_gain

    def _get_estimate(self, mix: Mix, stage: Stage) -> Estimate:
        def compute_estimate() -> Estimate:
            classifiers = self._classifiers.build_classifiers(mix, stage)
            return estimate_gain(self.task, mix, classifiers, load_constants().stages[stage])

        return self.cache.get_or_compute(("estimate", stage, mix.key), compute_estimate)

    def _optimize_weights(self, pooled: Mix) -> Mix:
        """Return the best of two divisions among the sellers, each with its best buyer's share."""
        pooled_share = 1 - float(pooled.loss_shares.sum())
        shares = [share for share in BUYER_SHARES if share > pooled_share]
        by_size = [pooled, *(pooled.reweight_sources(pooled.row_counts, x) for x in shares)]
        if len(pooled.profiles) == 1:
            return by_size[self._find_local_maximum(by_size, 0)]
        gains = np.array([self.screen_seller(p).predicted_gain for p in pooled.profiles])
        gains = _GAIN_RESOLUTION * np.rint(gains / _GAIN_RESOLUTION)
        gain_weights = np.exp((gains - gains.max()) / _WEIGHT_TEMPERATURE) + 1e-3
        seller_shares = np.sqrt(pooled.row_counts) * gain_weights
        by_gain = [pooled.reweight_sources(seller_shares, x) for x in (pooled_share, *shares)]
        index, get_gain = self._find_local_maximum(by_gain, 0), self._get_screening_gain
        if get_gain(by_size[index]) < get_gain(by_gain[index]) - _MAX_DIVISION_DEFICIT:
            return by_gain[index]
        return max(by_size[self._find_local_maximum(by_size, index)], by_gain[index], key=get_gain)

    def _find_local_maximum(self, mixes: Sequence[Mix], index: int) -> int:
        """Move from `index` in the first direction in which the screening gain rises."""
        start_index, get_gain = index, self._get_screening_gain
        for step in (1, -1):
            while 0 <= index + step < len(mixes) and get_gain(mixes[index]) < get_gain(
                mixes[index + step]
            ):
                index += step
            if index != start_index:
                break
        return index
