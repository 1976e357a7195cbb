"""Merges the batches of a node that made one for each of many files.

Consecutive batches merge if they have been committed, and took part in the same releases. The
merged batch has the largest spending of any of them, and trains with the smallest weight.
"""

import hashlib
import itertools
from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from lattice_exchange.protocol.gateway.seller_messages import Checkpoint
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.sketch_selection import read_selections
from lattice_exchange.seller.state import documents
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.checkpoint_ids import replace_batch_ids
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    Batch,
    CountedRows,
    CountRelease,
    Export,
    LostSpending,
    MixtureRelease,
    NoisySize,
    Reservation,
    Segment,
    SketchSelection,
    TrainingBaseline,
    TrainingSession,
    UnreportedBatches,
)

# A node with fewer keeps its batches, so that its earlier backups know all of their IDs.
MAX_UNMERGED_BATCH_COUNT = 50


def merge_batches(state: SellerState) -> None:
    """Merge the batches and every reference to them. Call this in a transaction."""
    if len(batches := state.get_all(Batch)) <= MAX_UNMERGED_BATCH_COUNT:
        return
    groups, store = _group_batches(state, batches), RecordStore(state, load_schema(state))
    new_ids = {batch.batch_id: group[0].batch_id for group in groups for batch in group}
    is_selected = read_selections(store, batches)
    _convert_index(store, new_ids)
    _convert_references(state, new_ids, {x.batch_id: x.stop_index for x in batches})
    for group in (group for group in groups if len(group) > 1):
        for batch in group:
            state.delete_document(Batch, batch.batch_id)
            state.delete_document(SketchSelection, batch.batch_id)
        merged = _merge_group(group)
        state.put_document(merged, merged.batch_id)
        mask = np.packbits(is_selected[merged.row_range]).tobytes()
        state.put_document(SketchSelection(mask), merged.batch_id)
    for export in state.get_all(Export):
        export.batch_id = new_ids[export.batch_id]
        state.put_document(export, export.export_id)
    if checkpoint := state.get_document(Checkpoint):
        checkpoint = replace_batch_ids(checkpoint, new_ids)
        state.put_document(replace(checkpoint, counter=checkpoint.counter + 1))


def _group_batches(state: SellerState, batches: list[Batch]) -> list[list[Batch]]:
    lost = state.get_document(LostSpending) or LostSpending(())
    id_sets: list[Collection[int]] = [
        lost.successor_ids,
        (state.get_document(UnreportedBatches) or UnreportedBatches()).batch_ids,
    ]
    for segment in state.list_segments(*documents.LIVE_STATES):
        id_sets += [segment.unit_counts, segment.covered_batch_ids]
        id_sets += [segment.scope.source_batch_ids, segment.answer_buffered_batch_ids]
        if segment.state != "verified":
            id_sets.append(segment.scope.budget_batch_ids)
    id_sets += [x.batch_ids for x in state.get_all(TrainingSession) if not x.is_closed]
    id_sets += [x.batch_ids for x in state.get_all(MixtureRelease) if x.state == "charged"]
    id_sets += [x.paying_ids for x in state.get_all(TrainingBaseline)]
    id_sets += [x.paying_ids for x in state.get_all(CountedRows)]
    id_sets = list(map(frozenset, id_sets))
    released_ids = Accountant(state).list_released_batch_ids()

    def describe_batch(batch: Batch) -> Hashable:
        if not (batch.is_committed and batch.noisy_size and batch.batch_id in released_ids):
            return batch.batch_id
        flags = batch.is_erased, batch.is_withdrawn, batch.is_selection_final, batch.allocation
        return batch.max_records_per_patient, flags, *(batch.batch_id in x for x in id_sets)

    return [list(group) for _, group in itertools.groupby(batches, describe_batch)]


def _merge_group(group: list[Batch]) -> Batch:
    sizes = [batch.noisy_size for batch in group if batch.noisy_size]
    histograms = (size.unit_size_histogram for size in sizes)
    # A backup that groups the batches differently must not know this ID.
    digest = hashlib.sha256(repr([batch.batch_id for batch in group]).encode()).digest()
    return replace(
        group[0],
        stop_index=group[-1].stop_index,
        committed_stop_index=group[-1].stop_index,
        record_count=sum(batch.record_count for batch in group),
        checkpoint_id=2**52 + int.from_bytes(digest[:6]),
        noisy_size=NoisySize(
            sum(size.record_count for size in sizes),
            sum(size.unit_count for size in sizes),
            tuple(map(sum, itertools.zip_longest(*histograms, fillvalue=0))),
            frozenset().union(*(size.erased_batch_ids for size in sizes)),
            draw_count=len(sizes),
        ),
        buffered_cost=tuple(map(max, *(batch.buffered_cost for batch in group))),
        buffered_delta=max(batch.buffered_delta for batch in group),
        is_size_outdated=any(batch.is_size_outdated for batch in group),
    )


