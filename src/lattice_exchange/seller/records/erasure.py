"""Removes records from a node. `recovery` has the order of the steps."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records import spellings, undo
from lattice_exchange.seller.records.delisting import DelistingReporter
from lattice_exchange.seller.records.matching import find_new_identities, match_records
from lattice_exchange.seller.records.patient_links import (
    describe_merged_budgets,
    merge_budgets,
    reassign_budgets,
)
from lattice_exchange.seller.records.record_index import (
    ERASED_ROW,
    IDENTITY_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    Entries,
    IdRole,
    Keys,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.source_file import SourceFile, read_records
from lattice_exchange.seller.records.tombstones import (
    Tombstones,
    build_tombstones,
    restore_tombstones,
    write_tombstones,
)
from lattice_exchange.seller.records.unit_counts import count_returned_units, recount_units
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, UndoneBatch
from lattice_exchange.seller.state.segments import withdraw_batches
from lattice_exchange.seller.state.undone_batches import (
    list_ambiguous_undos,
    require_no_ambiguous_undo,
)


@dataclass(frozen=True)
class ErasureRequest:
    """The patients, records and whole batches to erase.

    Attributes:
        withdraws_evidence: End every segment that covers one of `batch_ids`, although other
            batches have paid for its sketch and pilots.
        normalizes_ids: An ID also names those that differ in case, spacing or number format.
        was_committed: Whether the records of `batch_ids` were committed before a restore. In a
            request that names nothing, it applies to the oldest ambiguous `UndoneBatch`.
    """

    patient_ids: Sequence[str] = ()
    record_ids: Sequence[str] = ()
    sources: Sequence[SourceFile] = ()
    batch_ids: Sequence[int] = ()
    withdraws_evidence: bool = False
    normalizes_ids: bool = False
    was_committed: bool | None = None

    @property
    def is_empty(self) -> bool:
        """Whether the request names no patient, record or batch."""
        return not (self.patient_ids or self.record_ids or self.sources or self.batch_ids)


class ErasureReport(msgspec.Struct, frozen=True):
    """The result of an erasure.

    Attributes:
        unmatched_count: Named patients, record IDs, rows and batches that the node does not know.
        ended_segments: The sequence numbers of the segments that leave the listing for ever.
        delisted_count: Their records that were not erased.
        relistable_count: Those of them that have budget for another sketch.
    """

    erased_count: int
    unmatched_count: int
    remaining_count: int
    ended_segments: tuple[int, ...] = ()
    delisted_count: int = 0
    relistable_count: int = 0
    warnings: tuple[str, ...] = ()


def erase_records(
    state: SellerState, request: ErasureRequest, *, is_dry_run: bool = False
) -> ErasureReport:
    """Destroy the records of `request`, and keep them from being added later.

    Every segment gets a new version whether or not anything matches, so that the exchange cannot
    tell whether the node held a patient. It needs no connection.

    Raises:
        LatticeError: The request names only unknown batches, or a file is invalid, or a patient ID
            may stand for several patients, or `was_committed` is missing or wrong. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        batches, index = state.get_all(Batch), store.map_index()
        decided = _select_decided_undos(state, request)
        named_ids = set(request.batch_ids) - {batch.batch_id for batch in decided}
        unknown_ids = named_ids - {batch.batch_id for batch in batches}
        request = replace(request, batch_ids=sorted(named_ids - unknown_ids))
        if unknown_ids and request.is_empty and not decided:
            raise LatticeError(ErrorCode.NOT_FOUND, f"batch {min(unknown_ids)} does not exist")
        record_count = _count_records(index)
        patients, unmatched_count = _erase_named_records(store, index, request)
        charged_ids = _list_committed_ids(state, request)
        for undone in decided if request.was_committed else ():
            _erase_identities(index, restore_tombstones(store, index, undone, charged_ids))
        forgotten = []
        for batch in batches:
            is_named = batch.batch_id in request.batch_ids
            if is_named and batch.batch_id in charged_ids:
                _erase_identities(index, undo.select_batch_identities(index, batch))
            elif batch.batch_id not in charged_ids and (is_named or batch.is_erased):
                forgotten.append(batch)
        unconfirmed = _prepare_undos(state, index, forgotten, request.was_committed)
        old_units = index.metadata["patient"].copy()
        reverted = undo.forget_batches(index, forgotten if request.batch_ids else [])
        warnings = _merge_trained_units(store, index, old_units, reverted)
        warnings += _list_link_warnings(index, patients, set(request.batch_ids) - charged_ids)
        withdrawn_ids = _select_withdrawn_ids(state, request, charged_ids)
        reporter = DelistingReporter(store, index.metadata["label"], withdrawn_ids)
        if not is_dry_run:
            for undone, tombstones in unconfirmed:
                write_tombstones(store, undone, tombstones)
            with _commit_erasure(store, index, request, charged_ids, withdrawn_ids, reverted):
                _store_undos(state, [undone for undone, _ in unconfirmed], decided)
    remaining_count, delisting = _count_records(index), reporter.build_report()
    return ErasureReport(
        erased_count=record_count - remaining_count,
        unmatched_count=unmatched_count + len(unknown_ids),
        remaining_count=remaining_count,
        ended_segments=delisting.ended_segments,
        delisted_count=delisting.delisted_count,
        relistable_count=delisting.relistable_count,
        warnings=(
            *delisting.warnings,
            *warnings,
            *_list_warnings(index, request, charged_ids & set(withdrawn_ids)),
        ),
    )


