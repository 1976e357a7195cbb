"""Requests the private mixture of each generation of solo pilots, and stores it."""

import asyncio
from dataclasses import dataclass
from functools import partial

import msgspec
import structlog

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.gateway.session import SellerSession, send_request
from lattice_exchange.exchange.market.evidence import PilotEntry
from lattice_exchange.exchange.market.mixture_store import MixtureStore
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.training.pilot_credit import select_mixture_rho
from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.payload import MixturePayload, decode_mixture
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.training_messages import MixtureAnswer, MixtureRequest
from lattice_exchange.store.base import Fence
from lattice_exchange.store.leases import LeaseManager

_TIMEOUT_SECONDS = 600.0
_LEASE_SECONDS = 4.0
_RETRY_DELAY_SECONDS = 0.5

_logger = structlog.get_logger()


@dataclass(frozen=True)
class MixtureCollector:
    """A seller repeats its stored answer at no cost, which covers a crash and a restored store."""

    mixtures: MixtureStore
    leases: LeaseManager
    schemas: SchemaRegistry

    async def plan_requests(self, commitment_id: str, remaining_rho: float) -> list[MixtureRequest]:
        """Return a request for each missing mixture. Only the newest generation's has a cost."""

        async def build_request(entry: PilotEntry) -> MixtureRequest:
            rho = 0.0
            if entry is entries[-1]:
                (result,) = await self.mixtures.evidence.get_pilot_results([entry.pilot_id])
                rho = select_mixture_rho(result, remaining_rho)
            return MixtureRequest(entry.pilot_id, entry.commitment_ids[0], rho)

        entries = self.mixtures.select_pilots(commitment_id)
        records = await self.mixtures.get_records([entry.pilot_id for entry in entries])
        return [await build_request(entry) for entry in entries if entry.pilot_id not in records]

    async def collect_mixture(self, session: SellerSession, request: MixtureRequest) -> bool:
        """Store the answer to `request`, or return False after a refusal.

        Raises:
            SellerUnresponsiveError: The request must be repeated.
        """
        name, work = f"mixture/{request.pilot_id}", partial(self._store_answer, session, request)
        try:
            while True:
                if await self.leases.run_exclusively(name, work, _LEASE_SECONDS):
                    return True
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        except RefusedError as error:
            _logger.info("mixture_refused", seller_id=session.seller_id, code=error.code)
            return False

    async def _store_answer(
        self, session: SellerSession, request: MixtureRequest, fence: Fence
    ) -> None:
        version = self.mixtures.evidence.get_schema_version(request.table_id)
        schema = await self.schemas.require_schema(version)
        answer = await send_request(session.channel, request, MixtureAnswer, _TIMEOUT_SECONDS)
        try:
            payload = await asyncio.to_thread(_validate_answer, answer, schema)
        except (LatticeError, ValueError, msgspec.DecodeError, RecursionError) as error:
            _logger.warning("mixture_invalid", seller_id=session.seller_id, error=str(error)[:200])
            payload = None
        await self.mixtures.record_answer(request.pilot_id, payload, fence)


def _validate_answer(answer: MixtureAnswer, schema: Schema) -> MixturePayload | None:
    if not answer.content:
        return None
    payload = decode_record(answer.content, MixturePayload)
    decode_mixture(payload, MixtureSpace.from_transform(schema.transform), schema.class_count)
    return payload
