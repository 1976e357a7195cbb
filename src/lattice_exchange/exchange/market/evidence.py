"""Segments, commitments and pilot results. Most of them cost privacy, and none is ever deleted.

Each is stored once, never changes, and is then announced in a numbered log, so one scan past the
last known record tells a node what is new. Sketches are keyed by segment. A pilot names the table
ID of the segments that it trained on, and is evidence for each commitment that has all of them
and has neither made a large erasure from them since, nor outdated it by a `TrainingRevision`.
"""

import asyncio
import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import dropwhile, islice
from typing import Literal

import msgspec
from msgspec.structs import replace

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.erasure_proof.counts import bound_remaining_rows
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.release import ListingSketch
from lattice_exchange.audit.segment import SegmentVersion, build_enrolled_version, decode_version
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.protocol.backoff import iterate_backoff_delays
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import (
    SegmentReference,
    StoredCounts,
    TrainingRevision,
    derive_table_id,
)
from lattice_exchange.protocol.schema_versions import (
    FIRST_SCHEMA_VERSION,
    OptionalSchemaVersion,
    encode_schema_version,
)
from lattice_exchange.store.base import DamagedStoreError, Document, Fence, Store
from lattice_exchange.store.batching import Batcher
from lattice_exchange.store.blobs import get_blob, put_blob
from lattice_exchange.store.logs import LogFollower
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.types import MAX_ERASED_SHARE

PilotKind = Literal["solo", "joint", "outcome", "training_job"]

LOG_PREFIX = "evidence/log/"
# A table that has grown still matches a copy of at least this share of its rows.
MIN_COPIED_SHARE = 1 / 3
# A class outdates evidence beyond both. The noise of an erased count stays below the row count.
_MAX_ERASED_CLASS_SHARE, _MAX_ERASED_CLASS_ROW_COUNT = 1 / 3, 250
# A class has outgrown a pilot at this factor, plus this many deviations of its stored counts.
_MIN_STORED_GROWTH, _GROWTH_DEVIATION_COUNT = 1.5, 4
_MAX_RECORD_ENTRY_COUNT = 256
_BACKOFF_SECONDS = (0.02, 1.0)


class SketchEntry(msgspec.Struct, frozen=True, tag="sketch"):
    """A segment that passed its enrollment audit: its segment ID and its credited size.

    Attributes:
        sequence: Its enrollment rank: the time in microseconds, but above every earlier rank. That
            still orders it after a restore. Release 0.2.0 stored none, and used the log's order.
    """

    commitment_id: str
    row_count: int
    format_version: int = 1
    sequence: int | None = None
    schema_version: OptionalSchemaVersion = msgspec.UNSET


class PilotEntry(msgspec.Struct, frozen=True, tag="pilot"):
    """A pilot that has ended. One without checkpoints is not evidence, and is not run again.

    Attributes:
        listed_commitment_id: The commitment for which a solo pilot was planned. None stands for the
            enrolled versions of its segments.
        result_hash: Tells results apart in caches, since a restored store can repeat a `pilot_id`.
        job_commitment_ids: Those for which a training job was planned. Release 0.2.0 stored none.
        is_restored: It ran before a restore of the store, and came from its seller's copy.
        is_interrupted: See `PilotResult`.
        completed_round_count: See `PilotResult`.
    """

    pilot_id: str
    kind: PilotKind
    commitment_ids: tuple[str, ...]
    hidden_units: int
    has_checkpoints: bool
    format_version: int = 1
    listed_commitment_id: str | None = None
    result_hash: str = ""
    job_commitment_ids: tuple[str, ...] = ()
    is_restored: bool = False
    is_interrupted: bool = False
    completed_round_count: int | None = None


class GenerationCountEntry(msgspec.Struct, frozen=True, tag="generation_count"):
    """What `count_generations` returned before a restore of the store lost later pilots."""

    solo_pilot_id: str
    generation_count: int
    format_version: int = 1


class SegmentClasses(msgspec.Struct, frozen=True):
    """The `ManifestHeader` fields that a segment's erased counts refer to."""

    segment_id: str
    class_ids: tuple[int, ...]
    tested_counts: tuple[int, ...]