def _select_decided_undos(state: SellerState, request: ErasureRequest) -> list[UndoneBatch]:
    """Return the ambiguous undone batches to which `request.was_committed` applies."""
    ambiguous = list_ambiguous_undos(state)
    if request.is_empty and request.was_committed is not None:
        if not ambiguous:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                "no undone batch awaits a decision, so --committed and --uncommitted need --batch",
            )
        return ambiguous[:1]
    named = {x.batch_id: x for x in reversed(ambiguous) if x.batch_id in request.batch_ids}
    stored_ids = {batch.batch_id for batch in state.get_all(Batch) if not batch.is_erased}
    is_id_reused = len(named.keys() - stored_ids) < sum(x.batch_id in named for x in ambiguous)
    if named and (request.was_committed is None or is_id_reused):
        require_no_ambiguous_undo(state)
    return list(named.values())


def _prepare_undos(
    state: SellerState, index: RecordIndex, batches: list[Batch], was_committed: bool | None
) -> list[tuple[UndoneBatch, Tombstones]]:
    """Return the tombstones of the unerased `batches` if `was_committed` is None."""
    generation, unconfirmed = state.get_store_version().generation, []
    for batch in (batch for batch in batches if not batch.is_erased):
        if was_committed is None:
            undone = UndoneBatch(generation, batch.batch_id, batch.source)
            unconfirmed.append((undone, build_tombstones(index, batch)))
    return unconfirmed


def _store_undos(
    state: SellerState, unconfirmed: list[UndoneBatch], decided: list[UndoneBatch]
) -> None:
    for batch in unconfirmed:
        if batch.batch_id in Accountant(state).list_ambiguous_batch_ids():
            raise LatticeError(ErrorCode.UNAVAILABLE, "a restore was detected meanwhile; retry")
        state.put_document(batch, batch.key)
    for batch in decided:
        state.delete_document(UndoneBatch, batch.key)


def _list_committed_ids(state: SellerState, request: ErasureRequest) -> set[int]:
    """Return the batches whose erasure keeps their records out, instead of undoing their `add`."""
    accountant = Accountant(state)
    released_ids = accountant.list_released_batch_ids()
    named_ids = {key for key in request.batch_ids if not state.get_batch(key).is_erased}
    if request.was_committed is None:
        invalid_ids = named_ids & accountant.list_ambiguous_batch_ids()
        problem = (
            "or another batch with its ID was committed, and a restore has lost that. Pass "
            "--committed to keep its records from being added again, or --uncommitted to only "
            "undo its `add`"
        )
    elif request.was_committed:
        invalid_ids = set(request.batch_ids) - accountant.list_charged_batch_ids()
        problem = "has no spending, so --committed does not apply. After a restore, start the node"
        released_ids |= named_ids
    else:
        invalid_ids = released_ids.intersection(request.batch_ids)
        problem = "was committed, so --uncommitted does not apply"
    if invalid_ids:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"nothing was erased: batch {min(invalid_ids)} {problem}"
        )
    return released_ids


def _select_withdrawn_ids(
    state: SellerState, request: ErasureRequest, charged_ids: set[int]
) -> list[int]:
    """Return the batches to withdraw. Unless it is requested, no other batch loses evidence."""
    batches = [batch for batch in state.get_all(Batch) if not batch.is_withdrawn]
    if all(batch.is_erased or batch.batch_id in request.batch_ids for batch in batches):
        return [batch.batch_id for batch in batches]
    return [
        key for key in request.batch_ids if request.withdraws_evidence or key not in charged_ids
    ]


