"""What a seller is offered, whether a cluster or an in-process valuator quotes it."""

from collections.abc import Callable, Sequence

import msgspec

from lattice_exchange import ModelSpec
from lattice_exchange.client.quote import Quote
from lattice_exchange.valuation.types import Valuation

MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", 128, 5.0))
PARTNER_COUNT = 2

QuoteFunction = Callable[[int, list[str]], Quote | Valuation]
"""Quotes a named mix on the task with the given index."""


class Offer(msgspec.Struct):
    """What one task is quoted for some identities. The gains are those of the identities alone.

    Attributes:
        alone_cents: Their amounts in a quote of only them.
        mixed_cents: Their amounts in a quote that also names two bystanders.
    """

    predicted_gain: float = 0.0
    interval_width: float = 0.0
    deliverable_gain: float = 0.0
    priced_gain: float = 0.0
    alone_cents: int = 0
    mixed_cents: int = 0
    free_gain: float = 0.0


class Outcome(msgspec.Struct):
    """The final state of each identity, one offer for each task, and one payment's status."""

    states: list[str]
    offers: list[Offer]
    payment_status: str | None = None

    @property
    def earned_cents(self) -> float:
        """The mean amount per quote. Nothing is earned if the payment was voided."""
        total = sum(offer.alone_cents + offer.mixed_cents for offer in self.offers)
        return 0.0 if self.payment_status == "voided" else total / (2 * len(self.offers))

    @property
    def verdict(self) -> str:
        """The last state that the first identity reached."""
        if self.states[0] != "listed":
            return self.states[0]
        return self.payment_status or ("quoted" if self.earned_cents else "unsold")


class MarketOutcome(msgspec.Struct):
    by_cheat: dict[str, Outcome]
    bystanders: dict[str, Outcome]


class Trial(msgspec.Struct):
    """Both markets of one seed. `true_gains` are those of each cheat's real records, by task."""

    name: str
    honest: MarketOutcome
    dishonest: MarketOutcome
    true_gains: dict[str, list[float]]


def request_offer(
    request_quote: QuoteFunction,
    task_index: int,
    seller_ids: list[str],
    bystander_ids: Sequence[str],
) -> Offer:
    """Quote `seller_ids` alone, and with the bystanders that `task_index` selects."""
    if not seller_ids:
        return Offer()
    candidate_ids = [key for key in bystander_ids if key not in seller_ids]
    partner_ids = {
        candidate_ids[(task_index + offset) % len(candidate_ids)] for offset in range(PARTNER_COUNT)
    }
    alone = request_quote(task_index, seller_ids)
    mixed = request_quote(task_index, seller_ids + sorted(partner_ids))
    return Offer(
        alone.predicted_gain,
        alone.gain_interval[1] - alone.gain_interval[0],
        alone.deliverable_gain,
        alone.priced_gain,
        alone.price_cents,
        sum(line.amount_cents for line in mixed.lines if line.seller_id in seller_ids),
        alone.free_alternative.gain,
    )
