"""Sellers' private mixtures. They are outside the evidence log, so no profile or price has them.

A mixture belongs to the linear pilot of its generation, and is evidence for as long as that is.
"""

import hashlib
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.market.evidence import EvidenceStore, PilotEntry
from lattice_exchange.mixtures.payload import MixturePayload
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.training_messages import MAX_MIXTURE_COUNT
from lattice_exchange.store.base import DamagedStoreError, Fence, Store
from lattice_exchange.store.blobs import get_blob, put_blob

KEY_PREFIX = "evidence/mixture/"


class MixtureRecord(msgspec.Struct, frozen=True):
    """A seller's final answer. `content_hash` is None if that was empty or invalid."""

    content_hash: str | None
    format_version: int = 1


@dataclass(frozen=True)
class MixtureStore:
    """Keeps a `MixtureRecord` for each pilot ID, and a blob for each content hash."""

    store: Store
    evidence: EvidenceStore

    def select_pilots(self, commitment_id: str) -> list[PilotEntry]:
        """Return the first and the newest usable linear pilots, up to `MAX_MIXTURE_COUNT`."""
        pilot_ids = self.evidence.get_solo_pilot_ids(commitment_id)
        entries = map(self.evidence.get_pilot_entry, pilot_ids)
        linear = [entry for entry in entries if entry and not entry.hidden_units]
        del linear[1 : 1 - MAX_MIXTURE_COUNT]
        return linear

    async def get_records(self, pilot_ids: Sequence[str]) -> dict[str, MixtureRecord]:
        """Return the records that exist, in the order of `pilot_ids`."""
        keys = {pilot_id: KEY_PREFIX + pilot_id for pilot_id in pilot_ids}
        documents = await self.store.get_many(list(keys.values())) if keys else {}
        return {
            pilot_id: documents[key].decode(MixtureRecord)
            for pilot_id, key in keys.items()
            if key in documents
        }

    async def list_content_hashes(
        self, commitment_ids: Sequence[str], sold_pilot_ids: Collection[str] | None = None
    ) -> list[list[str]]:
        """Return the hashes of the usable mixtures of each commitment, oldest first.

        Args:
            sold_pilot_ids: If given, the mixtures of all other pilots are omitted.
        """
        pilot_ids = [[x.pilot_id for x in self.select_pilots(key)] for key in commitment_ids]
        if sold_pilot_ids is not None:
            pilot_ids = [[key for key in keys if key in sold_pilot_ids] for keys in pilot_ids]
        records = await self.get_records([key for keys in pilot_ids for key in keys])
        hashes = {key: x.content_hash for key, x in records.items() if x.content_hash}
        return [[hashes[key] for key in keys if key in hashes] for keys in pilot_ids]

    async def get_payload(self, content_hash: str) -> MixturePayload:
        """Return the mixture that a record names."""
        key = KEY_PREFIX + content_hash
        if (content := await get_blob(self.store, key, allow_stale=True)) is None:
            raise DamagedStoreError(f"it lacks the blob {key!r}")
        return decode_record(content, MixturePayload)

    async def record_answer(
        self, pilot_id: str, payload: MixturePayload | None, fence: Fence
    ) -> None:
        """Store the validated `payload`, unless `pilot_id` already has a record."""
        content_hash = None
        if payload is not None:
            content = msgspec.msgpack.encode(payload)
            content_hash = hashlib.sha256(content).hexdigest()
            await put_blob(self.store, KEY_PREFIX + content_hash, content, fence=fence)
        record = msgspec.msgpack.encode(MixtureRecord(content_hash))
        await self.store.put_if_absent(KEY_PREFIX + pilot_id, record, fence=fence)
