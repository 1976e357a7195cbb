"""Manifests, audited sketches and pilot results, which cost privacy and are never deleted.

Each is stored once, never changes, and is then announced in a numbered log, so one scan past the
last known record tells a node what is new. A reissued commitment has a new ID for the same table:
all evidence is stored under the table's original ID, and the log records the alias.
"""

import asyncio
import random
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Fence, Store
from lattice_exchange.store.batching import Batcher, CoalescedCall
from lattice_exchange.store.blobs import get_blob, put_blob
from lattice_exchange.valuation.pilots.coordinator import PilotResult

PilotKind = Literal["solo", "joint", "outcome", "training_job"]

_LOG_PREFIX = "evidence/log/"
_MAX_RECORD_ENTRY_COUNT = 256
_BACKOFF_SECONDS = (0.02, 1.0)


class SketchEntry(msgspec.Struct, frozen=True, tag="sketch"):
    """A table that passed its enrollment audit, and its credited size."""

    commitment_id: str
    row_count: int
    format_version: int = 1


class PilotEntry(msgspec.Struct, frozen=True, tag="pilot"):
    """A pilot that has ended. One without checkpoints is not evidence, and is not run again."""

    pilot_id: str
    kind: PilotKind
    commitment_ids: tuple[str, ...]
    hidden_units: int
    has_checkpoints: bool
    format_version: int = 1


class ReissueEntry(msgspec.Struct, frozen=True, tag="reissue"):
    """`commitment_id` is a new name of the table that was enrolled as `original_id`."""

    original_id: str
    commitment_id: str
    format_version: int = 1


_Entry = SketchEntry | PilotEntry | ReissueEntry


