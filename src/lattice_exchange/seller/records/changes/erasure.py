"""Destroys exactly the records that the clinic names. `recovery` has the order of the steps."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from lattice_exchange.datasets.table import MISSING_CATEGORY
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.changes.batch_removal import ExportRemoval
from lattice_exchange.seller.records.changes.delisting import DelistingReporter
from lattice_exchange.seller.records.identifiers import (
    describe_rows,
    find_keys,
    format_reference,
    hash_former_spellings,
    hash_rare_spellings,
    hash_visible_ids,
)
from lattice_exchange.seller.records.keys import (
    Keys,
    combine_keys,
    find_first_occurrences,
    find_members,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.matching import FileMatch, refuse_rows
from lattice_exchange.seller.records.record_index import (
    ERASED_RECORD_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    Entries,
    IdRole,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.rival_records import require_no_rivals
from lattice_exchange.seller.records.sketch_selection import hash_rows
from lattice_exchange.seller.records.source_file import SourceFile, read_records
from lattice_exchange.seller.records.unit_counts import count_returned_units
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Export
from lattice_exchange.seller.state.segments import withdraw_exports

_MAX_LISTED_RECORD_COUNT = 100


@dataclass(frozen=True)
class ErasureRequest:
    """The patients, records and whole exports to erase.

    Attributes:
        sources: Files whose rows name records by ID or, without one, by their exact features.
        batch_ids: The `export_id` of each export, which `add` prints as `batch_id`.
        withdraws_evidence: End every segment that covers one of those exports, although other
            records have paid for its sketch and pilots.
        requires_matches: Refuse the whole request if one of its names matches nothing.
    """

    patient_ids: Sequence[str] = ()
    record_ids: Sequence[str] = ()
    sources: Sequence[SourceFile] = ()
    batch_ids: Sequence[int] = ()
    withdraws_evidence: bool = False
    requires_matches: bool = False


class SimilarRecord(msgspec.Struct, frozen=True):
    """A record that an erasure did not name. `reference` names it instead of its ID."""

    reference: str
    origin: str


class ErasureReport(msgspec.Struct, frozen=True):
    """The result of an erasure.

    Attributes:
        unmatched_count: Named patients, record IDs, rows and batches that the node does not know.
        similar_count: Remaining records with the features of a named one, or nearly so, or under
            another spelling of a named ID that matched nothing.
        similar_records: The first of them.
        ended_segments: The sequence numbers of the segments that leave the listing for ever.
        delisted_count: Their records that were not erased.
        relistable_count: Those of them that have budget for another sketch.
    """

    erased_count: int
    unmatched_count: int
    remaining_count: int
    similar_count: int
    similar_records: tuple[SimilarRecord, ...]
    ended_segments: tuple[int, ...]
    delisted_count: int
    relistable_count: int
    warnings: tuple[str, ...]


def erase_records(
    state: SellerState, request: ErasureRequest, *, is_dry_run: bool = False
) -> ErasureReport:
    """Destroy the records of `request`, and keep them from being added later.

    Every segment gets a new version whether or not anything matches, so that the exchange cannot
    tell whether the node held a patient. It needs no connection.

    Raises:
        LatticeError: The request names only unknown batches, a required match is missing, or a file
            is invalid. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index, all_exports = store.map_index(), state.get_all(Export)
        exports = [export for export in all_exports if export.export_id in request.batch_ids]
        known_ids = {export.export_id for export in exports} | state.get_settings().erased_batch_ids
        unknown_ids = set(request.batch_ids) - known_ids
        if unknown_ids and not (
            known_ids.intersection(request.batch_ids)
            or request.patient_ids
            or request.record_ids
            or request.sources
        ):
            raise LatticeError(ErrorCode.NOT_FOUND, f"batch {min(unknown_ids)} does not exist")
        record_count, selection = int(index.is_stored.sum()), _Selection(store, index)
        selection.add_request(request, exports)
        selection.erase_rows()
        similar_rows = selection.find_similar_rows()
        unmatched_count = selection.unmatched_count + len(unknown_ids)
        if unmatched_count and request.requires_matches:
            raise _build_unmatched_error(
                unmatched_count,
                record_count - int(index.is_stored.sum()),
                _list_similar_records(index, all_exports, similar_rows),
                _list_warnings(index, request, set(), 0),
            )
        released = Accountant(state).select_released_exports(exports)
        removed_ids = {x.export_id for x in exports} - {x.export_id for x in released}
        withdrawn_ids = _select_withdrawn_ids(all_exports, request) - removed_ids
        remaining = [export for export in all_exports if export.export_id not in removed_ids]
        withdrawn = [export for export in remaining if export.export_id in withdrawn_ids]
        withdrawn_batch_ids = {x.batch_id for x in withdrawn} - {
            x.batch_id for x in remaining if not (x.is_withdrawn or x.export_id in withdrawn_ids)
        }
        reporter = DelistingReporter(store, index.metadata["label"], withdrawn)
        removal = ExportRemoval(state, [x for x in exports if x.export_id in removed_ids])
        removal.remove_rows(index)
        if not is_dry_run:
            with commit_index(store, index, "update" if all_exports else "append"):
                removal.delete_documents()
                _mark_exports(state, index, released, withdrawn_ids)
                with state.edit_settings() as settings:
                    settings.is_erasure_pending = True
                    settings.erased_batch_ids |= removed_ids
                    # An `erasure_count` would keep an empty node from adding `initial_data_file`.
                    settings.decision_count += not all_exports
    remaining_count, delisting = int(index.is_stored.sum()), reporter.build_report()
    return ErasureReport(
        erased_count=record_count - remaining_count,
        unmatched_count=unmatched_count,
        remaining_count=remaining_count,
        similar_count=len(similar_rows),
        similar_records=_list_similar_records(index, all_exports, similar_rows),
        ended_segments=delisting.ended_segments,
        delisted_count=delisting.delisted_count,
        relistable_count=delisting.relistable_count,
        warnings=(
            *delisting.warnings,
            *_list_warnings(index, request, withdrawn_batch_ids, len(similar_rows)),
        ),
    )


