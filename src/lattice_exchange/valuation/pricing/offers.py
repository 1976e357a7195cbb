"""Which sellers of a mix are sold, and for how much."""

import math
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.estimation.estimator import blend_public_model
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.prices import compute_line_amounts, compute_shapley_values
from lattice_exchange.valuation.pricing.reserve import compute_reserve_gain
from lattice_exchange.valuation.types import Tariff, ValuationLine

# A seller is sold only if its gain alone exceeds this with a probability of about 87%.
_MIN_SOLO_GAIN = -1.0
_LOWER_BOUND_HALF_WIDTHS = 0.7
# Between these gains, the proxy alone cannot tell a useful seller from a harmful one.
_UNCERTAIN_PROXY_GAINS = {"logistic_regression": (-2.0, 3.0), "mlp": (-6.0, 6.0)}
# Sellers that harm alone, such as those with few classes, are sold if together they add this much.
_MIN_COMPLEMENT_GAIN = 1.5
_MIN_SHARE = 0.01
# A pilot is not priced if its share error exceeds both this and a multiple of the panel's median.
_MAX_SHARE_ERROR = 0.12
_MAX_SHARE_ERROR_RATIO = 2.5


@dataclass(frozen=True)
class Offer:
    """The sold part of a mix. With no lines, nothing is for sale."""

    lines: tuple[ValuationLine, ...] = ()
    deliverable_gain: float = 0.0
    priced_gain: float = 0.0
    surrogate_gain: float = 0.0

    @property
    def price_cents(self) -> int:
        """The sum of the lines."""
        return sum(line.amount_cents for line in self.lines)


def remove_copies(
    market: Market, profiles: Sequence[SellerProfile]
) -> tuple[list[SellerProfile], dict[str, str]]:
    """Keep the first-listed table of each clone group. Also return the others' reasons."""
    kept: dict[str, SellerProfile] = {}
    reasons = {}
    for profile in sorted(profiles, key=lambda p: (p.listing_sequence, p.seller_id)):
        original_id = market.summary.original_ids.get(profile.seller_id, profile.seller_id)
        if profile.seller_id in market.summary.reference_copy_ids:
            reasons[profile.seller_id] = "public_data"
        elif kept.setdefault(original_id, profile) is not profile:
            reasons[profile.seller_id] = "duplicate"
    return list(kept.values()), reasons


def compute_shares(
    session: TaskSession, market: Market, profiles: Sequence[SellerProfile]
) -> dict[str, float]:
    """Return the positive Shapley values of those `profiles` that are worth selling, by ID."""
    named = sorted(profiles, key=lambda profile: profile.seller_id)
    eligible = [profile for profile in named if _passes_solo_test(session, market, profile)]
    players = named if _are_complementary(session, market, named, eligible) else eligible
    if len(players) < 2:
        return {profile.seller_id: 1.0 for profile in players}
    votes = [session.panel.get_votes(profile) for profile in players]
    values = compute_shapley_values(session.buyer_votes, votes, session.score_votes)
    rounded = {p.seller_id: round(float(v), 2) for p, v in zip(players, values, strict=True)}
    positive = {seller_id: value for seller_id, value in rounded.items() if value > 0}
    return positive or {players[int(values.argmax())].seller_id: 1.0}


def compute_delivery_shares(
    session: TaskSession, market: Market, shares: Mapping[str, float]
) -> Mapping[str, float]:
    """Return the Shapley values of the sellers in `shares` for the model that is delivered.

    A delivered MLP is blended with the public model, which helps noisy sellers most. The plain
    proxy would move part of their share to a seller that evades its privacy noise.
    """
    if session.task.model.kind != "mlp" or len(shares) < 2:
        return shares

    def score_coalition(votes: FloatArray) -> float:
        if votes is session.buyer_votes:
            return 0.0
        public = session.task.reference_probabilities
        return session.score_votes(blend_public_model(votes / votes.sum(axis=0), public))

    votes = [session.panel.get_votes(_get_priced_profile(session, market, key)) for key in shares]
    values = compute_shapley_values(session.buyer_votes, votes, score_coalition)
    return {
        seller_id: max(round(float(value), 2), _MIN_SHARE)
        for seller_id, value in zip(shares, values, strict=True)
    }


