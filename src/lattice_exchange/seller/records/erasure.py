"""Removes records from a node. `recovery` has the order of the steps."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.delisting import DelistingReporter
from lattice_exchange.seller.records.fingerprints import fingerprint_ids
from lattice_exchange.seller.records.matching import find_new_identities, match_records
from lattice_exchange.seller.records.patient_links import reassign_budgets
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    ERASED_ROW,
    IDENTITY_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    Keys,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.source_file import SourceFile, read_records
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch
from lattice_exchange.seller.state.segments import withdraw_batches


@dataclass(frozen=True)
class ErasureRequest:
    """The patients, records and whole batches to erase.

    Attributes:
        withdraws_evidence: End every segment that covers one of `batch_ids`, although other
            batches have paid for its sketch and pilots.
    """

    patient_ids: Sequence[str] = ()
    record_ids: Sequence[str] = ()
    sources: Sequence[SourceFile] = ()
    batch_ids: Sequence[int] = ()
    withdraws_evidence: bool = False


class ErasureReport(msgspec.Struct, frozen=True):
    """The result of an erasure.

    Attributes:
        unmatched_count: Named patients, record IDs and rows that the node has never seen.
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
        LatticeError: The node has no batch, or lacks a named one, or a file is invalid.
    """
    with open_store_for_writing(state) as store:
        erased_batches = [state.get_batch(batch_id) for batch_id in request.batch_ids]
        if not state.get_all(Batch):
            raise LatticeError(ErrorCode.NOT_FOUND, "the node has no records")
        index = store.map_index()
        record_count = _count_records(index)
        unmatched_count = _erase_named_records(store, index, request)
        charged_ids = Accountant(state).list_released_batch_ids()
        for batch in erased_batches:
            if batch.batch_id in charged_ids:
                index.erase_records(_select_identities(index, batch))
            else:
                _forget_batch(index, batch)
        withdrawn_ids = _select_withdrawn_ids(state, request, charged_ids)
        reporter = DelistingReporter(store, index.metadata["label"], withdrawn_ids)
        if not is_dry_run:
            _commit_erasure(store, index, request, charged_ids, withdrawn_ids)
    remaining_count, delisting = _count_records(index), reporter.build_report()
    return ErasureReport(
        erased_count=record_count - remaining_count,
        unmatched_count=unmatched_count,
        remaining_count=remaining_count,
        ended_segments=delisting.ended_segments,
        delisted_count=delisting.delisted_count,
        relistable_count=delisting.relistable_count,
        warnings=(
            *delisting.warnings,
            *_list_warnings(index, request, charged_ids & set(withdrawn_ids)),
        ),
    )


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


def _erase_named_records(store: RecordStore, index: RecordIndex, request: ErasureRequest) -> int:
    """Erase all but the batches of `request` from `index`, and return the unmatched count."""
    key = store.state.get_settings().fingerprint_key
    patients, record_ids = (
        np.unique(fingerprint_ids(np.array(identifiers, str), key))
        for identifiers in (request.patient_ids, request.record_ids)
    )
    unmatched_count = int((~np.isin(patients, index.patients["patient"])).sum())
    index.add_patients(patients)
    index.patients["is_erased"] |= np.isin(index.patients["patient"], patients)

    unknown_ids = record_ids[~np.isin(record_ids, index.identities["record_id"])]
    tombstones = [np.zeros(len(unknown_ids), IDENTITY_DTYPE)]
    tombstones[0]["record_id"] = tombstones[0]["fingerprint"] = unknown_ids
    tombstones[0]["row_index"] = ERASED_ROW
    fingerprints: list[Keys] = [unknown_ids]
    for source in request.sources:
        records = read_records(source, store, index, reads_labels=False)
        matches = match_records(records, index.identities, store.map_rows())
        unmatched_count += int((~matches.is_known).sum())
        records.identities["row_index"] = ERASED_ROW
        is_new = find_new_identities(records.identities, matches, index.identities)
        tombstones.append(records.identities[is_new])
        fingerprints.append(records.identities["fingerprint"])
    if any(map(len, tombstones)):
        index.identities = np.concatenate([index.identities, *tombstones])
    is_named = np.isin(index.identities["fingerprint"], np.concatenate(fingerprints))
    index.erase_records(is_named | np.isin(index.identities["record_id"], record_ids))
    return unmatched_count + len(unknown_ids)


def _select_identities(index: RecordIndex, batch: Batch) -> BoolArray:
    row_indices = index.identities["row_index"]
    return (batch.start_index <= row_indices) & (row_indices < batch.stop_index)


def _forget_batch(index: RecordIndex, batch: Batch) -> None:
    """Undo the `add` of a batch that nothing was released about. What was erased stays erased."""
    identities = index.identities
    is_dropped = (identities["batch_id"] == batch.batch_id) & (
        identities["row_index"] == DROPPED_ROW
    )
    index.identities = identities[~(is_dropped | _select_identities(index, batch))]
    index.metadata["label"][batch.row_range] = NO_LABEL
    index.metadata["patient"][batch.row_range] = NO_PATIENT


def _commit_erasure(
    store: RecordStore,
    index: RecordIndex,
    request: ErasureRequest,
    charged_ids: set[int],
    withdrawn_ids: list[int],
) -> None:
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
        index.metadata = index.metadata[: batch.start_index]
    with commit_index(store, index, is_erasure=True):
        if forgotten_ids & Accountant(state).list_released_batch_ids():
            raise LatticeError(ErrorCode.UNAVAILABLE, "a `commit` ran meanwhile; retry")
        for batch in map(state.get_batch, request.batch_ids):
            batch.is_erased = True
            state.put_document(batch, batch.batch_id)
        withdraw_batches(state, withdrawn_ids)
        for batch_id in removed_ids:
            state.delete_document(Batch, batch_id)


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
