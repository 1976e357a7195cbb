"""The listed sellers, and the evidence that concerns more than one of them."""

from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import chain

import numpy as np

from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock, split_into_blocks
from lattice_exchange.valuation.statistics.clones import (
    are_copies,
    find_copy_pairs,
    find_offset_copy_pairs,
    group_clones,
    repeats_listed_rows,
)
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, MomentEstimates

CopyPairs = frozenset[tuple[str, str]]
"""Pairs of sellers whose tables were made from the same records, each in the order of the IDs."""


@dataclass(frozen=True)
class MarketSummary:
    """Relations between sellers.

    Attributes:
        original_ids: For each detected copy, the seller that listed those records first.
        reference_copy_ids: Sellers whose table was made from the public reference set.
    """

    original_ids: dict[str, str]
    reference_copy_ids: frozenset[str]


@dataclass(frozen=True)
class Market:
    """A snapshot of the evidence.

    Attributes:
        profiles: Keyed by seller ID. A lookup may load a file, so work on all sellers uses
            `blocks`, which hold each of them once.
    """

    profiles: Mapping[str, SellerProfile]
    summary: MarketSummary
    blocks: Sequence[ProfileBlock]

    @cached_property
    def seller_ids(self) -> list[str]:
        """All sellers, in the order of `blocks`."""
        return _list_seller_ids(self.blocks)


def build_market(profiles: Iterable[SellerProfile]) -> Market:
    """Build a whole market in memory. A node applies the same steps to what has changed."""
    listed = list(profiles)
    profiles_by_id = {profile.seller_id: profile for profile in listed}
    blocks = list(map(ProfileBlock.from_profiles, split_into_blocks(listed)))
    copy_pairs = update_copy_pairs(frozenset(), profiles_by_id.keys(), profiles_by_id, blocks)
    return Market(profiles_by_id, summarize_market(profiles_by_id, blocks, copy_pairs), blocks)


def update_copy_pairs(
    previous_pairs: CopyPairs,
    changed_ids: Set[str],
    profiles: Mapping[str, SellerProfile],
    blocks: Sequence[ProfileBlock],
) -> CopyPairs:
    """Test the sellers that were added or changed against all, and forget those that were removed.

    Args:
        changed_ids: All sellers that were added, changed or removed since `previous_pairs`.
    """
    kept_pairs = frozenset(filter(changed_ids.isdisjoint, previous_pairs))
    seller_ids = _list_seller_ids(blocks)
    new_indices = np.flatnonzero([seller_id in changed_ids for seller_id in seller_ids])
    if not len(new_indices):
        return kept_pairs

    def get_fingerprint(index: int) -> Fingerprint:
        return profiles[seller_ids[index]].fingerprint

    means = MomentEstimates.concatenate_tables([block.means for block in blocks])
    pooled = MomentEstimates.concatenate_tables([block.pooled_covariances for block in blocks])
    index_pairs = chain(
        find_copy_pairs(means, new_indices, get_fingerprint),
        find_offset_copy_pairs(pooled, new_indices, get_fingerprint),
    )
    id_pairs = ((seller_ids[first], seller_ids[second]) for first, second in index_pairs)
    return kept_pairs | {(min(pair), max(pair)) for pair in id_pairs}


def summarize_market(
    profiles: Mapping[str, SellerProfile], blocks: Sequence[ProfileBlock], copy_pairs: CopyPairs
) -> MarketSummary:
    """Decide which seller of each of `copy_pairs` is the copy, if either is."""
    sequences = (sequence for block in blocks for sequence in block.listing_sequences)
    sequences_by_id = dict(zip(_list_seller_ids(blocks), sequences, strict=True))
    later_copy_pairs, appended_original_ids = [], {}
    for pair in sorted(copy_pairs):
        earlier_id, later_id = sorted(pair, key=sequences_by_id.__getitem__)
        earlier, later = profiles[earlier_id], profiles[later_id]
        if _has_appended_copy(earlier, later):
            if _repeats_listed_rows(earlier, later):
                appended_original_ids[earlier_id] = later_id
        elif _repeats_listed_rows(later, earlier):
            later_copy_pairs.append(pair)
    original_ids = group_clones(later_copy_pairs, sequences_by_id)
    for copy_id, original_id in appended_original_ids.items():
        original_ids.setdefault(copy_id, original_ids.get(original_id, original_id))
    reference_copy_ids = frozenset[str]().union(*(block.reference_copy_ids for block in blocks))
    return MarketSummary(
        original_ids=original_ids,
        reference_copy_ids=reference_copy_ids,
    )


def _has_appended_copy(profile: SellerProfile, source: SellerProfile) -> bool:
    """Return whether `profile` matches `source` only in rows that `source` had enrolled before."""
    for split in profile.table_splits:
        if split.sequence < source.listing_sequence:
            continue
        prefixes = (item.prefix for item in source.table_splits if item.sequence > split.sequence)
        enrolled = next(prefixes, source.fingerprint)
        if are_copies(split.suffix, enrolled) and not are_copies(split.prefix, enrolled):
            return True
    return False


def _repeats_listed_rows(copy: SellerProfile, original: SellerProfile) -> bool:
    erased_share = original.erased_share
    erased_count = original.class_row_counts.sum() * erased_share / (1 - erased_share)
    return repeats_listed_rows(copy.fingerprint, original.fingerprint, erased_count)


def _list_seller_ids(blocks: Sequence[ProfileBlock]) -> list[str]:
    return [seller_id for block in blocks for seller_id in block.seller_ids]