def build_offer(
    session: TaskSession,
    market: Market,
    shares: Mapping[str, float],
    tariff: Tariff,
    max_gain: float = math.inf,
) -> Offer:
    """Price the sellers in `shares` by the gain that their own evidence can deliver.

    Args:
        max_gain: A further cap on the gain that is priced. It can only lower the price, so an
            offer that a search found affordable stays so.
    """
    if not shares:
        return Offer()
    entry = session.estimate_mix(market, [market.profiles[seller_id] for seller_id in shares])
    mix, estimate = entry.mix, entry.estimate
    priced_profiles = [_get_priced_profile(session, market, seller_id) for seller_id in shares]
    priced_estimate = session.estimate_mix(market, priced_profiles).estimate
    confirmed_gain = round_figure(
        min(estimate.confirmed_gain, priced_estimate.confirmed_gain, max_gain)
    )
    if confirmed_gain <= 0:
        return Offer()
    reference_gain = max(round_figure(session.task.reference_gain), 0)
    priced_gain = round_figure(max(confirmed_gain - reference_gain, 0))
    amounts = compute_line_amounts(
        priced_gain,
        round_figure(compute_reserve_gain(session, market, entry, tariff.reserve_share)),
        [shares[profile.seller_id] for profile in mix.profiles],
        tariff,
    )
    lines = tuple(
        ValuationLine(
            profile.seller_id,
            profile.commitment_id,
            float(weight),
            round_figure(session.get_distance(profile)),
            *amount,
        )
        for profile, weight, amount in zip(mix.profiles, mix.loss_shares, amounts, strict=True)
    )
    deliverable_gain = round_figure(estimate.evidence_gain)
    return Offer(lines, deliverable_gain, priced_gain, round_figure(estimate.surrogate_gain))


def round_figure(value: float) -> float:
    """Round a released figure to a tenth. Finer figures would help to rebuild a sketch.

    Raises:
        LatticeError: `numerical_failure` if `value` is not finite.
    """
    if not math.isfinite(value):
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "the estimate is not finite")
    return round(float(value), 1) + 0.0


def _get_priced_profile(session: TaskSession, market: Market, seller_id: str) -> SellerProfile:
    """Return the seller's profile, without its pilots if they do not fit its audited sketch."""
    kind, profile = session.task.model.kind, market.profiles[seller_id]
    if (error := profile.pilot_share_errors.get(kind, 0.0)) <= _MAX_SHARE_ERROR:
        return profile
    panel_errors = [
        market.profiles[key].pilot_share_errors.get(kind, 0.0)
        for key in market.summary.panel_ids[kind]
        if key != seller_id
    ]
    if error <= _MAX_SHARE_ERROR_RATIO * statistics.median(panel_errors or [error]):
        return profile
    evidence_id = f"{profile.evidence_id}-sketch"
    return replace(profile, evidence_id=evidence_id, logistic_pilot=None, mlp_pilot=None)


def _passes_solo_test(session: TaskSession, market: Market, profile: SellerProfile) -> bool:
    """Decide on the proxy where it is far from zero, and on an estimate otherwise."""
    proxy_gain = session.get_proxy_gain(profile)
    lower, upper = _UNCERTAIN_PROXY_GAINS[session.task.model.kind]
    if proxy_gain > upper:
        return True
    if proxy_gain < lower and session.task.weighting == "pooled":
        return False
    estimate = session.estimate_mix(market, [profile]).estimate
    return estimate.predicted_gain - _LOWER_BOUND_HALF_WIDTHS * estimate.half_width > _MIN_SOLO_GAIN


def _are_complementary(
    session: TaskSession, market: Market, named: list[SellerProfile], eligible: list[SellerProfile]
) -> bool:
    """Return whether all of `named` clearly beat `eligible`, by the proxy and then by estimate."""

    def compute_proxy_gain(profiles: list[SellerProfile]) -> float:
        return session.score_votes(sum(map(session.panel.get_votes, profiles), session.buyer_votes))

    def predict_gain(profiles: list[SellerProfile]) -> float:
        return session.estimate_mix(market, profiles).estimate.predicted_gain if profiles else 0.0

    return len(named) > max(len(eligible), 1) and all(
        get_gain(named) > get_gain(eligible) + _MIN_COMPLEMENT_GAIN
        for get_gain in (compute_proxy_gain, predict_gain)
    )