class CommitmentEntry(msgspec.Struct, frozen=True, tag="commitment"):
    """The segment versions that a commitment ID names, oldest first.

    Attributes:
        row_count: The credited size.
        copied_segment_ids: The segments that repeat earlier ones. They have no size or weight.
        erased_counts: The ID and `SegmentVersion.erased_counts` of each segment that has any.
        segment_classes: Those of each credited segment, if there are `erased_counts`. Release 0.2.0
            stored none.
        stored_counts: The seller's own, if its records have patients. No price may read them.
        revision: The seller's latest, if it has published one.
        ended_segment_ids: The first segment of each piloted table that the seller listed earlier.
        min_row_count: The sum of `bound_remaining_rows`, if that is below `row_count`.
    """

    commitment_id: str
    segments: tuple[SegmentReference, ...]
    row_count: int
    copied_segment_ids: tuple[str, ...] = ()
    erased_counts: tuple[tuple[str, tuple[int, ...]], ...] = ()
    format_version: int = 2
    segment_classes: tuple[SegmentClasses, ...] = ()
    stored_counts: StoredCounts | None = None
    revision: TrainingRevision | msgspec.UnsetType = msgspec.UNSET
    ended_segment_ids: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    min_row_count: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def audited_row_count(self) -> int:
        """The lower bound on the listed records that is shown. Prices read `row_count`."""
        return self.row_count if self.min_row_count is msgspec.UNSET else self.min_row_count

    @property
    def segment_ids(self) -> list[str]:
        """The ID of each of `segments`."""
        return [reference.segment_id for reference in self.segments]

    @property
    def credited_segment_ids(self) -> list[str]:
        """`segment_ids` without `copied_segment_ids`."""
        return [key for key in self.segment_ids if key not in self.copied_segment_ids]


class ReissueEntry(msgspec.Struct, frozen=True, tag="reissue"):
    """Format 1 of `CommitmentEntry`: the enrolled version of the one segment `original_id`."""

    original_id: str
    commitment_id: str
    format_version: int = 1


class OutcomeAuditEntry(msgspec.Struct, frozen=True, tag="outcome_audit"):
    """Whether a seller owes the repetition of a solo pilot. The pilot's latest entry applies.

    Attributes:
        table_id: That of the audited commitment.
        declined_rho: The pilot budget that the seller reported when it declined, if it did.
        stalled_pilot_id: The outcome pilot that the seller left unanswered, if it did.
        successor_id: A later solo pilot of the same kind whose audit has been scored since.
    """

    seller_id: str
    solo_pilot_id: str
    table_id: str
    is_due: bool
    declined_rho: float | None = None
    format_version: int = 1
    stalled_pilot_id: str | None = None
    successor_id: str | None = None


_Entry = (
    SketchEntry
    | PilotEntry
    | CommitmentEntry
    | ReissueEntry
    | OutcomeAuditEntry
    | GenerationCountEntry
)


