"""Which sellers may share in the price of a mix.

The estimate of a mix can hide that one of its tables harms pooled training, or does not support
its pilots. An estimate of each seller would show that. Here the teachers' gains stand for those,
shifted by the error that they have for the best teacher.
"""

from collections.abc import Iterable, Sequence

from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile import SellerProfile

# Of sellers with a lower `get_purity`, nine in ten harm pooled training.
_MIN_PURITY = 0.5
# Optimized weights rarely make a seller useful whose teacher loses more points than this.
_MAX_REPAIRABLE_LOSS = 10.0
# A weaker teacher understates the gain of its seller by more than the best one does.
_SHIFT_FACTOR = 1.5
# Sellers that harm alone, such as those with few classes, are sold if together they add this much.
_MIN_FUSED_GAIN, _MIN_TEACHER_GAIN = 0.75, 1.5


def select_members(session: TaskSession, profiles: Sequence[SellerProfile]) -> list[SellerProfile]:
    """Return the sellers that help alone, and also the others if those clearly add to them."""
    valid = remove_mislabelled_sellers(session, profiles)
    if len(useful := select_useful_sellers(session, valid)) == len(valid):
        return valid
    fusion = session.fusion

    def compute_fused_gain(members: Sequence[SellerProfile]) -> float:
        return fusion.score_terms(sum(map(fusion.get_terms, members), fusion.free_terms))

    def compute_teacher_gain(members: Sequence[SellerProfile]) -> float:
        return session.get_teacher_gain(*members) if members else -_get_shift(session, valid)

    are_complementary = (
        len(valid) > 1
        and compute_fused_gain(valid) > compute_fused_gain(useful) + _MIN_FUSED_GAIN
        and compute_teacher_gain(valid) > compute_teacher_gain(useful) + _MIN_TEACHER_GAIN
    )
    return valid if are_complementary else useful


def remove_mislabelled_sellers(
    session: TaskSession, profiles: Iterable[SellerProfile]
) -> list[SellerProfile]:
    """Omit a seller if its audited class means show mostly wrong labels, and its teacher harms."""
    return [
        profile
        for profile in profiles
        if session.get_purity(profile) >= _MIN_PURITY
        or session.evaluate_seller(profile) > 0
        or session.fusion.has_mostly_unsketched_gain(profile)
    ]


def select_useful_sellers(
    session: TaskSession, profiles: Sequence[SellerProfile]
) -> list[SellerProfile]:
    """Return the sellers that probably help alone. This takes at most one estimate."""
    min_gain = 0.0 if session.task.weighting == "pooled" else -_MAX_REPAIRABLE_LOSS
    gains = list(map(session.evaluate_seller, profiles))
    if min(gains, default=1) <= min_gain:
        min_gain -= _SHIFT_FACTOR * _get_shift(session, profiles)
    return [
        profile
        for profile, gain in zip(profiles, gains, strict=True)
        if gain > min_gain or session.fusion.has_mostly_unsketched_gain(profile)
    ]


def _get_shift(session: TaskSession, profiles: Sequence[SellerProfile]) -> float:
    """Return the points by which the best teacher's gain is below its seller's estimate."""
    leader = max(profiles, key=session.get_teacher_gain)
    gain = session.get_solo_price_limit(leader).predicted_gain
    return max(gain - session.get_teacher_gain(leader), 0)
