"""The payments for quotes of formats 1 and 2 that are held or undelivered at the upgrade."""

from collections import defaultdict
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.sold_evidence import SoldEvidence, list_line_evidence
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.ledger.credit_rules import find_credit_conflict
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import BuyerActivity, PaymentStatus
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.store.base import DamagedStoreError, Store


class _PurchasedSeller(msgspec.Struct, frozen=True):
    """Evidence of an earlier payment in the quoted model. Release 0.2.0 named only the payment."""

    seller_id: str
    commitment_id: str
    payment_id: str
    segment_ids: tuple[str, ...] = ()
    pilot_ids: tuple[str, ...] = ()


class _LineageQuote(Quote, frozen=True, kw_only=True):
    purchased_sellers: tuple[_PurchasedSeller, ...] = ()


async def find_quote(store: Store, payment_id: str) -> _LineageQuote | None:
    """Return the payment's quote, or None if it has a later format, or is purged or damaged."""
    with suppress(DamagedStoreError, msgspec.DecodeError):
        if purchase := await PurchaseStore(store).find_purchase(payment_id):
            quote = decode_document(purchase.signed_quote, _LineageQuote)
            return quote if quote.format_version <= 2 else None
    return None


async def convert_open_purchases(store: Store) -> None:
    """Keep the quoted model of each settled payment, and void each hold that credit outdates."""
    ledger = Ledger(store)
    activities: defaultdict[str, BuyerActivity] = defaultdict(BuyerActivity)
    try:
        for payment in await ledger.list_undelivered_payments() + await ledger.list_held_payments():
            payment_id, activity = payment.payment_id, activities[payment.buyer_id]
            if (quote := await find_quote(store, payment_id)) is None:
                continue
            credit = await ledger.get_credit(payment.buyer_id)
            is_outdated = quote.purchased_sellers or find_credit_conflict(
                quote.credits, credit, activity
            )
            if is_outdated and payment.status is PaymentStatus.HELD:
                await ledger.void_payment(payment_id, ErrorCode.QUOTE_OUTDATED)
            else:
                activity.open_payments[payment_id] = payment.seller_ids
                await _record_evidence(store, payment_id, quote)
    finally:
        await ledger.close()


async def _record_evidence(store: Store, payment_id: str, quote: _LineageQuote) -> None:
    evidence, sellers = EvidenceStore(store), []
    for x in quote.purchased_sellers:
        if x.segment_ids:
            sellers.append(SoldEvidence(x.seller_id, x.commitment_id, x.segment_ids, x.pilot_ids))
        elif earlier_quote := await find_quote(store, x.payment_id):
            lines = await _resolve_lines(evidence, earlier_quote)
            sellers += [line for line in lines if line.seller_id == x.seller_id]
    # A line has all listed evidence of its seller, so it replaces an earlier purchase.
    by_seller = {x.seller_id: x for x in sellers + await _resolve_lines(evidence, quote)}
    await PurchaseStore(store).record_evidence(payment_id, tuple(by_seller.values()))


async def _resolve_lines(evidence: EvidenceStore, quote: Quote) -> list[SoldEvidence]:
    """The lines of release 0.2.0 and earlier, whose quotes state no tariff, name no pilots."""
    sellers = await list_line_evidence(evidence, quote)
    if quote.cents_per_point is not None:
        return sellers
    await evidence.refresh_index()
    return [
        replace(x, pilot_ids=_list_quoted_generations(evidence, x.commitment_id, quote))
        for x in sellers
    ]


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