class EvidenceStore:
    """Reads and writes evidence. The synchronous methods answer as of the latest `refresh_index`.

    A table ID may be given as a `commitment_id`. It names the enrolled versions of its segments.

    Attributes:
        version: The number of log records read. It rises whenever any result changes.
        piloted_segment_ids: The first segment of each usable solo pilot, in the order of the log.
        stalled_seller_ids: The sellers that have ever left an outcome pilot unanswered.
        later_schema_versions: Those of all segments, without the first.
        latest_commitment_ids: The last one that began with each segment, by segment ID.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self.version = 0
        self.piloted_segment_ids: list[str] = []
        self._commitments: dict[str, CommitmentEntry] = {}
        self._segment_sequences: dict[str, int] = {}
        self._next_sequence = 0
        # By segment ID. The first schema's segments have no entry.
        self._schema_versions: dict[str, int] = {}
        self.later_schema_versions: set[int] = set()
        self.latest_commitment_ids: dict[str, str] = {}
        self._missing_log_key: str | None = None
        self._pilots: dict[str, PilotEntry] = {}
        # By kind and first segment ID: (pilot ID, table ID).
        self._table_pilots: defaultdict[tuple[str, str], list[tuple[str, str]]] = defaultdict(list)
        self._training_jobs: list[PilotEntry] = []
        # By solo pilot ID: its restored generation count, and the length of `_pilots` then.
        self._restored_counts: dict[str, tuple[int, int]] = {}
        # By seller ID and solo pilot ID.
        self._due_audits: dict[str, dict[str, OutcomeAuditEntry]] = {}
        self.stalled_seller_ids: set[str] = set()
        self._log = LogFollower(store, LOG_PREFIX, self._index_records)
        self._appends: Batcher[_Entry, None] = Batcher(
            self._append_record, max_batch_size=_MAX_RECORD_ENTRY_COUNT
        )

    async def refresh_index(self) -> int:
        """Read the entries committed before this call, and return `version`."""
        await self._log.apply_all()
        return self.version

    def find_commitment(self, commitment_id: str) -> CommitmentEntry | None:
        """Return the segments of a commitment, or None if it is not known yet."""
        return self._commitments.get(commitment_id)

    def get_segment_ids(self, commitment_id: str) -> list[str]:
        """Return the segments of a commitment, oldest first. An unknown ID is its own segment."""
        commitment = self.find_commitment(commitment_id)
        return commitment.segment_ids if commitment else [commitment_id]

    def get_schema_version(self, commitment_id: str) -> int:
        """Return the schema of a commitment's segments, or the first if it is not known yet."""
        commitment = self.find_commitment(commitment_id) if self._schema_versions else None
        segment_id = commitment.segments[0].segment_id if commitment else commitment_id
        return self._schema_versions.get(segment_id, FIRST_SCHEMA_VERSION)

    def get_table_id(self, commitment_id: str) -> str:
        """Return the ID that pilots name. Erasures and reissues do not change it."""
        return derive_table_id(self.get_segment_ids(commitment_id))

    def is_evidence_for(self, table_id: str, commitment_id: str) -> bool:
        """Return whether the commitment has every segment of `table_id`."""
        return set(self.get_segment_ids(table_id)).issubset(self.get_segment_ids(commitment_id))

    def get_row_count(self, commitment_id: str) -> int:
        """Return the credited size of a commitment, or 0 if it is not known yet."""
        commitment = self.find_commitment(commitment_id)
        return commitment.row_count if commitment else 0

    def compute_enrollment_sequence(self, commitment_id: str) -> int:
        """Return the enrollment rank of the segment that completes a commitment's oldest third.

        Of two tables with the same records, the lower one is the original. Neither a later append
        nor a small, older segment changes it.
        """
        erased_counts, row_count = self._estimate_erased_rows(commitment_id), 0.0
        for segment_id in self._commitments[commitment_id].credited_segment_ids:
            row_count += self.get_row_count(segment_id) - erased_counts.get(segment_id, 0)
            if row_count >= MIN_COPIED_SHARE * self.get_row_count(commitment_id):
                break
        return self._segment_sequences[segment_id]

    def has_large_erasure(self, earlier_id: str, commitment_id: str) -> bool:
        """Return whether `commitment_id` has erased much of `earlier_id`, or of one of its classes.

        A class that is wholly erased does not count, because a profile ignores it.
        """
        earlier, later = map(self._estimate_erased_rows, (earlier_id, commitment_id))
        segment_ids = self.get_segment_ids(earlier_id)
        erased_count = sum(later.get(key, 0) - earlier.get(key, 0) for key in segment_ids)
        if erased_count > MAX_ERASED_SHARE * max(self.get_row_count(earlier_id), 1):
            return True
        commitment = self.find_commitment(commitment_id)
        classes = commitment.segment_classes if commitment else ()
        classes = tuple(item for item in classes if item.segment_id in segment_ids)
        counts, remaining_counts = (
            self._count_class_rows(key, classes) for key in (earlier_id, commitment_id)
        )
        return any(
            erased_count > max(_MAX_ERASED_CLASS_SHARE * counts[label], _MAX_ERASED_CLASS_ROW_COUNT)
            for label, erased_count in (counts - remaining_counts).items()
            if erased_count < counts[label]
        )

    def is_pilot_outdated(self, pilot_id: str, commitment_id: str) -> bool:
        """Return whether `commitment_id` has withdrawn or changed many rows of an ended pilot."""
        if (entry := self._pilots.get(pilot_id)) is None or not entry.commitment_ids:
            return False
        earlier_id = entry.listed_commitment_id or entry.commitment_ids[0]
        return self._has_lost_rows(pilot_id, earlier_id, commitment_id)

    def find_revision(self, commitment_id: str) -> TrainingRevision | None:
        """Return the revision of a commitment, if it is known and has one."""
        commitment = self.find_commitment(commitment_id)
        return (commitment.revision or None) if commitment else None

    def is_revised(self, pilot_id: str, planned_id: str, commitment_id: str) -> bool:
        """Return whether the revision of `commitment_id` outdates a pilot for `planned_id`."""
        revision, planned = self.find_revision(commitment_id), self.find_revision(planned_id)
        if revision is None or pilot_id in revision.retained_pilot_ids:
            return False
        return planned is None or planned.revision_id != revision.revision_id

    def list_piloted_segment_ids(self, commitment_id: str) -> list[str]:
        """Return the first segment of each table of this seller that has had a solo pilot."""
        commitment = self.find_commitment(commitment_id)
        keys = (
            [*(commitment.ended_segment_ids or ()), *commitment.segment_ids] if commitment else []
        )
        return [key for key in keys if self._table_pilots.get(("solo", key))]

    def count_earlier_generations(self, commitment_id: str) -> int:
        """Count the generations of pilots that its seller has run for other commitments."""
        planned_ids = {
            self._pilots[pilot_id].listed_commitment_id or table_id
            for segment_id in self.list_piloted_segment_ids(commitment_id)
            for pilot_id, table_id in self._table_pilots["solo", segment_id]
        }
        return len(planned_ids - {commitment_id})

    def is_pilot_outgrown(self, pilot_id: str, commitment_id: str) -> bool:
        """Return whether the seller stores many more records than an ended solo pilot read."""
        entry, commitment = self._pilots[pilot_id], self.find_commitment(commitment_id)
        trained = self.find_commitment(entry.listed_commitment_id or entry.commitment_ids[0])
        if entry.kind != "solo" or not (trained and commitment and commitment.stored_counts):
            return False
        old, new = trained.stored_counts, commitment.stored_counts
        if old is None:
            old = StoredCounts((trained.row_count,), (0,))
            new = StoredCounts((sum(new.counts),), (round(math.hypot(*new.deviations)),))
        return any(
            count - _MIN_STORED_GROWTH * old_count > _GROWTH_DEVIATION_COUNT * math.hypot(*noise)
            for count, old_count, *noise in zip(
                new.counts, old.counts, new.deviations, old.deviations, strict=False
            )
        )

    def is_job_outdated(self, job: PilotEntry, commitment_ids: Sequence[str]) -> bool:
        """Return whether one of `commitment_ids` has withdrawn or changed many of a job's rows."""
        planned_ids = {self.get_table_id(key): key for key in job.job_commitment_ids}
        return any(
            self._has_lost_rows(job.pilot_id, planned_ids.get(table_id, table_id), commitment_id)
            for table_id in job.commitment_ids
            for commitment_id in commitment_ids
            if self.is_evidence_for(table_id, commitment_id)
        )

    def get_pilot_entry(self, pilot_id: str) -> PilotEntry | None:
        """Return the log entry of `pilot_id`, or None if that pilot has not ended."""
        return self._pilots.get(pilot_id)

    def get_solo_pilot_ids(self, commitment_id: str) -> tuple[str, ...]:
        """Return the usable solo pilots of this commitment's segments, oldest first."""
        entries = [self._pilots[key] for key in self._list_pilot_ids("solo", commitment_id)]
        latest = {(entry.commitment_ids, entry.hidden_units): entry for entry in entries}
        return tuple(
            entry.pilot_id
            for entry in entries
            if latest[entry.commitment_ids, entry.hidden_units] is entry
            or not self.is_pilot_outgrown(entry.pilot_id, commitment_id)
        )

    def count_generations(self, solo_pilot_id: str) -> int:
        """Count a solo pilot's generation and the later ones on its segments, even if withdrawn."""
        solo, *later = dropwhile(lambda x: x.pilot_id != solo_pilot_id, self._pilots.values())
        count, index = self._restored_counts.get(solo_pilot_id, (0, len(self._pilots)))
        uncounted = (x for x in islice(self._pilots.values(), index, None) if not x.is_restored)
        return max(
            1 + self._count_other_generations(solo, later),
            count + self._count_other_generations(solo, uncounted),
        )

    def list_training_jobs(self, commitment_ids: Sequence[str]) -> list[PilotEntry]:
        """Return the usable training jobs that ran only on these commitments, oldest first."""
        segment_ids = self._collect_segment_ids(commitment_ids)
        return [
            job
            for job in self._training_jobs
            if job.has_checkpoints
            and self._collect_segment_ids(job.commitment_ids) <= segment_ids
            and not self.is_job_outdated(job, commitment_ids)
        ]

    def list_job_attempts(self, commitment_ids: Sequence[str]) -> list[PilotEntry]:
        """Return the training jobs that were planned for this mix, whoever answered their rounds.

        They include those without checkpoints, but none that an erasure has outdated.
        """
        segment_ids = self._collect_segment_ids(commitment_ids)
        attempts = []
        for job in self._training_jobs:
            table_ids = tuple(map(self.get_table_id, job.job_commitment_ids)) or job.commitment_ids
            planned_job = msgspec.structs.replace(job, commitment_ids=table_ids)
            if (
                len(table_ids) == len(commitment_ids)
                and self._collect_segment_ids(table_ids) <= segment_ids
                and not self.is_job_outdated(planned_job, commitment_ids)
            ):
                attempts.append(job)
        return attempts

    def has_outcome_pilot(self, commitment_id: str) -> bool:
        """Return whether segments of `commitment_id` have completed an outcome audit's pilot."""
        return bool(self.list_outcome_pilot_ids(commitment_id))

    def list_outcome_pilot_ids(self, commitment_id: str) -> tuple[str, ...]:
        """Return the outcome pilots that segments of `commitment_id` have completed."""
        return self._list_pilot_ids("outcome", commitment_id)

    def list_due_audits(self, seller_id: str) -> list[OutcomeAuditEntry]:
        """Return the outcome audits of `seller_id` that have begun and have not been scored."""
        return list(self._due_audits.get(seller_id, {}).values())

    def list_stalled_pilot_ids(self, seller_id: str) -> list[str]:
        """Return the outcome pilots that `seller_id` left unanswered, and that have not ended."""
        pilot_ids = (audit.stalled_pilot_id for audit in self.list_due_audits(seller_id))
        return [key for key in pilot_ids if key is not None and key not in self._pilots]

    async def get_commitment(self, commitment_id: str) -> CommitmentEntry:
        """Return the segments of a commitment that is or was listed."""
        if commitment_id not in self._commitments:
            await self.refresh_index()
        if (commitment := self.find_commitment(commitment_id)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"no evidence is stored for {commitment_id=}")
        return commitment

    async def select_segments(
        self, commitment_id: str, segment_ids: Sequence[str] | None
    ) -> CommitmentEntry:
        """Return a commitment without its credited segments outside `segment_ids`, if given."""
        commitment = await self.get_commitment(commitment_id)
        if segment_ids is None or set(commitment.credited_segment_ids).issubset(segment_ids):
            return commitment
        versions = await self.get_versions(commitment_id)
        return CommitmentEntry(
            commitment_id,
            tuple(x for x in commitment.segments if x.segment_id in segment_ids),
            sum(x.credited_row_count for x in versions if x.segment_id in segment_ids),
            erased_counts=tuple(x for x in commitment.erased_counts if x[0] in segment_ids),
        )

    async def get_sketch(
        self, commitment_id: str, segment_ids: Sequence[str] | None = None
    ) -> ListingSketch:
        """Return the audited sketches of a commitment that is or was listed, or of a part of it."""
        commitment = await self.select_segments(commitment_id, segment_ids)
        sketches = [await self.get_segment_sketch(key) for key in commitment.credited_segment_ids]
        # A segment whose `SketchEntry` is not in the log yet ranks after all others.
        sequences = self._segment_sequences
        return ListingSketch(
            tuple(sketches),
            commitment.row_count,
            dict(commitment.erased_counts),
            tuple(sequences.get(x, self._next_sequence) for x in commitment.credited_segment_ids),
            commitment.stored_counts,
        )

    async def get_segment_sketch(self, segment_id: str) -> Sketch:
        """Return the audited sketch of an enrolled segment."""
        if (encoded := await self._find_blob("sketch", segment_id)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"no sketch is stored for {segment_id=}")
        return msgspec.msgpack.decode(encoded, type=Sketch)

    async def find_manifest(self, segment_id: str) -> bytes | None:
        """Return the encoded manifest of an enrolled segment, or None."""
        return await self._find_blob("manifest", segment_id)

    async def find_version(self, reference: SegmentReference) -> SegmentVersion | None:
        """Return a segment version, or None if it has never been verified."""
        if reference.version_id != reference.segment_id:
            encoded = await self._find_blob("version", reference.segment_id, reference.version_id)
            return None if encoded is None else decode_version(encoded)
        if (manifest := await self._find_blob("manifest", reference.segment_id)) is None:
            return None
        return build_enrolled_version(decode_manifest(manifest), reference.segment_id)

    async def get_versions(self, commitment_id: str) -> list[SegmentVersion]:
        """Return the segment versions of a commitment that is or was listed."""
        segments = (await self.get_commitment(commitment_id)).segments
        versions = list(filter(None, await asyncio.gather(*map(self.find_version, segments))))
        if len(versions) < len(segments):
            raise LatticeError(ErrorCode.NOT_FOUND, f"a version of {commitment_id=} is not stored")
        return versions

    async def load_audited_row_counts(self, commitment_ids: Iterable[str]) -> None:
        """Compute the `min_row_count` that releases before 0.5.0 did not store, once for each."""
        for entry in filter(None, map(self.find_commitment, commitment_ids)):
            segments = [x for x in entry.segments if x.segment_id not in entry.copied_segment_ids]
            has_update = any(x.version_id != x.segment_id for x in segments)
            if has_update and entry.min_row_count is msgspec.UNSET:
                versions = filter(None, await asyncio.gather(*map(self.find_version, segments)))
                self._commitments[entry.commitment_id] = replace(
                    entry, min_row_count=sum(map(bound_remaining_rows, versions))
                )

    async def get_pilot_results(self, pilot_ids: Sequence[str]) -> list[PilotResult]:
        """Return the results of ended pilots."""
        keys = list(map(_build_result_key, pilot_ids))
        documents = await self._store.get_many(keys, allow_stale=True) if keys else {}
        if missing_keys := set(keys) - documents.keys():
            documents |= await self._store.get_many(missing_keys)
        return [documents[key].decode(PilotResult) for key in keys]

    async def record_segment(
        self,
        manifest: bytes,
        sketch: Sketch,
        sequence: int | None = None,
        schema_version: int = FIRST_SCHEMA_VERSION,
    ) -> None:
        """Store a segment's manifest and audited sketch, with its earlier rank if it had one."""
        for kind, data in (("manifest", manifest), ("sketch", msgspec.msgpack.encode(sketch))):
            await put_blob(self._store, _build_blob_key(kind, sketch.commitment_id), data)
        if sequence is None:
            await self.refresh_index()
            sequence = max(int(self._store.read_time() * 1e6), self._next_sequence)
        row_count = sketch.header.credited_row_count
        await self._appends.submit_request(
            SketchEntry(
                sketch.commitment_id,
                row_count,
                sequence=sequence,
                schema_version=encode_schema_version(schema_version),
            )
        )

    async def record_version(self, version: SegmentVersion) -> None:
        """Store a version whose erasure proof has been verified."""
        key = _build_blob_key("version", version.segment_id, version.version_id)
        await put_blob(self._store, key, encode_message(version))

    async def record_commitment(self, commitment: CommitmentEntry) -> None:
        """Store the segments of a commitment, before it is listed."""
        await self._appends.submit_request(commitment)

    async def record_pilot(
        self,
        kind: PilotKind,
        result: PilotResult,
        fence: Fence | None,
        listed_commitment_id: str | None = None,
        job_commitment_ids: tuple[str, ...] = (),
        is_restored: bool = False,
    ) -> None:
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
            listed_commitment_id=listed_commitment_id,
            result_hash=hashlib.sha256(msgspec.msgpack.encode(result)).hexdigest()[:32],
            job_commitment_ids=job_commitment_ids,
            is_restored=is_restored,
            is_interrupted=result.is_interrupted,
            completed_round_count=result.completed_round_count,
        )
        await self._appends.submit_request(entry)

    async def record_generation_count(self, entry: GenerationCountEntry) -> None:
        """Store `entry` of an ended pilot, unless `count_generations` is already as high."""
        await self._appends.submit_request(entry)

    async def record_outcome_audit(self, entry: OutcomeAuditEntry) -> None:
        """Store `entry`, unless it changes nothing."""
        await self._appends.submit_request(entry)

    def _has_lost_rows(self, pilot_id: str, planned_id: str, commitment_id: str) -> bool:
        is_revised = self.is_revised(pilot_id, planned_id, commitment_id)
        return is_revised or self.has_large_erasure(planned_id, commitment_id)

    def _estimate_erased_rows(self, commitment_id: str) -> dict[str, float]:
        """Divide the erased credited rows among the segments, by their erased counts."""
        commitment = self.find_commitment(commitment_id)
        if commitment is None or not commitment.erased_counts:
            return {}
        counts = {key: sum(class_counts) for key, class_counts in commitment.erased_counts}
        enrolled_count = sum(map(self.get_row_count, commitment.credited_segment_ids))
        factor = (enrolled_count - commitment.row_count) / sum(counts.values())
        return {key: factor * count for key, count in counts.items()}

    def _count_class_rows(
        self, commitment_id: str, segments: Iterable[SegmentClasses]
    ) -> Counter[int]:
        """Return the tested rows that a commitment retains of `segments`, by class ID."""
        commitment, counts = self.find_commitment(commitment_id), Counter[int]()
        erased_counts = dict(commitment.erased_counts if commitment else ())
        for item in segments:
            erased = erased_counts.get(item.segment_id) or [0] * len(item.class_ids)
            for index, label in enumerate(item.class_ids):
                counts[label] += max(item.tested_counts[index] - erased[index], 0)
        return counts

    def _count_other_generations(self, solo: PilotEntry, entries: Iterable[PilotEntry]) -> int:
        segment_ids = self._collect_segment_ids(solo.commitment_ids)
        other_ids = {entry.listed_commitment_id for entry in entries} - {solo.listed_commitment_id}
        return sum(
            not segment_ids.isdisjoint(self.get_segment_ids(key)) for key in filter(None, other_ids)
        )

    def _collect_segment_ids(self, commitment_ids: Iterable[str]) -> set[str]:
        return {key for item in commitment_ids for key in self.get_segment_ids(item)}

    def _list_pilot_ids(self, kind: PilotKind, commitment_id: str) -> tuple[str, ...]:
        """Copied rows lower a pilot's noise, so a pilot that trained on any does not count."""
        commitment = self.find_commitment(commitment_id)
        copied_ids = set(commitment.copied_segment_ids if commitment else ())
        return tuple(
            pilot_id
            for segment_id in self.get_segment_ids(commitment_id)
            for pilot_id, table_id in self._table_pilots.get((kind, segment_id), ())
            if self.is_evidence_for(table_id, commitment_id)
            and copied_ids.isdisjoint(self.get_segment_ids(table_id))
            and not self.is_pilot_outdated(pilot_id, commitment_id)
        )

    async def _find_blob(self, *key_parts: str) -> bytes | None:
        return await get_blob(self._store, _build_blob_key(*key_parts), allow_stale=True)

    async def _append_record(self, entries: list[_Entry]) -> list[None]:
        """Claim the next record number for the new `entries`, backing off from other nodes."""
        delays = iterate_backoff_delays(*_BACKOFF_SECONDS)
        await self.refresh_index()
        unstored = dict.fromkeys(entries)
        while new_entries := [x for x in unstored if not self._is_indexed(x)]:
            if self._missing_log_key is not None:  # The next record number is already in use.
                raise DamagedStoreError(f"it lacks {self._missing_log_key!r}")
            key = _build_log_key(self.version + 1)
            if await self._store.put_if_absent(key, msgspec.msgpack.encode(new_entries)):
                unstored.clear()  # Of two entries about one audit, only the later is indexed.
            else:
                await asyncio.sleep(next(delays))
            await self.refresh_index()
        return [None] * len(entries)

    def _index_records(self, documents: list[Document]) -> None:
        for key, entries in [(item.key, item.decode(list[_Entry])) for item in documents]:
            if key != (expected_key := _build_log_key(self.version + 1)):
                self._missing_log_key = self._missing_log_key or expected_key
            for entry in entries:
                self._index_entry(entry)
            self.version += 1

    def _is_indexed(self, entry: _Entry) -> bool:
        if isinstance(entry, PilotEntry):
            return entry.pilot_id in self._pilots
        if isinstance(entry, GenerationCountEntry):
            return entry.generation_count <= self.count_generations(entry.solo_pilot_id)
        if isinstance(entry, OutcomeAuditEntry):
            due_entry = self._due_audits.get(entry.seller_id, {}).get(entry.solo_pilot_id)
            return due_entry == (entry if entry.is_due else None)
        return entry.commitment_id in self._commitments

    def _index_entry(self, entry: _Entry) -> None:
        match entry:
            case SketchEntry(commitment_id=segment_id):
                sequence = self._next_sequence if entry.sequence is None else entry.sequence
                sequence = self._segment_sequences.setdefault(segment_id, sequence)
                self._next_sequence = max(self._next_sequence, sequence + 1)
                if entry.schema_version is not msgspec.UNSET:
                    self._schema_versions[segment_id] = entry.schema_version
                    self.later_schema_versions.add(entry.schema_version)
                segments = (SegmentReference(segment_id, segment_id),)
                self._commitments[segment_id] = CommitmentEntry(
                    segment_id, segments, entry.row_count
                )
                if entry.sequence is None:  # Release 0.1.0 listed a segment under its own ID.
                    self.latest_commitment_ids.setdefault(segment_id, segment_id)
            case ReissueEntry():
                enrolled = self._commitments[entry.original_id]
                self._index_commitment(replace(enrolled, commitment_id=entry.commitment_id))
            case CommitmentEntry():
                self._index_commitment(entry)
            case PilotEntry():
                self._index_pilot(entry)
            case GenerationCountEntry(generation_count=count):
                self._restored_counts[entry.solo_pilot_id] = (count, len(self._pilots))
            case OutcomeAuditEntry(is_due=True):
                self._due_audits.setdefault(entry.seller_id, {})[entry.solo_pilot_id] = entry
                if entry.stalled_pilot_id:
                    self.stalled_seller_ids.add(entry.seller_id)
            case OutcomeAuditEntry():
                self._due_audits.get(entry.seller_id, {}).pop(entry.solo_pilot_id, None)

    def _index_commitment(self, entry: CommitmentEntry) -> None:
        self._commitments[entry.commitment_id] = entry
        self.latest_commitment_ids[entry.segments[0].segment_id] = entry.commitment_id
        table_id = derive_table_id(entry.segment_ids)
        self._commitments[table_id] = CommitmentEntry(
            table_id,
            tuple(SegmentReference(key, key) for key in entry.segment_ids),
            sum(map(self.get_row_count, entry.credited_segment_ids)),
            entry.copied_segment_ids,
        )

    def _index_pilot(self, entry: PilotEntry) -> None:
        self._pilots[entry.pilot_id] = entry
        if entry.kind == "training_job":
            self._training_jobs.append(entry)
        if not entry.has_checkpoints:
            return
        for table_id in entry.commitment_ids:
            first_segment_id = self.get_segment_ids(table_id)[0]
            self._table_pilots[entry.kind, first_segment_id].append((entry.pilot_id, table_id))
            if entry.kind == "solo":
                self.piloted_segment_ids.append(first_segment_id)


def _build_log_key(number: int) -> str:
    return f"{LOG_PREFIX}{number:012d}"


def _build_blob_key(*parts: str) -> str:
    return "/".join(("evidence", *parts))


def _build_result_key(pilot_id: str) -> str:
    return f"evidence/pilot/{pilot_id}"