def _list_similar_records(
    index: RecordIndex, exports: list[Export], rows: IntArray
) -> tuple[SimilarRecord, ...]:
    rows = rows[:_MAX_LISTED_RECORD_COUNT]
    references = map(format_reference, index.identities["record"][rows].tolist())
    return tuple(map(SimilarRecord, references, describe_rows(index, exports, rows)))


def _build_unmatched_error(
    unmatched_count: int,
    matched_count: int,
    similar_records: Sequence[SimilarRecord],
    warnings: Sequence[str],
) -> LatticeError:
    """Before 0.5.0, `not_found` meant that each name was erased and blocked, so it is not used."""
    problem = (
        f"nothing was erased: {unmatched_count} of the named patients, records and batches match "
        "nothing that was added. Spell each ID exactly as its file did, or pass --allow-unmatched "
        f"to erase the {matched_count} matching records and to keep the unknown IDs from being "
        "added later"
    )
    similar = [f"{record.reference} is {record.origin}" for record in similar_records]
    if similar:
        similar.insert(0, "--record-id takes the reference of each record that resembles a name")
    return LatticeError(ErrorCode.INVALID_REQUEST, "; ".join([problem, *warnings, *similar]))


class _Selection:
    """Collects the keys that a request names, and adds its unknown IDs and features to `index`."""

    def __init__(self, store: RecordStore, index: RecordIndex) -> None:
        self._store, self._index = store, index
        self._record_keys: Keys = np.empty(0, np.uint64)
        self._has_other_spelling = np.zeros(len(index.metadata), bool)
        self.unmatched_count = 0

    def add_request(self, request: ErasureRequest, exports: list[Export]) -> None:
        """Select the records of `request` and of its existing `exports`, and block its patients."""
        index = self._index
        patient_keys = self._find_named_keys("patient_id", request.patient_ids)
        index.erased_patients = np.union1d(index.erased_patients, patient_keys)
        self._mark_former_spellings(request.patient_ids)
        row_keys = index.identities["record"]
        keys = [
            row_keys[find_members(index.metadata["patient"], patient_keys)],
            self._find_named_keys("record_id", request.record_ids),
            *(self._read_named_keys(source) for source in request.sources),
            *(row_keys[export.row_range] for export in exports),
        ]
        self._record_keys = np.setdiff1d(np.concatenate(keys), np.zeros(1, np.uint64))

    def erase_rows(self) -> None:
        """Block the selected records, and mark their rows."""
        index, keys = self._index, self._record_keys
        keys = keys[~find_members(keys, index.erased_records["record"])]
        erased = np.zeros(len(keys), ERASED_RECORD_DTYPE)
        erased["record"] = keys
        erased["patient"] = look_up(
            keys, index.identities["record"], index.metadata["patient"], erased["patient"]
        )
        index.erased_records = np.concatenate([index.erased_records, erased])
        index.metadata["label"][find_members(index.identities["record"], self._record_keys)] = (
            NO_LABEL
        )

    def find_similar_rows(self) -> IntArray:
        """Return the rows of `ErasureReport.similar_count`."""
        index, is_similar = self._index, self._has_other_spelling.copy()
        named = np.concatenate(
            [
                x[find_members(x["record"], self._record_keys)]
                for x in (index.identities, index.former_identities)
            ]
        )
        is_similar |= find_members(index.identities["fingerprint"], named["fingerprint"])
        for tokens, named_tokens in zip(
            index.identities["tokens"].T, named["tokens"].T, strict=True
        ):
            is_similar |= find_members(tokens, named_tokens[named_tokens != 0])
        return np.flatnonzero(is_similar & index.is_stored)

    def _mark_former_spellings(self, patient_ids: Sequence[str]) -> None:
        """Mark the rows that are stored under a garbled or earlier form of `patient_ids`."""
        hash_key, known = self._store.state.get_settings().fingerprint_key, self._index.patient_ids
        known_hashes, hashes = set(known["normalized"].tolist()), set[int]()
        for text, hash_spellings in itertools.product(
            map(str.strip, patient_ids), (hash_former_spellings, hash_rare_spellings)
        ):
            hashes |= known_hashes.intersection(hash_spellings(text, hash_key).tolist())
        keys = known["key"][find_members(known["normalized"], np.array([*hashes], np.uint64))]
        self._has_other_spelling |= find_members(self._index.metadata["patient"], keys)

    def _find_named_keys(self, role: IdRole, names: Sequence[str]) -> Keys:
        texts = np.array(sorted({name.strip() for name in names}), str)
        ids = hash_visible_ids(texts, self._store.state.get_settings().fingerprint_key, self._index)
        if not ids["key"].all():
            raise LatticeError(ErrorCode.INVALID_REQUEST, f"a {role} must not be empty")
        ids["key"] = find_keys(self._index, role, ids)
        self._record_unmatched_ids(role, ids)
        return ids["key"]

    def _read_named_keys(self, source: SourceFile) -> Keys:
        """Return the keys that a file names: by ID or, if either side has none, by features."""
        store, index = self._store, self._index
        if sheet := source.read_sheet(store.schema):
            texts = sheet.get_ids("record_id")
            refuse_rows(
                texts == MISSING_CATEGORY, "have no record_id. Name patients with --patient"
            )
            return self._find_named_keys("record_id", texts.tolist())
        records = read_records(source, store, index, reads_labels=False)
        match = FileMatch(store, index, records, uses_feature_hashes=True)
        refuse_rows(
            match.find_other_features(),
            "have the ID of a stored record with other features, as after renumbering. Correct "
            "the file, or name the records with --record-id",
        )
        is_named, effects = match.row_indices >= 0, np.zeros(len(index.identities), np.int64)
        effects[match.row_indices[is_named]] = 1
        require_no_rivals(match, is_named, effects)
        ids, known = records.ids["record_id"], index.list_identities()
        is_unknown = match.has_record_id & ~find_members(ids["key"], known["record"])
        unnamed_keys = find_unnamed_keys(match, is_unknown)
        ids["key"] = np.where(unnamed_keys != 0, unnamed_keys, ids["key"])
        refuse_rows(
            (~match.has_record_id | is_unknown) & _find_ambiguous_rows(match, known),
            "name a record only by its features, which belong to several records or to another "
            "patient. Name those records with --record-id or --patient",
        )
        is_unmatched = self._record_unmatched_ids("record_id", ids[match.is_first])
        unmatched = records.identities[match.is_first][is_unmatched]
        index.former_identities = np.concatenate([index.former_identities, unmatched])
        return ids["key"]

    def _record_unmatched_ids(self, role: IdRole, ids: Entries) -> BoolArray:
        """Count and return those of `ids` that never had a record, and store all spellings."""
        index = self._index
        former_keys = (
            index.former_identities["record"]
            if role == "record_id"
            else index.erased_records["patient"]
        )
        is_unmatched = ~find_members(ids["key"], np.append(index.get_row_keys(role), former_keys))
        self.unmatched_count += int(is_unmatched.sum())
        has_text, known = ids["normalized"] != 0, index.get_ids(role)
        is_alike = find_members(known["normalized"], ids["normalized"][is_unmatched & has_text])
        self._has_other_spelling |= find_members(index.get_row_keys(role), known["key"][is_alike])
        index.add_ids(role, ids[has_text])
        return is_unmatched


