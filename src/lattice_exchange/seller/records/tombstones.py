"""Stores the keyed hashes of an undone batch, so that its undo can still become an erasure."""

from dataclasses import dataclass, fields

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    ERASED_ROW,
    NO_BUDGET,
    Entries,
    RecordIndex,
    combine_keys,
    rank_within_groups,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.undo import select_batch_identities
from lattice_exchange.seller.state.documents import Batch, UndoneBatch
from lattice_exchange.seller.state.undone_batches import get_undone_directory


@dataclass(frozen=True)
class Tombstones:
    """The `RecordIndex` entries that keep the records of one batch from being added."""

    identities: Entries
    spellings: Entries


def select_file_identities(index: RecordIndex, batch: Batch) -> BoolArray:
    """Return which identities name a row of `batch`, or a surplus record of one of its patients.

    An undo frees the patients' limits, which would admit the surplus records.
    """
    identities = index.identities
    is_surplus = (identities["row_index"] == DROPPED_ROW) & np.isin(
        index.find_units(identities["patient"]), index.metadata["patient"][batch.row_range]
    )
    is_selected: BoolArray = is_surplus | select_batch_identities(index, batch)
    return is_selected


def build_tombstones(index: RecordIndex, batch: Batch) -> Tombstones:
    """Return the tombstones of `batch`, without changing `index`."""
    identities = index.identities[select_file_identities(index, batch)]
    identities["row_index"], identities["batch_id"] = ERASED_ROW, NO_BUDGET
    id_keys = np.append(identities["patient"], identities["record_id"])
    spellings = index.spellings[np.isin(index.spellings["key"], id_keys)]
    spellings["batch_id"] = NO_BUDGET
    return Tombstones(identities, spellings)


def write_tombstones(store: RecordStore, batch: UndoneBatch, tombstones: Tombstones) -> None:
    """Durably store `tombstones`. They are deleted unless the same writer then stores `batch`."""
    directory = get_undone_directory(store.state, batch)
    store.write_arrays({directory / f"{name}.npy": x for name, x in vars(tombstones).items()})


def restore_tombstones(
    store: RecordStore, index: RecordIndex, batch: UndoneBatch, released_ids: set[int]
) -> BoolArray:
    """Add the tombstones of `batch` to `index`.

    Returns:
        Which identities to erase: the tombstones, and their copies outside `released_ids`.
    """
    directory = get_undone_directory(store.state, batch)
    identities, spellings = (np.load(directory / f"{x.name}.npy") for x in fields(Tombstones))
    is_copy = _select_copies(index.identities, identities)
    is_copy &= ~np.isin(index.identities["batch_id"], [NO_BUDGET, *released_ids])
    spelling_keys, known_keys = (
        combine_keys(x["exact"], x["is_record_id"]) for x in (spellings, index.spellings)
    )
    index.spellings = np.append(index.spellings, spellings[~np.isin(spelling_keys, known_keys)])
    index.identities = np.append(index.identities, identities)
    index.add_patients(identities["patient"])
    return np.append(is_copy, np.ones(len(identities), bool))


def _select_copies(known: Entries, erased: Entries) -> BoolArray:
    """Return the `known` entries that a token and a patient ID identify as one of `erased`."""
    is_copy = np.zeros(len(known), bool)
    for tokens, erased_tokens in zip(known["tokens"].T, erased["tokens"].T, strict=True):
        keys = combine_keys(tokens, known["patient"])
        is_unique = ~np.isin(keys, keys[rank_within_groups(keys) > 0]) & (tokens != 0)
        is_copy |= is_unique & np.isin(keys, combine_keys(erased_tokens, erased["patient"]))
    return is_copy