class EvidenceStore:
    """Reads and writes evidence. The synchronous methods answer as of the latest `refresh_index`.

    Attributes:
        version: The number of log records read. It rises whenever any result changes.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self.version = 0
        self._row_counts: dict[str, int] = {}
        self._pilots: dict[str, PilotEntry] = {}
        self._solo_pilot_ids: defaultdict[str, tuple[str, ...]] = defaultdict(tuple)
        self._joint_pilot_ids: tuple[str, ...] = ()
        self._training_jobs: list[PilotEntry] = []
        self._outcome_audited_ids: set[str] = set()
        self._original_ids: dict[str, str] = {}
        self._latest_ids: dict[str, str] = {}
        self._shared_read = CoalescedCall(self._read_log)
        self._appends: Batcher[_Entry, None] = Batcher(
            self._append_record, max_batch_size=_MAX_RECORD_ENTRY_COUNT
        )

    async def refresh_index(self) -> int:
        """Read the entries committed before this call, and return `version`."""
        return await self._shared_read()

    def get_original_id(self, commitment_id: str) -> str:
        """Return the ID under which the table of `commitment_id` was enrolled."""
        return self._original_ids.get(commitment_id, commitment_id)

    def get_latest_id(self, commitment_id: str) -> str:
        """Return the most recently issued ID of the table of `commitment_id`."""
        original_id = self.get_original_id(commitment_id)
        return self._latest_ids.get(original_id, original_id)

    def get_row_count(self, commitment_id: str) -> int:
        """Return the credited size of a commitment, or 0 if it is not known yet."""
        return self._row_counts.get(self.get_original_id(commitment_id), 0)

    def get_pilot_entry(self, pilot_id: str) -> PilotEntry | None:
        """Return the log entry of `pilot_id`, or None if that pilot has not ended."""
        return self._pilots.get(pilot_id)

    def get_solo_pilot_ids(self, commitment_id: str) -> tuple[str, ...]:
        """Return the usable pilots that trained on this commitment alone, oldest first."""
        return self._solo_pilot_ids.get(self.get_original_id(commitment_id), ())

    def get_joint_pilot_ids(self) -> tuple[str, ...]:
        """Return the usable joint pilots, outcome audits and training jobs, oldest first."""
        return self._joint_pilot_ids

    def list_training_jobs(self, commitment_ids: Iterable[str]) -> list[PilotEntry]:
        """Return the usable training jobs that ran on no other tables than these, oldest first."""
        original_ids = set(map(self.get_original_id, commitment_ids))
        return [job for job in self._training_jobs if original_ids.issuperset(job.commitment_ids)]

    def has_outcome_pilot(self, commitment_id: str) -> bool:
        """Return whether the table of `commitment_id` has completed an outcome audit's pilot."""
        return self.get_original_id(commitment_id) in self._outcome_audited_ids

    async def get_sketch(self, commitment_id: str) -> Sketch:
        """Return the audited sketch of a commitment that is or was listed."""
        return msgspec.msgpack.decode(await self._get_blob("sketch", commitment_id), type=Sketch)

    async def get_manifest(self, commitment_id: str) -> bytes:
        """Return the encoded manifest of a commitment that is or was listed."""
        return await self._get_blob("manifest", commitment_id)

    async def get_pilot_results(self, pilot_ids: Sequence[str]) -> list[PilotResult]:
        """Return the results of ended pilots, each naming the latest IDs of its commitments."""
        keys = list(map(_build_result_key, pilot_ids))
        documents = await self._store.get_many(keys, allow_stale=True) if keys else {}
        if missing_keys := set(keys) - documents.keys():
            documents |= await self._store.get_many(missing_keys)
        results = [documents[key].decode(PilotResult) for key in keys]
        return [
            msgspec.structs.replace(
                result, commitment_ids=tuple(map(self.get_latest_id, result.commitment_ids))
            )
            for result in results
        ]

    async def record_table(self, manifest: bytes, sketch: Sketch) -> None:
        """Store a table's manifest and audited sketch, before its commitment is listed."""
        for kind, data in (("manifest", manifest), ("sketch", msgspec.msgpack.encode(sketch))):
            await put_blob(self._store, _build_blob_key(kind, sketch.commitment_id), data)
        entry = SketchEntry(sketch.commitment_id, sketch.header.credited_row_count)
        await self._appends.submit_request(entry)

    async def record_reissue(self, commitment_id: str, reissued_id: str) -> None:
        """Make the evidence of `commitment_id` apply to `reissued_id`, before that is listed."""
        await self.refresh_index()
        entry = ReissueEntry(self.get_original_id(commitment_id), reissued_id)
        await self._appends.submit_request(entry)

    async def record_pilot(self, kind: PilotKind, result: PilotResult, fence: Fence) -> None:
        """Store `result`, unless its pilot already has one."""
        key = _build_result_key(result.pilot_id)
        if not await self._store.put_if_absent(key, msgspec.msgpack.encode(result), fence=fence):
            result = await self._store.get_object(key, PilotResult) or result
        entry = PilotEntry(
            result.pilot_id,
            kind,
            result.commitment_ids,
            result.architecture.hidden_units,
            has_checkpoints=bool(result.checkpoints),
        )
        await self._appends.submit_request(entry)

    async def _get_blob(self, kind: str, commitment_id: str) -> bytes:
        if self.get_original_id(commitment_id) not in self._row_counts:
            await self.refresh_index()
        key = _build_blob_key(kind, self.get_original_id(commitment_id))
        if (data := await get_blob(self._store, key, allow_stale=True)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"no {kind} is stored for {commitment_id=}")
        return data

    async def _append_record(self, entries: list[_Entry]) -> list[None]:
        """Claim the next record number for the new `entries`, backing off from other nodes."""
        backoff_seconds, max_backoff_seconds = _BACKOFF_SECONDS
        await self.refresh_index()
        while new_entries := [x for x in dict.fromkeys(entries) if not self._is_indexed(x)]:
            key = _build_log_key(self.version + 1)
            if not await self._store.put_if_absent(key, msgspec.msgpack.encode(new_entries)):
                await asyncio.sleep(random.uniform(0, backoff_seconds))
                backoff_seconds = min(2 * backoff_seconds, max_backoff_seconds)
            await self.refresh_index()
        return [None] * len(entries)

    async def _read_log(self) -> int:
        async for document in self._store.iterate_documents(
            _LOG_PREFIX, after=_build_log_key(self.version)
        ):
            for entry in document.decode(list[_Entry]):
                self._index_entry(entry)
            self.version += 1
        return self.version

    def _is_indexed(self, entry: _Entry) -> bool:
        if isinstance(entry, PilotEntry):
            return entry.pilot_id in self._pilots
        index = self._row_counts if isinstance(entry, SketchEntry) else self._original_ids
        return entry.commitment_id in index

    def _index_entry(self, entry: _Entry) -> None:
        if isinstance(entry, SketchEntry):
            self._row_counts[entry.commitment_id] = entry.row_count
            return
        if isinstance(entry, ReissueEntry):
            self._original_ids[entry.commitment_id] = entry.original_id
            self._latest_ids[entry.original_id] = entry.commitment_id
            return
        self._pilots[entry.pilot_id] = entry
        if not entry.has_checkpoints:
            return
        if entry.kind == "solo":
            self._solo_pilot_ids[entry.commitment_ids[0]] += (entry.pilot_id,)
        else:
            self._joint_pilot_ids += (entry.pilot_id,)
        if entry.kind == "outcome":
            self._outcome_audited_ids.update(entry.commitment_ids)
        elif entry.kind == "training_job":
            self._training_jobs.append(entry)


def _build_log_key(number: int) -> str:
    return f"{_LOG_PREFIX}{number:012d}"


def _build_blob_key(kind: str, original_id: str) -> str:
    return f"evidence/{kind}/{original_id}"


def _build_result_key(pilot_id: str) -> str:
    return f"evidence/pilot/{pilot_id}"