def find_unnamed_keys(match: FileMatch, is_selected: BoolArray) -> Keys:
    """Return, for each selected row, a record without an ID that has exactly its features, or 0.

    Records with one fingerprint are told apart by their patients and their table rows.
    """
    index, records, keys = match.index, match.records, np.zeros(len(is_selected), np.uint64)
    known = index.list_identities()
    known = known[index.find_unnamed_records(known["record"])]
    known = known[rank_within_groups(known["record"]) == 0]
    is_candidate = find_members(index.identities["record"], known["record"]) & index.is_stored
    rows = np.flatnonzero(is_candidate & (index.metadata["patient"] != NO_PATIENT))
    patients = find_keys(index, "patient_id", records.ids["patient_id"][is_selected])
    own_keys = look_up(
        combine_keys(hash_rows(records.rows, np.flatnonzero(is_selected)), patients),
        combine_keys(hash_rows(match.store.map_rows(), rows), index.metadata["patient"][rows]),
        index.identities["record"][rows],
        keys[is_selected],
    )
    repeated = known["fingerprint"][rank_within_groups(known["fingerprint"]) > 0]
    known = known[~find_members(known["fingerprint"], repeated)]
    fingerprints = records.identities["fingerprint"][is_selected]
    exact_keys = look_up(fingerprints, known["fingerprint"], known["record"], own_keys)
    keys[is_selected] = exact_keys * ((own_keys != 0) | ~find_members(exact_keys, own_keys))
    return keys