def _convert_index(store: RecordStore, new_ids: Mapping[int, int]) -> None:
    index = store.map_index()
    for entries in (index.metadata, index.withheld_rows):
        old_ids, positions = np.unique(entries["budget_batch_id"], return_inverse=True)
        merged_ids = np.array([new_ids.get(key, key) for key in old_ids.tolist()], np.int64)
        entries["budget_batch_id"] = merged_ids[positions]
    version = store.state.get_store_version()
    step = version.pending_step or "overwrite"  # That step deletes the earlier index.
    store.state.put_document(documents.StoreVersion(store.write_index(index), step))


def _convert_references(
    state: SellerState, new_ids: Mapping[int, int], stop_indices: Mapping[int, int]
) -> None:
    def convert_ids(batch_ids: Iterable[int]) -> tuple[int, ...]:
        return tuple(dict.fromkeys(new_ids.get(key, key) for key in batch_ids))

    def convert_shares(batch_ids: Sequence[int], shares: Sequence[float]) -> tuple[float, ...]:
        least: dict[int, float] = {}
        for key, share in zip(map(new_ids.get, batch_ids, batch_ids), shares, strict=False):
            least[key] = min(share, least.get(key, share))
        return tuple(least.values())

    for segment in state.get_all(Segment):
        counts = dict.fromkeys(convert_ids(segment.unit_counts), 0)
        for key, count in segment.unit_counts.items():
            counts[new_ids.get(key, key)] += count
        segment.unit_counts = counts
        segment.scope = replace(
            segment.scope,
            source_batch_ids=convert_ids(segment.scope.source_batch_ids),
            budget_batch_ids=convert_ids(segment.scope.budget_batch_ids),
        )
        segment.covered_batch_ids = convert_ids(segment.covered_batch_ids)
        segment.answer_buffered_batch_ids = frozenset(
            convert_ids(segment.answer_buffered_batch_ids)
        )
        state.put_document(segment, segment.sequence_number)
    readers: list[TrainingSession | TrainingBaseline]
    readers = [*state.get_all(TrainingSession), *state.get_all(TrainingBaseline)]
    for reader in readers:
        read_ids = (*reader.batch_ids, *reader.later_batch_ids)
        if isinstance(reader, TrainingSession):
            read_ids += reader.continued_batch_ids
            reader.cost_shares = convert_shares(reader.batch_ids, reader.cost_shares)
            reader.continued_batch_ids = convert_ids(reader.continued_batch_ids)
            pilot_id = reader.request.pilot_id
        else:
            reader.paying_ids, pilot_id = convert_ids(reader.paying_ids), reader.key
        reader.stop_index = max((stop_indices.get(x, 0) for x in read_ids), default=None)
        reader.batch_ids = convert_ids(reader.batch_ids)
        reader.later_batch_ids = convert_ids(reader.later_batch_ids)
        state.put_document(reader, pilot_id)
    payers: list[Reservation | MixtureRelease]
    payers = [*state.get_all(Reservation), *state.get_all(MixtureRelease)]
    for payer in payers:
        payer.cost_shares = convert_shares(payer.batch_ids, payer.cost_shares)
        payer.batch_ids = convert_ids(payer.batch_ids)
        state.put_document(payer, payer.pilot_id)
    for counted in state.get_all(CountedRows):
        state.put_document(replace(counted, paying_ids=convert_ids(counted.paying_ids)))
    if (release := state.get_document(CountRelease)) and release.inputs:
        source_ids = convert_ids(release.inputs.source_batch_ids)
        release.inputs = replace(release.inputs, source_batch_ids=source_ids)
        state.put_document(release)
    for lost in state.get_all(LostSpending):
        state.put_document(replace(lost, successor_ids=frozenset(convert_ids(lost.successor_ids))))
    for unreported in state.get_all(UnreportedBatches):
        state.put_document(UnreportedBatches(frozenset(convert_ids(unreported.batch_ids))))
