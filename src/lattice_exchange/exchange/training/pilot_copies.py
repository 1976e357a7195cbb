"""Keeps each solo pilot's result at its seller too, since repeating it would cost privacy budget.

A store that was restored from a backup gets its lost pilots from there. A keyed hash shows that
this market computed the result for that seller. A withdrawn generation of pilots leaves no copy, so
each remaining copy has the number of generations that have spent the seller's budget since.
"""

import hashlib
import hmac
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.gateway.session import SellerSession, send_request
from lattice_exchange.exchange.market.evidence import (
    CommitmentEntry,
    EvidenceStore,
    GenerationCountEntry,
)
from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import RefusedError, ReplyT
from lattice_exchange.protocol.gateway.seller_messages import Acknowledgement
from lattice_exchange.protocol.gateway.training_messages import (
    GetPilotCopy,
    ListPilotCopies,
    PilotCopy,
    PilotCopyList,
)
from lattice_exchange.valuation.pilots.coordinator import PilotResult

_CODE_BYTES = 32


class _Content(msgspec.Struct, frozen=True):
    """A result, the commitment for which it was planned, and `PilotCopy.generation_count`."""

    result: PilotResult
    commitment: CommitmentEntry
    format_version: int = 1
    generation_count: int = 1


@dataclass(frozen=True)
class PilotCopies:
    """The copies at the seller of one session.

    Its methods raise `SellerUnresponsiveError`, and ignore a refusal.
    """

    evidence: EvidenceStore
    derivation_secret: DerivationSecret
    session: SellerSession
    timeout_seconds: float

    async def restore_results(self) -> None:
        """Record the seller's pilots and generation counts that the evidence log lacks."""
        await self.evidence.refresh_index()
        for pilot_id, copied_count in (await self._list_copied_counts() or {}).items():
            entry = self.evidence.get_pilot_entry(pilot_id)
            if entry is None or copied_count > self.evidence.count_generations(pilot_id):
                with suppress(RefusedError):
                    copy = await self._request_seller(GetPilotCopy(pilot_id), PilotCopy)
                    await self._record_copy(copy.content)

    async def send_results(self, commitment_id: str) -> None:
        """Send the seller each pilot of `commitment_id` whose copy is missing or outdated."""
        pilot_ids = self.evidence.get_solo_pilot_ids(commitment_id)
        if not pilot_ids or (copied_counts := await self._list_copied_counts()) is None:
            return
        counts = {key: self.evidence.count_generations(key) for key in pilot_ids}
        missing_ids = [key for key in pilot_ids if counts[key] > copied_counts.get(key, 0)]
        for result in await self.evidence.get_pilot_results(missing_ids):
            entry, table_id = (
                self.evidence.get_pilot_entry(result.pilot_id),
                result.commitment_ids[0],
            )
            planned_id = (entry and entry.listed_commitment_id) or table_id
            commitment = await self.evidence.get_commitment(planned_id)
            count = counts[result.pilot_id]
            encoded = msgspec.msgpack.encode(_Content(result, commitment, generation_count=count))
            signed = self._compute_code(encoded) + encoded
            copy = PilotCopy(result.pilot_id, table_id, signed, count)
            with suppress(RefusedError):
                await self._request_seller(copy, Acknowledgement)

    async def _list_copied_counts(self) -> dict[str, int] | None:
        """Return each copy's generation count by pilot ID. The counts are unproven."""
        try:
            copies = await self._request_seller(ListPilotCopies(), PilotCopyList)
        except RefusedError:
            return None
        return {key: copies.generation_counts.get(key, 1) for key in copies.pilot_ids}

    async def _record_copy(self, signed: bytes) -> None:
        code, encoded = signed[:_CODE_BYTES], signed[_CODE_BYTES:]
        if not hmac.compare_digest(code, self._compute_code(encoded)):
            return
        content = decode_record(encoded, _Content)
        commitment = content.commitment
        if all([await self.evidence.find_version(item) for item in commitment.segments]):
            await self.evidence.record_commitment(commitment)
            await self.evidence.record_pilot(
                "solo", content.result, None, commitment.commitment_id, is_restored=True
            )
            entry = GenerationCountEntry(content.result.pilot_id, content.generation_count)
            await self.evidence.record_generation_count(entry)

    def _compute_code(self, encoded: bytes) -> bytes:
        digest = hashlib.sha256(encoded).hexdigest()
        return self.derivation_secret.derive_secret("pilot-copy", self.session.seller_id, digest)

    async def _request_seller(self, request: Message, reply_type: type[ReplyT]) -> ReplyT:
        return await send_request(self.session.channel, request, reply_type, self.timeout_seconds)
