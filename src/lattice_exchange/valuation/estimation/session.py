"""One task's estimates, with the work that its requests share cached by evidence ID."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np
from cachetools import LRUCache

from lattice_exchange.valuation.estimation.estimator import Estimate, PriceLimit
from lattice_exchange.valuation.estimation.fusion.task_fusion import TaskFusion
from lattice_exchange.valuation.estimation.measurements import Measurements, get_distance
from lattice_exchange.valuation.estimation.mix_estimator import MixEstimator
from lattice_exchange.valuation.estimation.relabelled_rows import include_relabelled_rows
from lattice_exchange.valuation.estimation.task_sample import TaskSample
from lattice_exchange.valuation.estimation.unsketched_classes import include_unsketched_classes
from lattice_exchange.valuation.market.mix import BUYER_SHARES, Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import LocalResultCache, ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask

_CACHED_MIX_COUNT = 48
# Under optimized weighting, a teacher that scores this many points lower gets 1/e of the weight.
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
        self.sample = TaskSample.from_task(task)
        self._estimator = MixEstimator(self.sample, self.cache)
        self._optimized_mixes: LRUCache[str, Mix] = LRUCache(_CACHED_MIX_COUNT)

    def get_distance(self, profile: SellerProfile) -> float:
        """Return the Wasserstein distance from `profile` to the validation set."""
        return get_distance(self.task, self.cache, profile)

    def estimate_mix(
        self, profiles: Iterable[SellerProfile], *, is_final: bool = False
    ) -> EstimatedMix:
        """Estimate `profiles` together. See `Stage` for what only a final estimate uses."""
        mix = self.weight_sellers(profiles)
        estimate = (
            self._get_final_estimate(mix)
            if is_final
            else self._estimator.get_screening_estimate(mix)
        )
        return EstimatedMix(mix, estimate)

    def estimate_ranking_entry(
        self, profiles: Iterable[SellerProfile], *, is_exact: bool
    ) -> Estimate:
        """Return the screening estimate, with an interval that also allows for unproven releases.

        Stored counts and label counts move no gain that orders a ranking. The interval spans that
        of the final estimate if `is_exact`, and otherwise that of a screening of the whole tables.
        """
        mix = self.weight_sellers(profiles)
        estimate = include_relabelled_rows(
            self.task, mix, self._estimator.get_screening_estimate(mix)
        )
        if is_exact:
            whole = self._get_final_estimate(mix)
        elif (stored := self.include_stored_rows(mix)) is mix:
            return estimate
        else:
            whole = include_unsketched_classes(
                self.fusion, mix, self._estimator.get_screening_estimate(stored)
            )
        bounds = *estimate.gain_interval, *whole.gain_interval
        return replace(estimate, gain_interval=(min(bounds), max(bounds)))

    def screen_seller(self, profile: SellerProfile) -> Estimate:
        """Return the screening estimate of `profile` alone, under pooled weighting."""
        return self._estimator.get_screening_estimate(self._build_solo_mix(profile))

    def get_price_limit(self, profiles: Iterable[SellerProfile]) -> PriceLimit:
        """Return those fields of a screening `estimate_mix`, which cost less."""
        return self._estimator.get_price_limit(self.weight_sellers(profiles))

    def get_solo_price_limit(self, profile: SellerProfile) -> PriceLimit:
        """Return those fields of `screen_seller`, which cost less."""
        return self._estimator.get_price_limit(self._build_solo_mix(profile))

    def get_teacher_gain(self, *profiles: SellerProfile) -> float:
        """Return a proxy for the screening gain under pooled weights, which trains no surrogate."""
        mix = Mix.from_profiles(profiles, len(self.task.train.labels))
        return self._estimator.get_teacher_gain(mix)

    def evaluate_seller(self, profile: SellerProfile) -> float:
        """Return `get_teacher_gain`, and cache the fusion's terms, which read the same logits."""

        def compute_gain() -> float:
            self.fusion.get_terms(profile)
            return self.get_teacher_gain(profile)

        key = "evaluated_seller", profile.evidence_id
        return self.cache.get_or_compute(key, compute_gain, is_retained=True)

    def get_purity(self, profile: SellerProfile) -> float:
        """Return the share of correct labels that the audited class means of `profile` show."""
        return self._estimator.get_purity(self._build_solo_mix(profile))

    def measure_mix(self, mix: Mix) -> Measurements:
        """Return the measurements of a final estimate of `mix`. They are not cached."""
        return self._estimator.measure_mix(mix)

    def include_stored_rows(self, mix: Mix) -> Mix:
        """Return `mix` with the sellers' whole tables. Optimized weights keep their loss shares."""
        if not any(profile.stored_profile for profile in mix.profiles):
            return mix
        profiles = (profile.get_stored_profile() for profile in mix.profiles)
        pooled = Mix.from_profiles(profiles, mix.buyer_row_count)
        if self.task.weighting == "pooled":
            return pooled
        return pooled.reweight_sources(mix.loss_shares, 1 - float(mix.loss_shares.sum()))

    def weight_sellers(self, profiles: Iterable[SellerProfile]) -> Mix:
        """Return the mix of `profiles` under the task's weighting."""
        pooled = Mix.from_profiles(profiles, len(self.task.train.labels))
        if self.task.weighting == "pooled":
            return pooled
        if pooled.key not in self._optimized_mixes:
            self._optimized_mixes[pooled.key] = self._optimize_weights(pooled)
        return self._optimized_mixes[pooled.key]

    def _build_solo_mix(self, profile: SellerProfile) -> Mix:
        return Mix((profile,), (1.0,), len(self.task.train.labels))

    def _get_final_estimate(self, mix: Mix) -> Estimate:
        stored = self.include_stored_rows(mix)

        def compute_estimate() -> Estimate:
            estimate = self._estimator.compute_final_estimate(stored)
            estimate = include_unsketched_classes(self.fusion, mix, estimate)
            return include_relabelled_rows(self.task, mix, estimate)

        return self.cache.get_or_compute(("final_estimate", mix.key, stored.key), compute_estimate)

    def _optimize_weights(self, pooled: Mix) -> Mix:
        """Divide the sellers' share by their teachers' gains, and then choose the buyer's."""
        gains = np.array([*map(self.get_teacher_gain, pooled.profiles)])
        gains = _GAIN_RESOLUTION * np.rint(gains / _GAIN_RESOLUTION)
        pooled_share, sizes = 1 - float(pooled.loss_shares.sum()), pooled.row_counts
        seller_shares, candidates = sizes, [pooled]
        if gains.max() - gains @ sizes / sizes.sum() > _MAX_POOLED_DEFICIT:
            gain_weights = np.exp((gains - gains.max()) / _WEIGHT_TEMPERATURE) + _MIN_GAIN_WEIGHT
            seller_shares = np.sqrt(sizes) * gain_weights
            candidates = [pooled.reweight_sources(seller_shares, pooled_share)]
        buyer_shares = (share for share in BUYER_SHARES if share > pooled_share)
        candidates += [pooled.reweight_sources(seller_shares, share) for share in buyer_shares]
        if self.task.model.kind == "mlp":  # Like the teachers' mixture, it fits each site locally.
            return max(candidates, key=self._estimator.get_teacher_gain)
        if gains @ seller_shares < _MAX_WEAK_GAIN * seller_shares.sum():
            candidates.reverse()
        return self._find_local_maximum(candidates)

    def _find_local_maximum(self, mixes: Sequence[Mix]) -> Mix:
        """Advance through `mixes` for as long as the surrogate's score clearly rises."""
        for current, following in pairwise(mixes):
            before, after = map(self._estimator.get_surrogate_score, (current, following))
            if (rise := after - before) < _MIN_RISE:
                return following if rise > 0 else current
        return mixes[-1]