def _find_ambiguous_rows(match: FileMatch, known: Entries) -> BoolArray:
    """Return the rows whose stored record has another patient, or shares features and no ID."""
    index, keys = match.index, match.record_keys
    patients = look_up(keys, index.identities["record"], index.metadata["patient"], 0 * keys)
    named_patients = find_keys(index, "patient_id", match.records.ids["patient_id"])
    is_ambiguous: BoolArray = (np.minimum(patients, named_patients) != NO_PATIENT) & (
        patients != named_patients
    )
    is_shared = known["record"] != known["record"][find_first_occurrences(known["fingerprint"])]
    is_ambiguous |= ~match.has_record_id & find_members(
        match.records.identities["fingerprint"], known["fingerprint"][is_shared]
    )
    return is_ambiguous & (index.find_rows(keys) >= 0)


def _select_withdrawn_ids(exports: list[Export], request: ErasureRequest) -> set[int]:
    """Return the exports to withdraw. Unless it is requested, no other export loses evidence."""
    export_ids = {export.export_id for export in exports if not export.is_withdrawn}
    if all(export.is_erased or export.export_id in request.batch_ids for export in exports):
        return export_ids
    return export_ids.intersection(request.batch_ids) if request.withdraws_evidence else set()


def _mark_exports(
    state: SellerState, index: RecordIndex, erased: list[Export], withdrawn_ids: set[int]
) -> None:
    """Mark the `erased` exports, and each batch that has no other."""
    erased = [export for export in erased if not export.is_erased]
    sequence_number = Accountant(state).get_checkpoint().manifest_sequence
    for export in erased:
        export.erasure_sequence_number = sequence_number
        state.put_document(export, export.export_id)
    changed_ids = {export.batch_id for export in erased}
    remaining_ids = {export.batch_id for export in state.get_all(Export) if not export.is_erased}
    erased_batches = list(map(state.get_batch, changed_ids - remaining_ids))
    for batch in erased_batches:
        batch.is_erased, batch.size_test_noise = True, None
        state.put_document(batch, batch.batch_id)
    withdraw_exports(state, withdrawn_ids)
    count_returned_units(state, index.metadata, erased_batches)


def _list_warnings(
    index: RecordIndex, request: ErasureRequest, withdrawn_ids: set[int], similar_count: int
) -> list[str]:
    metadata, warnings = index.metadata[index.is_stored], []
    if similar_count:
        warnings.append(
            f"{similar_count} records stay stored under other IDs, although their features or the "
            "spelling of their IDs resemble what was named. If they are the same, erase them too: "
            "--record-id takes each reference"
        )
    if count := int(np.isin(metadata["budget_batch_id"], list(withdrawn_ids)).sum()):
        warnings.append(
            f"{count} records of later batches were on the budget of an erased batch, which had "
            "their patients: they stay stored, but no further sketch or training uses them"
        )
    count = int((metadata["patient"] == NO_PATIENT).sum())
    if request.patient_ids and count:
        warnings.append(
            f"{count} records have no patient, so --patient cannot find any among them; name them "
            "with --record-id or --records"
        )
    return warnings
