"""Which sellers of a mix are sold, and for how much."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from lattice_exchange.models.kernels import normalize_logits
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.scores import rank_in_histograms
from lattice_exchange.valuation.estimation.session import EstimatedMix, TaskSession
from lattice_exchange.valuation.estimation.task_fusion import Fusion, TaskFusion
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pilots.fusion import combine_terms
from lattice_exchange.valuation.pricing.entitlement import (
    NO_OWNERSHIP,
    Ownership,
    assess_entitlement,
)
from lattice_exchange.valuation.pricing.prices import (
    compute_line_amounts,
    compute_shapley_values,
    round_figure,
)
from lattice_exchange.valuation.pricing.reserve import compute_reserve_gain
from lattice_exchange.valuation.result_cache import CacheKey
from lattice_exchange.valuation.types import Tariff, ValuationLine

# A smaller margin is within the rounding of the gains, and below the default reserve.
_MIN_PRICED_GAIN = 0.2
# The result of `python -m calibration.price_cap`, which must run again after the estimator's fit.
CAP_SHARE = 0.45
# Optimized weights rarely make a seller useful that loses more points than this when pooled.
_MAX_REPAIRABLE_LOSS = 5.0
# Sellers that harm alone, such as those with few classes, are sold if together they add this much.
_MIN_COMPLEMENT_GAIN = 1.5
# A purchased seller's new segments and pilots are for sale once they add this many points.
_MIN_RESALE_GAIN = 1.0


@dataclass(frozen=True)
class Offer:
    """The sold part of a mix. `entry` and `deliverable` include the sellers already purchased.

    Attributes:
        margin: The gain of `deliverable` beyond the entitlement, before the cap.
    """

    lines: tuple[ValuationLine, ...]
    entry: EstimatedMix
    deliverable: Fusion
    margin: float
    priced_gain: float

    @property
    def price_cents(self) -> int:
        """The sum of the lines."""
        return sum(line.amount_cents for line in self.lines)


class OfferBuilder:
    """Prices mixes for one task. A price depends on no seller outside the mix and the purchases.

    Attributes:
        base_terms: The sum of the purchased sellers' terms. See `TaskFusion`.
    """

    def __init__(
        self,
        session: TaskSession,
        market: Market,
        tariff: Tariff,
        ownership: Ownership = NO_OWNERSHIP,
    ) -> None:
        self.session, self.market, self.tariff = session, market, tariff
        self.entitlement = assess_entitlement(session, ownership)
        purchased_terms = map(session.fusion.get_terms, self.entitlement.profiles.values())
        self.base_terms = sum(purchased_terms, session.fusion.free_terms)
        self._fusions: dict[frozenset[str], Fusion] = {}

    def build_cache_key(self, profiles: Iterable[SellerProfile]) -> CacheKey:
        """Identify the evidence of the purchased sellers and of `profiles`, in their order."""
        groups = self.entitlement.profiles.values(), profiles
        return tuple(tuple(profile.evidence_id for profile in group) for group in groups)

    def has_new_evidence(self, seller_id: str) -> bool:
        """Return whether the market has a segment or pilot of `seller_id` that is not purchased."""
        entitlement = self.entitlement
        return seller_id not in entitlement.profiles or seller_id in entitlement.extended_ids

    def find_ineligible_sellers(self, seller_ids: Iterable[str]) -> dict[str, str]:
        """Return the reason for each of `seller_ids` that no offer can contain."""
        summary, purchased_ids = self.market.summary, self.entitlement.purchased_ids
        named_ids = set(seller_ids)
        ids_by_reason = {
            "duplicate": set(summary.original_ids),
            "public_data": summary.reference_copy_ids,
            "already_purchased": {x for x in named_ids & purchased_ids if not self._is_resold(x)},
        }
        return {key: reason for reason, keys in ids_by_reason.items() for key in named_ids & keys}

    def get_added_terms(self, profile: SellerProfile) -> FloatArray:
        """Return what `profile` adds to `base_terms`, where it replaces its seller's purchase."""
        get_terms = self.session.fusion.get_terms
        owned = self.entitlement.profiles.get(profile.seller_id)
        return get_terms(profile) if owned is None else get_terms(profile) - get_terms(owned)

    def get_proxy_gain(self, profile: SellerProfile) -> float:
        """Return the deliverable gain of `profile`, without fitting the weights of its mix."""
        fusion = self.session.fusion
        return self.session.cache.get_or_compute(
            ("fused_proxy_gain", self.build_cache_key([profile])),
            lambda: fusion.score_terms(self.base_terms + self.get_added_terms(profile)),
        )

    def estimate_mix(
        self, profiles: Iterable[SellerProfile], *, is_final: bool = False
    ) -> EstimatedMix:
        """Estimate full-scale training with `profiles` and the purchased sellers."""
        return self.session.estimate_mix(self._add_purchased(profiles), is_final=is_final)

    def fuse_sellers(self, profiles: Iterable[SellerProfile]) -> Fusion:
        """Return the model from `profiles` and the purchased sellers."""
        sellers = self._add_purchased(profiles)
        if (key := frozenset(seller.evidence_id for seller in sellers)) not in self._fusions:
            self._fusions[key] = self.session.fusion.fuse_sellers(sellers)
        return self._fusions[key]

    def compute_contributions(self, players: Sequence[SellerProfile]) -> dict[str, float]:
        """Return the rounded Shapley value of each of `players` by ID, or 1 for a single one."""
        values: FloatArray = np.ones(len(players))
        if len(players) > 1:
            score_coalition = partial(_score_coalition, self.session.fusion)
            terms = list(map(self.get_added_terms, players))
            values = compute_shapley_values(self.base_terms, terms, score_coalition)
        return {p.seller_id: round(float(v), 2) for p, v in zip(players, values, strict=True)}

    def compute_shares(self, profiles: Sequence[SellerProfile]) -> dict[str, float]:
        """Return the positive Shapley values of those `profiles` that are worth selling, by ID."""
        named = sorted(profiles, key=lambda profile: profile.seller_id)
        if len(named) == 1 and not self.entitlement.profiles:
            return {named[0].seller_id: 1.0} if self._is_worth_selling(named) else {}
        eligible = list(filter(self._passes_solo_test, named))
        players = named if self._are_complementary(named, eligible) else eligible
        rounded = self.compute_contributions(players)
        positive = {seller_id: value for seller_id, value in rounded.items() if value > 0}
        # Each seller adds fitted weights, whose optimism can exceed a small margin.
        if self._is_worth_selling([x for x in players if x.seller_id in positive]):
            return positive
        if len(named) < 2:
            return {}
        # An empty quote states `no_gain` for each seller, so each is tried alone.
        ranked = sorted(named, key=lambda profile: -rounded.get(profile.seller_id, -np.inf))
        return next(filter(None, (self.compute_shares([profile]) for profile in ranked)), {})

    def build_offer(self, shares: Mapping[str, float], *, is_final: bool = False) -> Offer | None:
        """Price the sellers in `shares`, or return None if they add nothing to the entitlement.

        The priced gain is the delivered model's measured margin, capped by the screening estimate.
        The final estimate may read a seller's unproven label counts, so it affects no price.
        """
        profiles = [self.market.profiles[seller_id] for seller_id in sorted(shares)]
        if not self._is_worth_selling(profiles):
            return None
        # A fusion ignores a seller that harms pooled training, so naming one cannot lower the cap.
        estimates = [
            self.estimate_mix(profiles).estimate,
            *map(self.session.screen_seller, profiles),
        ]
        margin = self._measure_margin(profiles)
        priced_gain = max(compute_priced_gain(margin, estimate) for estimate in estimates)
        deliverable = self.fuse_sellers(profiles)
        reserve_gain = compute_reserve_gain(
            self.session, profiles, deliverable, self.entitlement, self.tariff.reserve_share
        )
        amounts = compute_line_amounts(
            priced_gain,
            round_figure(reserve_gain),
            [shares[profile.seller_id] for profile in profiles],
            self.tariff,
        )
        entry = self.estimate_mix(profiles, is_final=is_final)
        seller_ids = (profile.seller_id for profile in entry.mix.profiles)
        weights = dict(zip(seller_ids, entry.mix.loss_shares.tolist(), strict=True))
        lines = tuple(
            ValuationLine(
                profile.seller_id,
                profile.commitment_id,
                weights[profile.seller_id],
                round_figure(self.session.get_distance(profile)),
                *amount,
                pilot_ids=tuple(
                    pilot.pilot_id for pilot in profile.get_sold_pilots().get_models().values()
                ),
            )
            for profile, amount in zip(profiles, amounts, strict=True)
        )
        return Offer(lines, entry, deliverable, margin, priced_gain)

    def _add_purchased(self, profiles: Iterable[SellerProfile]) -> list[SellerProfile]:
        return list((self.entitlement.profiles | {x.seller_id: x for x in profiles}).values())

    def _is_resold(self, seller_id: str) -> bool:
        if not self.has_new_evidence(seller_id):
            return False
        gain = self.fuse_sellers([self.market.profiles[seller_id]]).gain
        return round_figure(gain - self.entitlement.unpriced_gain) >= _MIN_RESALE_GAIN

    def _is_worth_selling(self, profiles: Sequence[SellerProfile]) -> bool:
        return (
            bool(profiles)
            and round_figure(self._measure_margin(profiles)) >= _MIN_PRICED_GAIN
            and round_figure(self.estimate_mix(profiles).estimate.predicted_gain)
            >= _MIN_PRICED_GAIN
        )

    def _measure_margin(self, profiles: Sequence[SellerProfile]) -> float:
        """Return the gain beyond the entitlement that new rows will show."""
        fusion, owned = self.fuse_sellers(profiles), self.entitlement.deliverable
        return fusion.gain - max(
            owned.gain + fusion.optimism - owned.optimism, self.entitlement.unpriced_gain
        )

    def _passes_solo_test(self, profile: SellerProfile) -> bool:
        """Return whether `profile` helps alone. Optimizing its weight takes several estimates."""
        is_pooled = self.session.task.weighting == "pooled"
        min_gain = 0.0 if is_pooled else -_MAX_REPAIRABLE_LOSS
        return self.session.screen_seller(profile).predicted_gain > min_gain

    def _are_complementary(self, named: list[SellerProfile], eligible: list[SellerProfile]) -> bool:
        """Return whether all of `named` beat each one alone, and clearly beat `eligible`."""

        def compute_proxy_gain(profiles: list[SellerProfile]) -> float:
            terms = sum(map(self.get_added_terms, profiles), self.base_terms)
            return self.session.fusion.score_terms(terms)

        def predict_gain(profiles: list[SellerProfile]) -> float:
            has_sellers = bool(self._add_purchased(profiles))
            return self.estimate_mix(profiles).estimate.predicted_gain if has_sellers else 0.0

        return (
            len(named) > len(eligible)
            and len(self._add_purchased(named)) > 1
            and predict_gain(named)
            > max(self.session.screen_seller(profile).predicted_gain for profile in named)
            and all(
                get_gain(named) > get_gain(eligible) + _MIN_COMPLEMENT_GAIN
                for get_gain in (compute_proxy_gain, predict_gain)
            )
        )


def compute_priced_gain(margin: float, estimate: Estimate, cap_share: float = CAP_SHARE) -> float:
    """Cap `margin` by the lower end of the 90% interval of training with the sellers' rows.

    That end is a 95% lower bound. A wide interval still leaves `cap_share` of the prediction.
    """
    lower_gain = estimate.predicted_gain - estimate.cap_half_width
    cap = max(lower_gain, cap_share * estimate.predicted_gain)
    return max(round_figure(min(margin, cap)), _MIN_PRICED_GAIN)


def _score_coalition(fusion: TaskFusion, summed_terms: FloatArray) -> float:
    """Return `score_terms`, but approximate AUROC, whose sort would dominate a price split."""
    scorer, ensemble = fusion.task.scorer, fusion.ensemble
    if scorer.metric != "auroc":
        return fusion.score_terms(summed_terms)
    logits = combine_terms(ensemble.fit, ensemble.decisions, summed_terms)
    normalize_logits(logits, np.empty_like(logits))
    score = float(rank_in_histograms(logits, scorer.labels) @ scorer.row_weights)
    return 100 * score - fusion.task.baseline_score
