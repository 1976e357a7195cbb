"""What a payment buys, and what a buyer owns. Pricing and delivery both take it from here.

A payment buys the segments and pilots that its quote's lines name. The buyer owns those of each
line that was not refunded in full, and a later model includes as much of them as is still listed.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.ledger.lineage_rules import is_refunded_in_full
from lattice_exchange.ledger.types import derive_payment_id
from lattice_exchange.protocol.api_quotes import PurchasedSeller, Quote


async def list_line_evidence(evidence: EvidenceStore, quote: Quote) -> list[PurchasedSeller]:
    """Return what each line of `quote` sells.

    A line of release 0.2.0 or earlier has no `pilot_ids`, and sells the generations of the pilots
    that its quote names.
    """
    if any(line.pilot_ids is None for line in quote.lines):
        await evidence.refresh_index()
    sellers, payment_id = [], derive_payment_id(quote.quote_id)
    for line in quote.lines:
        commitment = await evidence.get_commitment(line.commitment_id)
        segment_ids, pilot_ids = tuple(commitment.credited_segment_ids), line.pilot_ids
        if pilot_ids is None:
            pilot_ids = _list_quoted_generations(evidence, line.commitment_id, quote)
        sellers.append(
            PurchasedSeller(line.seller_id, line.commitment_id, payment_id, segment_ids, pilot_ids)
        )
    return sellers


def _list_quoted_generations(
    evidence: EvidenceStore, commitment_id: str, quote: Quote
) -> tuple[str, ...]:
    """Return the solo pilots that trained on no other segments than one in `quote.pilot_ids`."""
    entries = filter(
        None, map(evidence.get_pilot_entry, evidence.get_solo_pilot_ids(commitment_id))
    )
    table_ids = {entry.pilot_id: entry.commitment_ids[0] for entry in entries}
    quoted_table_ids = [table_ids[key] for key in quote.pilot_ids if key in table_ids]
    return tuple(
        pilot_id
        for pilot_id, table_id in table_ids.items()
        if any(evidence.is_evidence_for(table_id, quoted_id) for quoted_id in quoted_table_ids)
    )


async def list_kept_evidence(evidence: EvidenceStore, purchase: Purchase) -> list[PurchasedSeller]:
    """Return what a settled purchase gives its buyer. Before delivery, that is every line."""
    if purchase.is_failed:
        return []
    quote, refunds = purchase.decode_quote(), purchase.result.refunds if purchase.result else {}
    return [
        seller
        for line, seller in zip(quote.lines, await list_line_evidence(evidence, quote), strict=True)
        if not is_refunded_in_full(line.amount_cents, refunds.get(line.seller_id, 0))
    ]


async def omit_mlp_pilots(
    evidence: EvidenceStore, sellers: Sequence[PurchasedSeller]
) -> list[PurchasedSeller]:
    """Return what a logistic purchase of `sellers` owns for an MLP task of its lineage.

    Its price included only the linear approximation of each MLP pilot.
    """
    pilot_ids = [key for seller in sellers for key in seller.pilot_ids]
    if not all(map(evidence.get_pilot_entry, pilot_ids)):
        await evidence.refresh_index()
    entries = filter(None, map(evidence.get_pilot_entry, pilot_ids))
    mlp_ids = {entry.pilot_id for entry in entries if entry.hidden_units}
    return [
        replace(seller, pilot_ids=tuple(key for key in seller.pilot_ids if key not in mlp_ids))
        for seller in sellers
    ]


async def list_owned_evidence(
    evidence: EvidenceStore, kept: Iterable[PurchasedSeller], commitment_ids: Mapping[str, str]
) -> list[PurchasedSeller]:
    """Return, by seller, the part of `kept` that its commitment in `commitment_ids` still has."""
    purchases_by_seller: dict[str, list[PurchasedSeller]] = defaultdict(list)
    for seller in kept:
        purchases_by_seller[seller.seller_id].append(seller)
        if not all(map(evidence.get_pilot_entry, seller.pilot_ids)):
            await evidence.refresh_index()
    sellers = []
    for seller_id in sorted(purchases_by_seller.keys() & commitment_ids.keys()):
        commitment = await evidence.get_commitment(commitment_ids[seller_id])
        listed = replace(
            _find_latest_extension(purchases_by_seller[seller_id]),
            commitment_id=commitment.commitment_id,
            segment_ids=tuple(commitment.credited_segment_ids),
            pilot_ids=evidence.get_solo_pilot_ids(commitment.commitment_id),
        )
        sellers.append(intersect_evidence(listed, purchases_by_seller[seller_id]))
    return [seller for seller in sellers if seller.segment_ids]


def _find_latest_extension(purchases: Sequence[PurchasedSeller]) -> PurchasedSeller:
    """Return the last of one seller's `purchases` that adds evidence. Delivery refunds a repeat."""
    for index in reversed(range(1, len(purchases))):
        if intersect_evidence(purchases[index], purchases[:index]) != purchases[index]:
            return purchases[index]
    return purchases[0]


def intersect_evidence(
    seller: PurchasedSeller, others: Sequence[PurchasedSeller]
) -> PurchasedSeller:
    """Return `seller` with only the segments and pilots that one of `others` has too."""
    segment_ids = {key for other in others for key in other.segment_ids}
    pilot_ids = {key for other in others for key in other.pilot_ids}
    return replace(
        seller,
        segment_ids=tuple(key for key in seller.segment_ids if key in segment_ids),
        pilot_ids=tuple(key for key in seller.pilot_ids if key in pilot_ids),
    )


def find_extended_ids(
    owned: Iterable[PurchasedSeller], offered: Iterable[PurchasedSeller]
) -> frozenset[str]:
    """Return the sellers in `owned` for which `offered` has a further segment or pilot."""
    owned_by_id = {seller.seller_id: seller for seller in owned}
    return frozenset(
        seller.seller_id
        for seller in offered
        if (other := owned_by_id.get(seller.seller_id))
        and intersect_evidence(seller, [other]) != seller
    )
