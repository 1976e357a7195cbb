"""The part that each party plays in a fault run. Every machine derives it from the market."""

from dataclasses import dataclass

from lattice_exchange.simulation.market_directory import MarketDirectory

REISSUING_SELLER_COUNT = 2
# Starts the ID of a party that has no role in the common workload.
EXTRA_PREFIX = "extra-"


@dataclass(frozen=True)
class Roles:
    """Disjoint groups of a market of at least 5 sellers and 5 buyers.

    Attributes:
        reissuing_seller_ids: They keep replacing their commitments.
        steady_seller_ids: Faults hit these. The last is suspended and paused again and again.
        cheating_seller_ids: They answer possession audits from another table.
        poor_buyer_ids: They keep almost no funds.
        funded_buyer_ids: The last is suspended again and again.
        mix_buyer_id: It buys only one mix. The other buyers' credit from single sellers covers most
            lines of a mix, so few of their payments credit several sellers.
        extra_buyer_ids: Only the traffic of a full run uses these, and `extra_seller_ids`.
    """

    reissuing_seller_ids: list[str]
    steady_seller_ids: list[str]
    revoked_seller_ids: list[str]
    cheating_seller_ids: list[str]
    poor_buyer_ids: list[str]
    funded_buyer_ids: list[str]
    revoked_buyer_ids: list[str]
    mix_buyer_id: str
    extra_buyer_ids: list[str]
    extra_seller_ids: list[str]

    @property
    def honest_seller_ids(self) -> list[str]:
        """All sellers but the cheating ones."""
        return self.reissuing_seller_ids + self.steady_seller_ids + self.revoked_seller_ids

    @property
    def buyer_ids(self) -> list[str]:
        """The buyers that draw random requests, which are all but `mix_buyer_id`."""
        return self.poor_buyer_ids + self.funded_buyer_ids + self.revoked_buyer_ids


def assign_roles(market: MarketDirectory) -> Roles:
    """Split the parties of `market` in order of their IDs."""
    seller_ids, extra_seller_ids = _split_extra_ids(market.list_seller_ids())
    (*buyer_ids, mix_buyer_id), extra_buyer_ids = _split_extra_ids(market.list_buyer_ids())
    seller_count, buyer_count = max(1, len(seller_ids) // 8), max(1, len(buyer_ids) // 6)
    poor_count = max(1, len(buyer_ids) // 4)
    return Roles(
        reissuing_seller_ids=seller_ids[:REISSUING_SELLER_COUNT],
        steady_seller_ids=seller_ids[REISSUING_SELLER_COUNT : -2 * seller_count],
        revoked_seller_ids=seller_ids[-2 * seller_count : -seller_count],
        cheating_seller_ids=seller_ids[-seller_count:],
        poor_buyer_ids=buyer_ids[:poor_count],
        funded_buyer_ids=buyer_ids[poor_count:-buyer_count],
        revoked_buyer_ids=buyer_ids[-buyer_count:],
        mix_buyer_id=mix_buyer_id,
        extra_buyer_ids=extra_buyer_ids,
        extra_seller_ids=extra_seller_ids,
    )


def _split_extra_ids(party_ids: list[str]) -> tuple[list[str], list[str]]:
    extra_ids = [party_id for party_id in party_ids if party_id.startswith(EXTRA_PREFIX)]
    return [party_id for party_id in party_ids if party_id not in extra_ids], extra_ids