def _find_named_keys(
    index: RecordIndex, role: IdRole, names: Sequence[str], key: bytes, *, normalizes_ids: bool
) -> tuple[Keys, int]:
    """Return the keys that `names` stand for, and how many names the node has never seen."""
    if not names:
        return np.empty(0, np.uint64), 0
    texts, hasher = sorted(set(names)), spellings.IdHasher(index, role, key)
    hasher.add_ids(np.array(texts, str))
    ids, misread_keys = hasher.build_ids(), hasher.find_misread_keys(texts)
    if role == "patient" and not normalizes_ids:
        _require_confirmed_patients(index, texts, ids.normalized)
    keys = spellings.assign_keys(index, role, ids, is_exact=not normalizes_ids)
    entries, is_matched = index.get_spellings(role), np.isin(keys, index.list_id_keys(role))
    if not normalizes_ids:  # A misspelling stays unmatched although an earlier erasure stored it.
        is_matched &= (keys == ids.normalized) | np.isin(
            keys, entries["key"][entries["is_distinct"] | (entries["key"] == entries["normalized"])]
        )
    unmatched_count = len(np.unique(keys[~is_matched]))
    if normalizes_ids:
        keys = np.append(keys, entries["key"][np.isin(entries["normalized"], ids.normalized)])
    return np.union1d(keys, misread_keys[misread_keys != 0]), unmatched_count


def _require_confirmed_patients(index: RecordIndex, texts: list[str], normalized: Keys) -> None:
    """Refuse IDs whose spelling matters, while it is unknown for records under their key."""
    is_exact = np.array(list(map(spellings.has_mixed_case, texts)))
    is_exact |= spellings.has_exact_ids(index, "patient")
    rows = index.identities["row_index"][np.isin(index.identities["patient"], normalized[is_exact])]
    if count := index.metadata["is_unconfirmed"][np.unique(rows[rows >= 0])].sum():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"nothing was erased: {count} matching records may be another patient's, because an "
            "earlier release ignored the letter case and leading zeros of IDs. Add their files "
            "again first, or pass --normalized-ids to erase the records of every spelling",
        )


def _erase_named_records(
    store: RecordStore, index: RecordIndex, request: ErasureRequest
) -> tuple[Keys, int]:
    """Erase all but the batches of `request`. Return its patients' IDs and the unmatched count."""
    key, normalizes_ids = store.state.get_settings().fingerprint_key, request.normalizes_ids
    patients, unmatched_count = _find_named_keys(
        index, "patient", request.patient_ids, key, normalizes_ids=normalizes_ids
    )
    record_ids, unknown_count = _find_named_keys(
        index, "record_id", request.record_ids, key, normalizes_ids=normalizes_ids
    )
    index.add_patients(patients)
    owners = index.patients["owner"]
    is_erased = np.isin(owners, owners[np.isin(index.patients["patient"], patients)])
    index.patients["is_erased"] |= is_erased
    patients = index.patients["patient"][is_erased]
    undo.retain_patient_erasures(index, patients)

    unknown_ids = record_ids[~np.isin(record_ids, index.identities["record_id"])]
    tombstones = [np.zeros(len(unknown_ids), IDENTITY_DTYPE)]
    tombstones[0]["record_id"] = tombstones[0]["fingerprint"] = unknown_ids
    tombstones[0]["row_index"] = ERASED_ROW
    fingerprints: list[Keys] = [unknown_ids]
    for source in request.sources:
        records = read_records(source, store, index, reads_labels=False)
        matches = match_records(
            records, index, store.map_rows(), has_exact_ids=not normalizes_ids, is_erasure=True
        )
        unmatched_count += int((~matches.is_known).sum())
        records.identities["row_index"] = ERASED_ROW
        is_new = find_new_identities(records.identities, matches, index.identities)
        tombstones.append(records.identities[is_new])
        fingerprints.append(records.identities["fingerprint"])
    if any(map(len, tombstones)):
        index.identities = np.concatenate([index.identities, *tombstones])
    is_named = np.isin(index.identities["fingerprint"], np.concatenate(fingerprints))
    is_named |= np.isin(index.identities["record_id"], record_ids)
    _erase_identities(index, is_named | np.isin(index.identities["patient"], patients))
    return patients, unmatched_count + unknown_count


def _erase_identities(index: RecordIndex, is_selected: BoolArray) -> None:
    index.erase_records(is_selected)
    undo.retain_record_erasures(index, is_selected)


