"""The exchange's answers to the requests of an authenticated seller."""

import asyncio
from dataclasses import dataclass

import msgspec

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.audits.challenges import Challenger
from lattice_exchange.exchange.audits.reports import list_seller_reports
from lattice_exchange.exchange.enrollment.checkpoints import CheckpointWriter, get_checkpoint
from lattice_exchange.exchange.enrollment.credentials import SellerCredentials
from lattice_exchange.exchange.enrollment.enrollment import EnrollmentService
from lattice_exchange.exchange.enrollment.listings import ListingService
from lattice_exchange.exchange.gateway.consent_feed import ConsentFeed
from lattice_exchange.exchange.gateway.session import SellerSession
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import EntryKind, build_seller_account_id
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.schema_versions import decode_schema_version, encode_schema_version
from lattice_exchange.store.base import Store

# A mass reconnection must not exhaust the store's connection pool: a node that cannot write its
# roster considers itself isolated, and disconnects all sellers again.
_MAX_CONCURRENT_WELCOME_COUNT = 32


@dataclass(kw_only=True)
class SellerRequestHandler:
    """Dispatches each request to the service that owns it."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    schemas: SchemaRegistry
    credentials: SellerCredentials
    enrollments: EnrollmentService
    listings: ListingService
    challenger: Challenger
    consents: ConsentFeed

    def __post_init__(self) -> None:
        self._checkpoints = CheckpointWriter(self.store)
        self._welcome_slots = asyncio.Semaphore(_MAX_CONCURRENT_WELCOME_COUNT)

    async def handle_request(self, session: SellerSession, request: Message) -> Message:
        """Return the reply to `request`, or raise `RefusedError` or `LatticeError`."""
        seller_id = session.seller_id
        match request:
            case messages.Hello():
                async with self._welcome_slots:
                    return await self._build_welcome(session, request)
            case messages.Checkpoint():
                return await self._checkpoints.advance_checkpoint(seller_id, request)
            case messages.RenewCertificate():
                return self.credentials.renew_certificate(request, seller_id, session.key_hash)
            case messages.StatementRequest():
                return await self._build_statement(seller_id, request.limit)
            case messages.ApplyPolicy():
                await self.consents.store_consent(seller_id)
            case messages.ManifestOffer():
                await self.enrollments.accept_offer(session, request)
            case messages.SegmentUpdate():
                await self.listings.accept_update(seller_id, request.update)
            case messages.PublishListing():
                async with session.listing_lock:
                    state = await self.listings.publish_listing(seller_id, request)
                    await self.challenger.refresh_overdue_flag(session)
                return state
            case _:
                raise RefusedError(messages.RefusalCode.INVALID_REQUEST)
        return messages.Acknowledgement()

    async def _select_schema(self, hello: messages.Hello) -> Schema:
        """Return the schema that the seller has or requests, or the first if that is unknown."""
        if hello.schema_hash is not None:
            return await self.schemas.resolve_hash(hello.schema_hash)
        first = await self.schemas.wait_for_schema()
        return await self.schemas.find_schema(decode_schema_version(hello.schema_version)) or first

    async def _build_welcome(
        self, session: SellerSession, hello: messages.Hello
    ) -> messages.Welcome:
        seller_id = session.seller_id
        schema = await self._select_schema(hello)
        schema_hash = self.schemas.get_hash(schema)
        is_schema_known = hello.schema_hash == schema_hash
        listing = await self.listings.get_listing_state(seller_id)
        await self.challenger.refresh_overdue_flag(session)
        session.session_number = session.session_number or hello.session_number
        return messages.Welcome(
            schema_hash=schema_hash,
            schema=None if is_schema_known else msgspec.msgpack.encode(schema),
            commitment_id=listing.commitment_id,
            segments=listing.segments,
            delisted_id=None if listing.commitment_id else await self._get_delisted_id(seller_id),
            checkpoint=await get_checkpoint(self.store, seller_id),
            heartbeat_interval_seconds=self.config.heartbeat_interval_seconds,
            sequence_number=await self.consents.get_sequence_number(seller_id, session.key_hash),
            reference_class_counts=await self.schemas.count_reference_classes(schema.version),
            stored_counts=listing.stored_counts,
            schema_version=encode_schema_version(schema.version),
            revision_id=listing.revision_id,
        )

    async def _get_delisted_id(self, seller_id: str) -> str:
        listing = await self.ledger.get_listing(seller_id)
        return "" if listing is None else listing.commitment_id

    async def _build_statement(self, seller_id: str, limit: int) -> messages.Statement:
        account_id = build_seller_account_id(seller_id)
        account = await self.ledger.get_account(account_id)
        statement = await self.ledger.get_statement(account_id, limit=limit)
        reports = await list_seller_reports(self.store, seller_id, None, limit)
        return messages.Statement(
            available_cents=account.available_cents,
            held_cents=account.pending_cents,
            earnings=tuple(
                messages.Earning(line.reference, line.pending_change_cents, line.timestamp)
                for line in statement.items
                if line.kind in (EntryKind.SETTLEMENT, EntryKind.REFUND)
            ),
            audits=tuple(
                messages.AuditResult(item.audit_id, item.kind, item.outcome, item.created_at)
                for item in reports.items
            ),
        )
