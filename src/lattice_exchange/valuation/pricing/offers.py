"""Which sellers of a mix are sold, and for how much."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import astuple, dataclass, replace
from itertools import accumulate

import numpy as np

from lattice_exchange.protocol.api_quotes import FreeAlternative, SubsetPrice
from lattice_exchange.valuation.estimation.estimator import PriceLimit
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.class_agreement import measure_class_agreement
from lattice_exchange.valuation.pricing.contributions import compute_contributions
from lattice_exchange.valuation.pricing.credit import apply_credits
from lattice_exchange.valuation.pricing.members import select_members
from lattice_exchange.valuation.pricing.prices import (
    LineAmount,
    compute_line_amounts,
    rebase_gain,
    round_deliverable_gain,
    round_figure,
)
from lattice_exchange.valuation.pricing.reserve import compute_reserve_gain
from lattice_exchange.valuation.result_cache import CacheKey
from lattice_exchange.valuation.tasks.task import PreparedTask
from lattice_exchange.valuation.types import Tariff, ValuationLine

# A smaller margin is within the rounding of the gains, and below the default reserve.
_MIN_PRICED_GAIN = 0.2
# A higher share pays cheats and honest sellers more alike: see `python -m calibration.price_cap`.
CAP_SHARE = 0.45
# In nats. Fitting a useless seller's models lowers the validation loss by about the first. A sale
# needs the second beyond that, summed over its sellers (journal/bugs/chance-margins-are-sold.md).
_CHANCE_LOSS_REDUCTION, _MIN_EXCESS_LOSS_REDUCTION = 2.0, 2.0
# It replaces the first for a table without a linear signal, whose random direction can be useful.
_RANDOM_MODEL_LOSS_REDUCTION = 10.0
# Random labels exceed this `measure_class_agreement` in 1% of tasks.
_MAX_CHANCE_AGREEMENT = 2.33
# From this dimension, a random direction is rarely useful, and noise hides weak honest signals.
_MIN_WIDE_DIMENSION = 32
# With fewer validation rows outside the largest class, real gains of several points fail that test.
_MIN_MINORITY_ROW_COUNT = 250


@dataclass(frozen=True)
class Offer:
    """The sold part of a mix.

    Attributes:
        margin: The gain of `deliverable` beyond the free alternative, before the cap.
    """

    lines: tuple[ValuationLine, ...]
    deliverable: Fusion
    margin: float
    priced_gain: float
    subset_prices: tuple[SubsetPrice, ...] = ()

    @property
    def price_cents(self) -> int:
        """The sum of the lines."""
        return sum(line.amount_cents for line in self.lines)


class OfferBuilder:
    """Prices mixes for one task. A price depends on no seller outside the mix.

    Attributes:
        credits: The buyer's credit in cents, by seller ID.
        free_fusion: The model without any seller.
        unpriced_gain: An offer is priced by its gain beyond this.
    """

    def __init__(
        self,
        session: TaskSession,
        market: Market,
        tariff: Tariff,
        credits: Mapping[str, int] | None = None,
    ) -> None:
        self.session, self.market, self.tariff = session, market, tariff
        self.credits = credits or {}
        self._fusions: dict[frozenset[str], Fusion] = {}
        self.free_fusion = self.fuse_sellers([])
        self.free_alternative = select_free_alternative(session.task, self.free_fusion)
        stated_gain = self.free_alternative.gain - rebase_gain(session.task.baseline_score, 0)
        self.unpriced_gain = max(stated_gain, self.free_fusion.gain)

    def find_ineligible_sellers(self, seller_ids: Iterable[str]) -> dict[str, str]:
        """Return the reason for each of `seller_ids` that no offer can contain."""
        summary, named_ids = self.market.summary, set(seller_ids)
        ids_by_reason = {
            "duplicate": summary.original_ids.keys() - summary.possible_copy_ids,
            "possible_duplicate": summary.possible_copy_ids,
            "public_data": summary.reference_copy_ids,
        }
        return {key: reason for reason, keys in ids_by_reason.items() for key in named_ids & keys}

    def get_profiles(self, seller_ids: Iterable[str]) -> list[SellerProfile]:
        """Return the profiles of `seller_ids`, in order of ID."""
        self.market.require_profiles(seller_ids := sorted(seller_ids))
        return [self.market.profiles[seller_id] for seller_id in seller_ids]

    def fuse_sellers(self, profiles: Sequence[SellerProfile]) -> Fusion:
        """Return the model from `profiles`."""
        if (key := frozenset(profile.evidence_id for profile in profiles)) not in self._fusions:
            self._fusions[key] = self.session.fusion.fuse_sellers(profiles)
        return self._fusions[key]

    def get_list_price(self, seller_ids: Sequence[str]) -> int:
        """Return the cents that a buyer without credit pays for naming `seller_ids`."""
        profiles = self.get_profiles(seller_ids)

        def compute_list_price() -> int:
            offer = self.build_list_offer(self.compute_shares(profiles))
            return offer.price_cents if offer else 0

        key = ("list_price", build_cache_key(profiles), astuple(self.tariff))
        return self.session.cache.get_or_compute(key, compute_list_price)

    def select_sellers(self, profiles: Sequence[SellerProfile]) -> dict[str, float]:
        """Return the positive Shapley values of `profiles` by ID, if their margin is worth a sale.

        The result is a fixed point: its sellers alone have the same shares.
        """
        players = sorted(profiles, key=lambda profile: profile.seller_id)

        def compute_shares() -> dict[str, float]:
            eligible = players if len(players) == 1 else select_members(self.session, players)
            values = compute_contributions(self.session, eligible)
            if len(sold := [x for x in eligible if values[x.seller_id] > 0]) < len(players):
                return self.select_sellers(sold)
            return values if self._has_margin(sold) else {}

        key = "shares", build_cache_key(players)
        return self.session.cache.get_or_compute(key, compute_shares) if players else {}

    def passes_estimate(self, profiles: Sequence[SellerProfile]) -> bool:
        """Return whether the screening estimate allows the sale of a result of `select_sellers`.

        It cannot see an unsketched class, so it cannot veto that gain.
        """
        session = self.session
        return (
            round_figure(session.get_price_limit(profiles).predicted_gain) >= _MIN_PRICED_GAIN
            or any(map(session.fusion.has_mostly_unsketched_gain, profiles))
        ) and (
            self._has_significant_evidence(profiles)
            or session.estimate_mix(profiles).estimate.gain_interval[0] >= _MIN_PRICED_GAIN
        )

    def compute_shares(self, profiles: Sequence[SellerProfile]) -> dict[str, float]:
        """Return `select_sellers` for the part of `profiles` that is sold, which is a fixed point.

        Each seller adds fitted weights, whose optimism can exceed a small margin, and can harm
        pooled training. So an unsold mix is halved, and at last each seller is tried alone.
        """
        remaining = sorted(profiles, key=lambda profile: profile.seller_id)
        while len(remaining) > 1:
            if not (shares := self.select_sellers(remaining)):
                remaining.sort(key=self._get_fused_gain, reverse=True)
            elif self.passes_estimate(remaining := self.get_profiles(shares)):
                return shares
            else:
                remaining.sort(key=self.session.get_teacher_gain, reverse=True)
            del remaining[(len(remaining) + 1) // 2 :]
        # An empty quote states `no_gain` for each seller.
        ranked = sorted(profiles, key=lambda x: (-self._get_fused_gain(x), x.seller_id))
        sold = (x for x in ranked if self.select_sellers([x]) and self.passes_estimate([x]))
        return next(({profile.seller_id: 1.0} for profile in sold), {})

    def bound_list_price(
        self, profiles: Sequence[SellerProfile], *, has_leader_cap: bool = False
    ) -> int:
        """Return a lower bound on the list price of a result of `select_sellers`.

        It takes no estimate, or with `has_leader_cap` that of one seller.
        """
        gain = self._cap_by_leader(profiles) if has_leader_cap else _MIN_PRICED_GAIN
        amounts = self._compute_amounts(profiles, gain, [1.0] * len(profiles))
        return sum(amount.amount_cents for amount in amounts)

    def build_offer(self, shares: Mapping[str, float]) -> Offer | None:
        """Return `build_list_offer` at the price after the buyer's credit."""
        if (offer := self.build_list_offer(shares)) is None:
            return None
        prices: dict[tuple[str, ...], int] = {}
        lines = apply_credits(
            offer.lines, self.credits, lambda ids: prices.setdefault(ids, self.get_list_price(ids))
        )
        subset_prices = tuple(SubsetPrice(*item) for item in prices.items())
        return replace(offer, lines=lines, subset_prices=subset_prices)

    def build_list_offer(self, shares: Mapping[str, float]) -> Offer | None:
        """Price the sellers in `shares` without credit, or return None if they add no gain.

        The priced gain is the delivered model's measured margin, capped by the screening estimate.
        The final estimate may read a seller's unproven label counts, so it affects no price.
        """
        profiles = self.get_profiles(shares)
        if not (profiles and self._has_margin(profiles) and self.passes_estimate(profiles)):
            return None
        margin, deliverable = self._measure_margin(profiles), self.fuse_sellers(profiles)
        priced_gain = compute_priced_gain(margin, self.session.get_price_limit(profiles))
        if priced_gain < round_figure(margin):
            priced_gain = max(priced_gain, self._cap_by_leader(profiles))
        amounts = self._compute_amounts(
            profiles, priced_gain, [shares[profile.seller_id] for profile in profiles]
        )
        weights = self.session.weight_sellers(profiles).loss_shares.tolist()
        lines = tuple(
            ValuationLine(
                profile.seller_id,
                profile.commitment_id,
                weight,
                round_figure(self.session.get_distance(profile)),
                *amount,
                list_cents=amount.amount_cents,
                pilot_ids=tuple(
                    pilot.pilot_id for pilot in profile.get_sold_pilots().get_models().values()
                ),
            )
            for profile, weight, amount in zip(profiles, weights, amounts, strict=True)
        )
        return Offer(lines, deliverable, margin, priced_gain)

    def _cap_by_leader(self, profiles: Sequence[SellerProfile]) -> float:
        """A fusion ignores a seller that harms pooled training, so naming one lowers no cap."""
        leader = max(profiles, key=self.session.get_teacher_gain)
        limit = self.session.get_solo_price_limit(leader)
        return compute_priced_gain(self._measure_margin(profiles), limit)

    def _compute_amounts(
        self, profiles: Sequence[SellerProfile], priced_gain: float, shares: Sequence[float]
    ) -> list[LineAmount]:
        reserve_gain = self.session.cache.get_or_compute(
            ("reserve_gain", build_cache_key(profiles), self.tariff.reserve_share),
            lambda: compute_reserve_gain(
                self.session,
                profiles,
                self.fuse_sellers(profiles),
                self.free_fusion,
                self.unpriced_gain,
                self.tariff.reserve_share,
            ),
        )
        return compute_line_amounts(priced_gain, round_figure(reserve_gain), shares, self.tariff)

    def _get_fused_gain(self, profile: SellerProfile) -> float:
        return self.session.fusion.score_terms(self.session.fusion.get_terms(profile))

    def _has_margin(self, profiles: Sequence[SellerProfile]) -> bool:
        """Below `_MIN_MINORITY_ROW_COUNT`, the estimate's interval can replace the evidence."""
        class_counts = np.bincount(self.session.task.scorer.labels)
        return round_figure(self._measure_margin(profiles)) >= _MIN_PRICED_GAIN and (
            class_counts.sum() - class_counts.max() < _MIN_MINORITY_ROW_COUNT
            or self._has_significant_evidence(profiles)
        )

    def _has_significant_evidence(self, profiles: Sequence[SellerProfile]) -> bool:
        """Test the likelihood ratio of the sellers' models, which is less noisy than a margin."""
        totals = accumulate(map(self._compute_excess_reduction, profiles))
        return any(total > _MIN_EXCESS_LOSS_REDUCTION for total in totals)

    def _compute_excess_reduction(self, profile: SellerProfile) -> float:
        """Return the nats beyond chance. A linear model learns nothing from equal class means."""
        reduction = self.session.fusion.get_own_loss_reduction(profile)
        is_linear = self.session.task.model.kind == "logistic_regression"
        is_narrow = profile.moments.means.shape[1] < _MIN_WIDE_DIMENSION
        if is_linear and is_narrow and not self._has_linear_signal(profile):
            return max(reduction - _RANDOM_MODEL_LOSS_REDUCTION, 0)
        return max(reduction - _CHANCE_LOSS_REDUCTION, 0)

    def _has_linear_signal(self, profile: SellerProfile) -> bool:
        """Return whether the class means differ at all, or as those of the validation rows do."""
        fingerprint, validation = profile.fingerprint, self.session.task.validation_moments
        return (
            not fingerprint.has_equal_class_means()
            or measure_class_agreement(fingerprint.means, validation) > _MAX_CHANCE_AGREEMENT
        )

    def _measure_margin(self, profiles: Sequence[SellerProfile]) -> float:
        """Return the gain beyond the free alternative that new rows will show.

        It is at most the difference of the two scores that a quote states.
        """
        fusion, free = self.fuse_sellers(profiles), self.free_fusion
        stated_gain = round_deliverable_gain(self.session.task.baseline_score, fusion.gain)
        return min(
            fusion.gain - max(free.gain + fusion.optimism - free.optimism, self.unpriced_gain),
            stated_gain - self.free_alternative.gain,
        )


def select_free_alternative(task: PreparedTask, free_fusion: Fusion) -> FreeAlternative:
    """Return the better of the task's tuned model and the ensemble of its tuned models."""
    tuned_gain, ensemble_gain = (
        round_figure(rebase_gain(task.baseline_score, gain))
        for gain in (task.free_gain, free_fusion.gain)
    )
    gain = max(tuned_gain, ensemble_gain)
    return FreeAlternative(gain, task.free_model.spec, is_ensemble=ensemble_gain > tuned_gain)


def build_cache_key(profiles: Iterable[SellerProfile]) -> CacheKey:
    """Identify the evidence of `profiles`, in their order."""
    return tuple(profile.evidence_id for profile in profiles)


def compute_priced_gain(margin: float, limit: PriceLimit, cap_share: float = CAP_SHARE) -> float:
    """Cap `margin` by a lower bound on the gain of training with the sellers' rows.

    A wide interval still leaves `cap_share` of the prediction.
    """
    cap = max(limit.cap_gain, cap_share * limit.predicted_gain)
    return max(round_figure(min(margin, cap)), _MIN_PRICED_GAIN)
