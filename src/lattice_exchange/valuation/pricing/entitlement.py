"""What a buyer has without a further payment: the free alternative and its earlier purchases."""

from collections.abc import Sequence
from dataclasses import dataclass

from lattice_exchange.protocol.api_quotes import FreeAlternative
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.estimation.task_fusion import Fusion
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.prices import round_figure
from lattice_exchange.valuation.types import EarlierPurchase

# Purchased sellers are for sale again once their evidence beats the buyer's best model by this many
# points, which takes new records or a different task. A smaller improvement is free.
_MIN_RESALE_GAIN = 1.0


@dataclass(frozen=True)
class Entitlement:
    """The starting point of every offer for one task.

    Attributes:
        payment_ids: The latest payment for each purchased seller, by seller ID.
        profiles: The purchased sellers that every offer includes at no charge, by seller ID.
        deliverable: The model from `profiles` alone.
        unpriced_gain: An offer is priced by its gain beyond this.
        operator_gain: The largest of any purchased seller. The buyer has paid its reserve.
    """

    free_alternative: FreeAlternative
    payment_ids: dict[str, str]
    profiles: dict[str, SellerProfile]
    deliverable: Fusion
    unpriced_gain: float
    operator_gain: float


def assess_entitlement(
    session: TaskSession, market: Market, purchases: Sequence[EarlierPurchase]
) -> Entitlement:
    """Combine the task's tuned model with `purchases`, which are in order of time."""
    task = session.task
    free = FreeAlternative(round_figure(task.free_gain), task.free_model.spec)
    ensemble = session.fusion.fuse_sellers([])
    if (gain := round_figure(ensemble.gain)) > free.gain:
        free = FreeAlternative(gain, task.free_model.spec, is_ensemble=True)
    for purchase in purchases:
        if (gain := round_figure(purchase.gain)) >= free.gain:
            free = FreeAlternative(gain, payment_id=purchase.payment_id)
    payment_ids = {key: item.payment_id for item in purchases for key in item.seller_ids}
    profiles = {key: market.profiles[key] for key in sorted(payment_ids) if key in market.profiles}
    deliverable = session.fusion.fuse_sellers(profiles.values()) if profiles else ensemble
    operator_gain = max((profile.operator_gain for profile in profiles.values()), default=0.0)
    # The same evidence would fall as short again, so that difference is nothing new.
    quoted_gain = max([free.gain, *(item.gain + item.shortfall for item in purchases)])
    if deliverable.gain - deliverable.optimism >= quoted_gain + _MIN_RESALE_GAIN:
        profiles, deliverable = {}, ensemble
    unpriced_gain = max(free.gain, deliverable.gain)
    return Entitlement(free, payment_ids, profiles, deliverable, unpriced_gain, operator_gain)
