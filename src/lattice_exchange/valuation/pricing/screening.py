"""Which sellers of a large market get a screening estimate, and approximate gains for the others.

Each round screens the sellers with the highest approximate gain. That is a ridge regression of the
gains so far on the sellers' features. journal/shortlist.md compares the alternatives.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.class_holders import select_class_holders
from lattice_exchange.valuation.estimation.seller_features import (
    FUSED_SCORE,
    LOG_ROW_COUNT,
    FeatureBuilder,
    SellerFeatures,
)
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile

# A ranking values this many sellers exactly, and a search fuses all of them.
MAX_EXHAUSTIVE_COUNT = 40
_SAMPLE_COUNT = 4
_ROUND_SIZE, _ROUND_COUNT = 3, 2
# Above this many sellers, rounds and shortlists grow with the square root of their number.
_BASE_SELLER_COUNT, _MAX_GROWTH_FACTOR = 400, 4.0
_PROXY_PENALTY, _FEATURE_PENALTY = 0.01, 1.0
_MAX_STANDARD_SCORE = 4.0
# The first round has screened these, if all sellers have unproven rows.
_STORED_SAMPLE_COUNT = _SAMPLE_COUNT


class SoloGain(NamedTuple):
    """One seller's gain and its 90% interval, in points."""

    gain: float
    lower: float
    upper: float


def get_solo_gain(session: TaskSession, profile: SellerProfile) -> SoloGain:
    """Return the screening estimate of `profile` alone, under the task's weighting."""

    def estimate_gain() -> SoloGain:
        estimate = session.estimate_mix([profile]).estimate
        return SoloGain(estimate.predicted_gain, *estimate.gain_interval)

    return session.cache.get_or_compute(
        ("solo_gain", profile.evidence_id), estimate_gain, is_retained=True
    )


def get_ranked_gain(session: TaskSession, profile: SellerProfile) -> SoloGain:
    """Return `get_solo_gain`, with an interval that also holds for the seller's whole table."""
    estimate = session.estimate_ranking_entry([profile], is_exact=False)
    return SoloGain(get_solo_gain(session, profile).gain, *estimate.gain_interval)


