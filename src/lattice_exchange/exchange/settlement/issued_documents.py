"""Receipts and provenance statements. Each is stored when it is first signed."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.settlement.delivery_reader import DeliveryReader
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Payment, PaymentStatus
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_payments import PaymentLine, Provenance, Receipt
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import (
    SignedDocument,
    compute_key_id,
    encode_payload,
    hash_payload,
)
from lattice_exchange.store.base import Store, StoreError

_MAX_CONCURRENT_CALL_COUNT = 32


@dataclass(kw_only=True)
class IssuedDocuments:
    """Every node returns the same bytes for a document, whichever node has signed it."""

    store: Store
    ledger: Ledger
    signer: NodeSigner
    delivery_reader: DeliveryReader

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        self._call_slots = asyncio.Semaphore(_MAX_CONCURRENT_CALL_COUNT)

    async def issue_receipts(self, payments: list[Payment]) -> list[SignedDocument | None]:
        """Return the receipt of each of `payments`, or None for a held one."""
        receipts = [None if x.status is PaymentStatus.HELD else build_receipt(x) for x in payments]
        signed = iter(await self._issue_documents([x for x in receipts if x is not None]))
        return [None if receipt is None else next(signed) for receipt in receipts]

    async def issue_provenance(self, payment: Payment) -> SignedDocument:
        """Return the provenance of the delivered model, or raise `not_found`."""
        return (await self._issue_documents([await self.delivery_reader.get_provenance(payment)]))[
            0
        ]

    async def list_digests(self, cursor: str | None, limit: int) -> Page[bytes]:
        """Return `hash_payload` of the quotes, receipts and provenances of a page of payments.

        The ledger decides what is listed, so it also covers a document that a restore has lost.
        """
        page = await self.ledger.list_payments(cursor=cursor, limit=limit)
        digests = await asyncio.gather(*map(self._list_payment_digests, page.items))
        return Page([digest for items in digests for digest in items], page.next_cursor)

    async def _list_payment_digests(self, payment: Payment) -> set[bytes]:
        documents: list[Receipt | Provenance] = []
        digests = set()
        if payment.status is not PaymentStatus.HELD:
            documents.append(build_receipt(payment))
        async with self._call_slots:
            if purchase := await self._purchases.find_purchase(payment.payment_id):
                digests.add(hash_payload(Quote, purchase.signed_quote.payload))
                if provenance := await self._find_provenance(payment, purchase):
                    documents.append(provenance)
            digests.update(hash_payload(type(x), encode_payload(x)) for x in documents)
            if payment.imported_receipt:  # Release 0.4.0 signs the hash of the import's entry.
                journal_hash = payment.receipt.journal_hash
                documents += [replace(x, journal_hash=journal_hash) for x in documents]
            stored = await self.store.get_many(map(self._build_key, documents))
        for document in documents:
            if row := stored.get(self._build_key(document)):
                digests.add(hash_payload(type(document), row.decode(SignedDocument).payload))
        return digests

    async def _find_provenance(self, payment: Payment, purchase: Purchase) -> Provenance | None:
        """Return None if `payment` has no provenance, or a restore has lost its schema."""
        try:
            await self.delivery_reader.load_schema(purchase)
            return self.delivery_reader.build_provenance(payment, purchase)
        except LatticeError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            return None

    async def _issue_documents(
        self, documents: Sequence[Receipt | Provenance]
    ) -> list[SignedDocument]:
        keys = list(map(self._build_key, documents))
        stored = await self.store.get_many(keys, allow_stale=True) if keys else {}
        if len(stored) < len(keys):
            # A key that is valid after the payments were read is revoked only after that, and so
            # the revocation lists these documents.
            await self.signer.refresh_ring()

        async def issue_document(key: str, document: Receipt | Provenance) -> SignedDocument:
            if key in stored:
                return stored[key].decode(SignedDocument)
            async with self._call_slots:
                return await self._store_first_signature(key, document)

        return await gather_or_cancel(map(issue_document, keys, documents))

    async def _store_first_signature(self, key: str, document: msgspec.Struct) -> SignedDocument:
        signed = self.signer.sign_document(document)
        try:
            if await self.store.put_if_absent(key, msgspec.msgpack.encode(signed)):
                return signed
        except StoreError as error:
            if error.code is not ErrorCode.OUTCOME_UNKNOWN:
                raise
            raise LatticeError(ErrorCode.UNAVAILABLE, error.message) from error
        return await self.store.get_object(key, SignedDocument) or signed

    def _build_key(self, document: Receipt | Provenance) -> str:
        """After a restore, a payment can end again with another journal entry."""
        prefix = f"issued/{compute_key_id(self.signer.public_key)}/{type(document).__name__}"
        return f"{prefix}/{document.payment_id}/{document.journal_hash}"


def build_receipt(payment: Payment) -> Receipt:
    """Return the payload of the receipt of `payment`."""
    position = payment.signed_position
    return Receipt(
        payment_id=payment.payment_id,
        quote_id=payment.quote_id,
        buyer_id=payment.buyer_id,
        status=payment.status.value,
        amount_cents=payment.amount_cents,
        lines=[PaymentLine(x.seller_id, x.commitment_id, x.amount_cents) for x in payment.lines],
        journal_sequence=position.journal_sequence,
        journal_hash=position.journal_hash,
        replica_count=position.replica_count,
        quorum_size=position.quorum_size if position.is_quorum_signed else msgspec.UNSET,
        credits=(payment.quoted_credits or {}) if payment.is_credit_signed else msgspec.UNSET,
        key_charge=payment.signed_key_charge or msgspec.UNSET,
    )
