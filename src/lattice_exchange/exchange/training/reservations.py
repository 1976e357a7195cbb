"""Frees the budget that sellers reserved for the job of a payment that no longer needs it.

A reservation is recorded before it is requested, and until every seller has acknowledged its end.
It therefore ends even if a seller was offline at the void, or the voiding node stopped.
"""

import asyncio

import msgspec

from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.training.rounds import close_session
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import PaymentStatus
from lattice_exchange.protocol.gateway.training_messages import RESERVATION_SECONDS
from lattice_exchange.store.base import Document, Store
from lattice_exchange.valuation.pilots.coordinator import PilotPlan

RELEASE_INTERVAL_SECONDS = 5.0

_KEY_PREFIX = "pilot/reservation/"


class _Reservation(msgspec.Struct, frozen=True):
    pilot_id: str
    seller_ids: list[str]
    format_version: int = 1


async def record_reservation(store: Store, payment_id: str, plan: PilotPlan) -> None:
    """Note that the participants of `plan` are about to reserve its cost."""
    reservation = _Reservation(plan.pilot_id, [item.seller_id for item in plan.participants])
    expires_at = store.read_time() + RESERVATION_SECONDS
    await store.put_object(_KEY_PREFIX + payment_id, reservation, expires_at=expires_at)


async def release_reservations(store: Store, ledger: Ledger, router: SellerRouter) -> None:
    """End those of voided and delivered payments. Call it every `RELEASE_INTERVAL_SECONDS`."""
    async for document in store.iterate_documents(_KEY_PREFIX):
        payment = await ledger.get_payment(document.key.removeprefix(_KEY_PREFIX))
        if payment is None or payment.status is PaymentStatus.VOIDED or payment.is_released:
            await _release_reservation(store, router, document)


async def _release_reservation(store: Store, router: SellerRouter, document: Document) -> None:
    reservation = document.decode(_Reservation)
    pilot_id, seller_ids = reservation.pilot_id, reservation.seller_ids
    outcomes = await asyncio.gather(*(close_session(router, x, pilot_id) for x in seller_ids))
    open_ids = [x for x, is_closed in zip(seller_ids, outcomes, strict=True) if not is_closed]
    if not open_ids:
        await store.write_documents(
            deletes=[document.key], expected_revisions={document.key: document.revision}
        )
    elif open_ids != seller_ids:
        value = msgspec.msgpack.encode(_Reservation(pilot_id, open_ids))
        await store.compare_and_swap(
            document.key, document.revision, value, expires_at=document.expires_at
        )