def _merge_trained_units(
    store: RecordStore, index: RecordIndex, old_units: Keys, reverted: Entries
) -> list[str]:
    """Withhold the patients whom training treated as several units before the undo, and warn."""
    round_count = Accountant(store.state).get_checkpoint().answered_round_count
    if (reverted["key"][reverted["kind"] == undo.ChangeKind.ROUND_COUNT] == round_count).all():
        return []
    old_units = old_units * (index.metadata["patient"] != NO_PATIENT)
    count = merge_budgets(index.metadata, old_units, store.state.get_all(Batch))
    return [describe_merged_budgets(count)] if count else []


def _list_link_warnings(index: RecordIndex, patients: Keys, forgotten_ids: set[int]) -> list[str]:
    warnings = []
    if count := undo.count_changed_rows(index, forgotten_ids):
        warnings.append(
            f"{count} earlier records keep the patient or label that the erased batch's file gave "
            "them, because a later file relies on it: erase its batch too, or add a corrected file"
        )
    is_linked = np.isin(index.metadata["patient"], index.find_units(patients))
    if count := int((is_linked & (index.metadata["label"] != NO_LABEL)).sum()):
        warnings.append(
            f"{count} records stay stored under other IDs that an earlier release merged with a "
            "named patient's: add a complete export, with --merge-patients if that merge was right"
        )
    return warnings


@contextmanager
def _commit_erasure(
    store: RecordStore,
    index: RecordIndex,
    request: ErasureRequest,
    charged_ids: set[int],
    withdrawn_ids: list[int],
    reverted: Entries,
) -> Iterator[None]:
    """Commit `index` and the batches, in one transaction with the block's changes."""
    state, batches = store.state, store.state.get_all(Batch)
    forgotten_ids = set(request.batch_ids) - charged_ids
    reassign_budgets(index.metadata, batches, forgotten_ids)
    removed_ids = []
    for batch in reversed(batches):
        if batch.batch_id in charged_ids or not (
            batch.is_withdrawn or batch.batch_id in forgotten_ids
        ):
            break
        removed_ids.append(batch.batch_id)
        undo.remove_last_batch(index, batch)
    with commit_index(store, index, is_erasure=bool(batches)):
        if not batches:  # An `erasure_count` would keep the node from adding `initial_data_file`.
            with state.edit_settings() as settings:
                settings.decision_count += 1
        if forgotten_ids & Accountant(state).list_released_batch_ids():
            raise LatticeError(ErrorCode.UNAVAILABLE, "a `commit` ran meanwhile; retry")
        Accountant(state).mark_batches_released(charged_ids.intersection(request.batch_ids))
        for batch in map(state.get_batch, request.batch_ids):
            batch.is_erased = True
            state.put_document(batch, batch.batch_id)
        limited_ids = reverted["key"][reverted["kind"] == undo.ChangeKind.BATCH_LIMIT]
        for batch in map(state.get_batch, set(limited_ids.tolist()) - charged_ids):
            batch.max_records_per_patient = None
            state.put_document(batch, batch.batch_id)
        withdraw_batches(state, withdrawn_ids)
        if (reverted["kind"] == undo.ChangeKind.ROW_PATIENT).any():
            recount_units(state, index.metadata)
        else:
            erased_ids = charged_ids.intersection(request.batch_ids)
            erased = [b for b in batches if b.batch_id in erased_ids and not b.is_erased]
            count_returned_units(state, index.metadata, erased)
        for batch_id in removed_ids:
            state.delete_document(Batch, batch_id)
        yield


def _count_records(index: RecordIndex) -> int:
    return int((index.metadata["label"] != NO_LABEL).sum())


def _list_warnings(
    index: RecordIndex, request: ErasureRequest, withdrawn_ids: set[int]
) -> list[str]:
    metadata, warnings = index.metadata[index.metadata["label"] != NO_LABEL], []
    if count := int(np.isin(metadata["budget_batch_id"], list(withdrawn_ids)).sum()):
        warnings.append(
            f"{count} records of later batches were on the budget of an erased batch, which had "
            "their patients: they stay stored, but no further sketch or training uses them"
        )
    count = int((metadata["patient"] == NO_PATIENT).sum())
    if request.patient_ids and count:
        warnings.append(
            f"{count} records have no patient, so --patient cannot find any among them; add their "
            "file again with its patient column, which erases those of erased patients"
        )
    return warnings