class Screening:
    """The state of the rounds. It depends only on `features` and on the recorded `gains`.

    Attributes:
        proxy_gains: Standard scores that predict the gains before the first round.
        gains: The screening estimates by seller ID. The caller adds those of each round.
        ranked_gains: The results of `get_ranked_gain` for `select_stored_sellers`, and the exact
            entries of the leaders with unproven rows.
    """

    def __init__(self, features: SellerFeatures) -> None:
        self.features = features
        self.gains: dict[str, SoloGain] = {}
        self.ranked_gains: dict[str, SoloGain] = {}
        self._indices = {seller_id: index for index, seller_id in enumerate(features.seller_ids)}
        scores = _standardize_columns(features.values)
        self.proxy_gains = _standardize_columns(scores[:, : LOG_ROW_COUNT + 1].sum(axis=1))
        self._design = np.column_stack([np.ones(len(scores)), self.proxy_gains, scores])
        self._penalty = np.diag([0, _PROXY_PENALTY] + [_FEATURE_PENALTY] * scores.shape[1])

    def iterate_rounds(self, leader_count: int = DEFAULT_EXACT_COUNT) -> Iterator[list[str]]:
        """Yield the sellers to screen next. A larger `leader_count` only adds a last round."""
        leader_ids = self._select_unscreened(-self.proxy_gains, DEFAULT_EXACT_COUNT)
        sample_ids = self._select_unscreened(self.features.sample_keys, _SAMPLE_COUNT)
        yield list(dict.fromkeys(leader_ids + sample_ids + self.select_holders(leader_ids)))
        for _ in range(_ROUND_COUNT):
            yield self._select_unscreened(
                -self._fit_gains()[0][:, 0], self.scale_count(_ROUND_SIZE)
            )
        if (extra_count := 2 * (leader_count - DEFAULT_EXACT_COUNT)) > 0:
            yield self._select_unscreened(-self._fit_gains()[0][:, 0], extra_count)

    def scale_count(self, count: int) -> int:
        """Enlarge `count` in a large market, whose best sellers are harder to tell apart."""
        factor = math.sqrt(len(self._indices) / _BASE_SELLER_COUNT)
        return round(count * min(max(factor, 1), _MAX_GROWTH_FACTOR))

    def select_leaders(self, count: int) -> list[str]:
        """Return the `count` screened sellers with the highest gains, best first."""
        return sorted(self.gains, key=lambda key: (-self.gains[key].gain, key))[:count]

    def select_holders(self, shortlist_ids: Iterable[str]) -> list[str]:
        """Apply `select_class_holders` to all sellers, in the order of their fused scores."""
        seller_ids, ratios = self.features.seller_ids, self.features.row_ratios
        order = np.argsort(-self.features.values[:, FUSED_SCORE], kind="stable")
        shortlist_ratios = ratios[[self._indices[seller_id] for seller_id in shortlist_ids]]
        return [seller_ids[order[x]] for x in select_class_holders(ratios[order], shortlist_ratios)]

    def select_stored_sellers(self, leader_count: int = DEFAULT_EXACT_COUNT) -> list[str]:
        """Return a bounded sample of the sellers with unproven rows, without the leaders."""
        features = self.features
        order = np.argsort(features.sample_keys, kind="stable")
        seller_ids = [features.seller_ids[x] for x in order[features.has_unproven_rows[order]]]
        leader_ids = self.select_leaders(leader_count)
        return [key for key in seller_ids if key not in leader_ids][:_STORED_SAMPLE_COUNT]

    def add_exact_entry(self, seller_id: str, gain_interval: tuple[float, float]) -> None:
        """Record how far a leader's unproven rows have moved its interval."""
        if self.features.has_unproven_rows[self._indices[seller_id]]:
            self.ranked_gains[seller_id] = SoloGain(self.gains[seller_id].gain, *gain_interval)

    def approximate_gains(self) -> FloatArray:
        """Return a row of `SoloGain` for each seller: that of `gains`, or else the regression's.

        Each end of such an interval moves outwards by its largest leave-one-out error. That of a
        seller with unproven rows also spans its entry in `ranked_gains`. Without an entry, each
        end moves outwards by the largest such move.
        """
        values, errors = self._fit_gains()
        values[:, 1] = np.minimum(values[:, 1] + errors[:, 1].min(), values[:, 0])
        values[:, 2] = np.maximum(values[:, 2] + errors[:, 2].max(), values[:, 0])
        values[[self._indices[seller_id] for seller_id in self.gains]] = list(self.gains.values())
        if self.ranked_gains:
            self._include_ranked_intervals(values)
        return values

    def _include_ranked_intervals(self, values: FloatArray) -> None:
        indices = np.array([self._indices[seller_id] for seller_id in self.ranked_gains])
        ranked = np.array(list(self.ranked_gains.values()))
        lower_shifts = np.minimum(ranked[:, 1] - values[indices, 1], 0)
        upper_shifts = np.maximum(ranked[:, 2] - values[indices, 2], 0)
        values[indices, 1] += lower_shifts
        values[indices, 2] += upper_shifts
        is_unsampled = self.features.has_unproven_rows.copy()
        is_unsampled[indices] = False
        values[is_unsampled, 1] += lower_shifts.min()
        values[is_unsampled, 2] += upper_shifts.max()

    def _fit_gains(self) -> tuple[FloatArray, FloatArray]:
        """Return each seller's fitted `SoloGain`, and the leave-one-out errors of `gains`."""
        design = self._design[[self._indices[seller_id] for seller_id in self.gains]]
        targets = np.array(list(self.gains.values()))
        projection = np.linalg.solve(design.T @ design + self._penalty, design.T)
        coefficients, leverages = projection @ targets, np.vecdot(design, projection.T)
        errors = (targets - design @ coefficients) / (1 - leverages[:, None])
        return self._design @ coefficients, errors

    def _select_unscreened(self, sort_keys: FloatArray | IntArray, count: int) -> list[str]:
        indices = np.argsort(sort_keys, kind="stable")[: count + len(self.gains)]
        seller_ids = (self.features.seller_ids[index] for index in indices.tolist())
        return [seller_id for seller_id in seller_ids if seller_id not in self.gains][:count]


def screen_market(session: TaskSession, market: Market, seller_ids: Sequence[str]) -> Screening:
    """Run all rounds in this process. After a ranking of `seller_ids`, every estimate is cached."""
    parts = FeatureBuilder(session).list_features(market)
    screening = Screening(SellerFeatures.select_sellers(parts, seller_ids))
    for round_ids in screening.iterate_rounds():
        market.require_profiles(round_ids)
        screening.gains |= {key: get_solo_gain(session, market.profiles[key]) for key in round_ids}
    return screening


def _standardize_columns(values: FloatArray) -> FloatArray:
    scores = (values - values.mean(axis=0)) / (values.std(axis=0) + 1e-6)
    return np.asarray(scores.clip(-_MAX_STANDARD_SCORE, _MAX_STANDARD_SCORE))
