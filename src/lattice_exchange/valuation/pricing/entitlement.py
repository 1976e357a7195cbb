"""What a buyer has without a further payment: the free alternative and its earlier purchases."""

import math
from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from lattice_exchange.protocol.api_quotes import FreeAlternative
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.estimation.task_fusion import Fusion
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.prices import round_figure


@dataclass(frozen=True)
class Ownership:
    """What a buyer has paid for and kept in the lineage of one task.

    Attributes:
        model_gains: The gain of each purchased model on the task, by payment ID, oldest first.
        profiles: By seller ID, the purchased evidence that the seller still lists.
        extended_ids: The sellers in `profiles` that also list evidence that was not purchased.
        replaced_ids: The purchased sellers that list none of the purchased evidence any more.
        has_unlisted_evidence: Whether `profiles` lacks a segment or pilot that was purchased.
        predictions: In that case, by payment ID, the best delivered model's class for each
            validation row, in one byte each. `profiles` no longer reproduce that model.
    """

    model_gains: Mapping[str, float] = field(default_factory=dict)
    profiles: Mapping[str, SellerProfile] = field(default_factory=dict)
    extended_ids: Set[str] = frozenset()
    replaced_ids: Set[str] = frozenset()
    has_unlisted_evidence: bool = False
    predictions: Mapping[str, bytes] = field(default_factory=dict)


NO_OWNERSHIP = Ownership()


@dataclass(frozen=True)
class Entitlement:
    """The starting point of every offer for one task.

    Attributes:
        profiles: The purchased evidence that every offer includes at no charge, by seller ID.
        extended_ids: See `Ownership`.
        purchased_ids: All purchased sellers, also those without evidence in `profiles`.
        deliverable: The model from `profiles` alone.
        unpriced_gain: An offer is priced by its gain beyond this.
        operator_gain: The largest of any purchased seller. The buyer has paid its reserve.
            It is infinite if purchased evidence is no longer listed, and so cannot be measured.
        predictions: See `Ownership`.
    """

    free_alternative: FreeAlternative
    profiles: dict[str, SellerProfile]
    extended_ids: Set[str]
    purchased_ids: Set[str]
    deliverable: Fusion
    unpriced_gain: float
    operator_gain: float
    predictions: Mapping[str, bytes]


def assess_entitlement(session: TaskSession, ownership: Ownership = NO_OWNERSHIP) -> Entitlement:
    """Combine the task's tuned model with the models and the evidence of `ownership`."""
    task = session.task
    free = FreeAlternative(round_figure(task.free_gain), task.free_model.spec)
    ensemble = session.fusion.fuse_sellers([])
    if (gain := round_figure(ensemble.gain)) > free.gain:
        free = FreeAlternative(gain, task.free_model.spec, is_ensemble=True)
    for payment_id, model_gain in ownership.model_gains.items():
        if (gain := round_figure(model_gain)) >= free.gain:
            free = FreeAlternative(gain, payment_id=payment_id)
    profiles = {key: ownership.profiles[key] for key in sorted(ownership.profiles)}
    deliverable = session.fusion.fuse_sellers(profiles.values()) if profiles else ensemble
    operator_gain = max((x.get_sold_operator_gain() for x in profiles.values()), default=0.0)
    unpriced_gain = max(free.gain, deliverable.gain)
    purchased_ids = profiles.keys() | ownership.replaced_ids
    return Entitlement(
        free,
        profiles,
        ownership.extended_ids,
        purchased_ids,
        deliverable,
        unpriced_gain,
        math.inf if ownership.has_unlisted_evidence else operator_gain,
        ownership.predictions,
    )
