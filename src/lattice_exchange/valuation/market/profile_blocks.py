"""The market's index: what work on all sellers needs of each profile, as contiguous arrays.

A block is immutable. When a profile changes only its block is rebuilt, and results that were
computed from the other blocks stay valid.
"""

import hashlib
from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.seller_index import SellerIndex
from lattice_exchange.valuation.statistics.copy_screen import CopyStatistics

ItemT = TypeVar("ItemT")

BLOCK_SIZE = 128


@dataclass(frozen=True)
class ProfileBlock:
    """Some sellers' entries. The first axis of every array follows the order of `seller_ids`."""

    seller_ids: tuple[str, ...]
    evidence_ids: tuple[str, ...]
    index: SellerIndex
    copy_statistics: CopyStatistics

    @classmethod
    def from_profile(cls, profile: SellerProfile) -> Self:
        """Return the entry of one seller."""
        prefixes = [split.prefix for split in profile.table_splits]
        parts = (
            SellerIndex.from_profile(profile),
            CopyStatistics.from_fingerprint(profile.fingerprint, prefixes),
        )
        return cls((profile.seller_id,), (profile.evidence_id,), *parts)

    @classmethod
    def from_arrays(
        cls, seller_ids: Sequence[str], evidence_ids: Sequence[str], arrays: Sequence[NDArray[Any]]
    ) -> Self:
        """Invert `list_arrays`."""
        count = len(SellerIndex._fields)
        parts = SellerIndex(*arrays[:count]), CopyStatistics(*arrays[count:])
        return cls(tuple(seller_ids), tuple(evidence_ids), *parts)

    @classmethod
    def concatenate_blocks(cls, blocks: Sequence[Self]) -> Self:
        """Return the sellers of `blocks`, which must not be empty, in order."""
        return cls.from_arrays(
            [seller_id for block in blocks for seller_id in block.seller_ids],
            [evidence_id for block in blocks for evidence_id in block.evidence_ids],
            concatenate_fields([block.list_arrays() for block in blocks]),
        )

    @cached_property
    def block_id(self) -> str:
        """A cache key for all fields."""
        return hashlib.sha256(repr((self.seller_ids, self.evidence_ids)).encode()).hexdigest()[:32]

    def list_arrays(self) -> list[NDArray[Any]]:
        """Return the fields of `index`, and then those of `copy_statistics`."""
        return [*self.index, *self.copy_statistics]

    def select_sellers(self, seller_ids: Set[str]) -> Self:
        """Return the entries of those `seller_ids` that this block has."""
        indices = [index for index, key in enumerate(self.seller_ids) if key in seller_ids]
        if len(indices) == len(self.seller_ids):
            return self
        index_arrays = [array[indices] for array in self.index]
        return self.from_arrays(
            [self.seller_ids[index] for index in indices],
            [self.evidence_ids[index] for index in indices],
            [*index_arrays, *self.copy_statistics.select_tables(indices)],
        )


def split_into_blocks(items: Sequence[ItemT]) -> Iterator[Sequence[ItemT]]:
    """Yield consecutive slices of `items` that each fill a block, and then the remainder."""
    return (items[start : start + BLOCK_SIZE] for start in range(0, len(items), BLOCK_SIZE))


def concatenate_fields(parts: Sequence[Sequence[NDArray[Any]]]) -> list[NDArray[Any]]:
    """Join the corresponding arrays of `parts` along their first axis."""
    return list(map(_concatenate_padded, zip(*parts, strict=True)))


def _concatenate_padded(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    """Append zeros for a seller that lacks a pilot or testable covariances."""
    shape = max(array.shape[1:] for array in arrays)
    result, start = np.zeros((sum(map(len, arrays)), *shape), arrays[0].dtype), 0
    for array in arrays:
        result[start:][tuple(map(slice, array.shape))] = array
        start += len(array)
    return result
