"""Converts the documents and the index in one transaction. Before it commits, no file is lost."""

import shutil
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.migrations.seller import (
    batch_merging,
    format_1_documents,
    format_1_index,
    format_2,
    format_3,
    format_4,
)
from lattice_exchange.migrations.seller.format_3 import InferredIndex
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.state import documents
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState


class StoreVersion(msgspec.Struct):
    """That of formats 2 and 3, whose steps include an unfinished `migrate` or `migrate_v2`."""

    generation: int = 0
    pending_step: str | None = None
    interrupted_step: str | None = None


class UndoneBatch(msgspec.Struct):
    """A batch that format 3's `erase` undid. If it `is_ambiguous`, it may have been committed."""

    generation: int
    batch_id: int
    is_ambiguous: bool = False


def convert_state(state: SellerState, version: int, metadata_file: Path) -> None:
    """Convert a directory of format `version`. The caller holds the writer lock."""
    with state.open_transaction():
        format_4.create_exports(state)
        if version < 4:
            _convert_to_format_4(state, version, metadata_file)
        format_4.convert_documents(state)
        batch_merging.merge_batches(state)
        format_4.assign_allocations(state)
        state.mark_format_current()
    for directory in state.directory.glob("records/undone-*"):
        shutil.rmtree(directory)


def _convert_to_format_4(state: SellerState, version: int, metadata_file: Path) -> None:
    if version == 1:
        format_1_documents.convert_documents(state)
    if state.get_settings().schema_hash is not None:
        _convert_store(RecordStore(state, load_schema(state)), version, metadata_file)
    for segment in state.get_all(documents.Segment):
        if segment.paid_segment_id is not None:
            Accountant(state).record_paid_answer(segment.paid_segment_id)


def _convert_store(store: RecordStore, version: int, metadata_file: Path) -> None:
    state = store.state
    stored = state.get_document(StoreVersion) or StoreVersion()
    directory = store.directory / f"index-{stored.generation}"
    if not stored.generation:
        format_1_index.write_first_versions(store)
        index = format_1_index.read_index(store, metadata_file)
    elif version == 2 or stored.pending_step == "migrate_v2":
        index = format_2.read_index(store, directory)
        format_2.complete_segments(store)
    else:
        index = format_3.read_index(directory)
    _block_ambiguous_undos(store, index)
    generation = store.write_index(format_3.convert_index(index, state.get_all(documents.Batch)))
    needs_proof = "prove" in (stored.pending_step, stored.interrupted_step)
    state.put_document(documents.StoreVersion(generation, "prove" if needs_proof else "overwrite"))


def _block_ambiguous_undos(store: RecordStore, index: InferredIndex) -> None:
    """Keep the records of each possibly committed batch out, unless they are stored again."""
    for batch in store.state.get_all(UndoneBatch):
        key = f"{batch.generation:010d}-{batch.batch_id:05d}"
        store.state.delete_document(UndoneBatch, key)
        if batch.is_ambiguous:
            directory = store.directory / f"undone-{key}"
            erased = np.load(directory / "identities.npy")
            erased = erased[~np.isin(erased["fingerprint"], index.identities["fingerprint"])]
            index.identities = np.append(index.identities, erased)
            index.spellings = np.append(index.spellings, np.load(directory / "spellings.npy"))
