"""The listed sellers, and the evidence that concerns more than one of them."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from lattice_exchange.valuation.market.copy_evidence import CopyEvidence
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock, split_into_blocks
from lattice_exchange.valuation.statistics.clones import (
    are_copies,
    group_clones,
    repeats_listed_rows,
)
from lattice_exchange.valuation.statistics.copy_screen import screen_pairs
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint
from lattice_exchange.valuation.statistics.noisy_copies import find_possible_copies

SellerPair = tuple[str, str]
_Table = SellerProfile | CopyEvidence


class Copy(NamedTuple):
    """Two sellers whose tables were made from the same records.

    Attributes:
        is_appended: The seller `copy_id` enrolled first, but appended those records later. It
            is also set if the order of the two sellers comes from another schema.
        is_confirmed: False if `copy_id` is only too noisy to be told from a copy.
    """

    copy_id: str
    original_id: str
    is_appended: bool
    is_confirmed: bool = True

    @property
    def seller_ids(self) -> SellerPair:
        """The copy and its original."""
        return self.copy_id, self.original_id


@dataclass(frozen=True)
class MarketSummary:
    """Relations between sellers.

    Attributes:
        original_ids: For each detected copy, the seller that listed those records first.
        reference_copy_ids: Sellers whose table was made from the public reference set.
        possible_copy_ids: The keys of `original_ids` that have no confirmed `Copy`.
    """

    original_ids: dict[str, str]
    reference_copy_ids: frozenset[str]
    possible_copy_ids: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Market:
    """A snapshot of the evidence.

    Attributes:
        profiles: Keyed by seller ID. A lookup may fetch a file, so work on all sellers uses
            `blocks`, which hold each of them once.
    """

    profiles: Mapping[str, SellerProfile]
    summary: MarketSummary
    blocks: Sequence[ProfileBlock]

    @cached_property
    def block_ids(self) -> list[str]:
        """Those of `blocks`. A lookup there may verify a file, which a cached result avoids."""
        return [block.block_id for block in self.blocks]

    def require_profiles(self, seller_ids: Iterable[str]) -> None:
        """Announce lookups in `profiles`, so that a node fetches the missing ones together."""


def build_market(profiles: Iterable[SellerProfile]) -> Market:
    """Build a whole market in memory. The nodes apply the same steps to what has changed."""
    listed = {profile.seller_id: profile for profile in profiles}
    entries = list(map(ProfileBlock.from_profile, listed.values()))
    blocks = list(map(ProfileBlock.concatenate_blocks, split_into_blocks(entries)))
    pairs = set[SellerPair]().union(
        *(list_candidate_pairs(block, blocks[: index + 1]) for index, block in enumerate(blocks))
    )
    summary = summarize_market(
        filter(None, (find_copy(listed[first], listed[second]) for first, second in pairs)),
        {seller_id: profile.listing_sequence for seller_id, profile in listed.items()},
        frozenset(key for key, profile in listed.items() if profile.is_reference_copy),
    )
    return Market(listed, summary, blocks)


def list_candidate_pairs(tested: ProfileBlock, blocks: Iterable[ProfileBlock]) -> set[SellerPair]:
    """Return the pairs of a seller of `tested` and another of `blocks` that need `find_copy`."""
    pairs = (
        (tested.seller_ids[row], block.seller_ids[column])
        for block in blocks
        for row, column in np.argwhere(screen_pairs(tested.copy_statistics, block.copy_statistics))
    )
    return {(min(pair), max(pair)) for pair in pairs if pair[0] != pair[1]}


def find_copy(first: _Table, second: _Table) -> Copy | None:
    """Decide which of two sellers is a copy of the other, if either is."""
    earlier, later = sorted((first, second), key=lambda x: (x.listing_sequence, x.seller_id))
    if are_copies(first.fingerprint, second.fingerprint):
        is_appended = _has_appended_copy(earlier, later)
        copy, original = (earlier, later) if is_appended else (later, earlier)
        if _repeats_listed_rows(copy, original):
            return Copy(copy.seller_id, original.seller_id, is_appended)
    # The rows that an original appends move its moments away from those of an existing copy.
    prefix = _get_enrolled_rows(earlier, later.listing_sequence)
    # `erased_share` does not say which segments have lost rows, so the prefix's counts bound that.
    erased_count = math.inf if earlier.erased_share else 0.0
    is_copy = (
        prefix is not earlier.fingerprint
        and are_copies(prefix, later.fingerprint)
        and repeats_listed_rows(later.fingerprint, prefix, erased_count)
    )
    if is_copy or _is_possible_copy(later.fingerprint, prefix, _count_erased_rows(earlier)):
        return Copy(later.seller_id, earlier.seller_id, is_appended=False, is_confirmed=is_copy)
    return None


def summarize_market(
    copies: Iterable[Copy], listing_sequences: Mapping[str, int], reference_copy_ids: frozenset[str]
) -> MarketSummary:
    """Follow each of `copies` to the seller that listed its records first."""
    ordered = sorted(copies, key=lambda copy: sorted(copy.seller_ids))
    later_pairs = [copy.seller_ids for copy in ordered if not copy.is_appended]
    original_ids = group_clones(later_pairs, listing_sequences)
    for copy_id, original_id in dict(x.seller_ids for x in ordered if x.is_appended).items():
        original_ids.setdefault(copy_id, original_ids.get(original_id, original_id))
    possible_ids = frozenset(original_ids) - {x.copy_id for x in ordered if x.is_confirmed}
    return MarketSummary(original_ids, reference_copy_ids, possible_ids)


def _has_appended_copy(profile: _Table, source: _Table) -> bool:
    """Return whether `profile` matches `source` only in rows that `source` had enrolled before."""
    for split in profile.table_splits:
        if split.sequence < source.listing_sequence:
            continue
        enrolled = _get_enrolled_rows(source, split.sequence)
        if are_copies(split.suffix, enrolled) and not are_copies(split.prefix, enrolled):
            return True
    return False


def _get_enrolled_rows(profile: _Table, sequence: int) -> Fingerprint:
    """Return the fingerprint of the table without the segments that followed `sequence`."""
    prefixes = (split.prefix for split in profile.table_splits if split.sequence > sequence)
    return next(prefixes, profile.fingerprint)


def _repeats_listed_rows(copy: _Table, original: _Table) -> bool:
    return repeats_listed_rows(copy.fingerprint, original.fingerprint, _count_erased_rows(original))


def _count_erased_rows(table: _Table) -> float:
    return float(table.class_row_counts.sum() * table.erased_share / (1 - table.erased_share))


def _is_possible_copy(table: Fingerprint, original: Fingerprint, erased_count: float) -> bool:
    """Most rows must fit among the original's, and exceed those that it can have transferred."""
    shared_count = np.minimum(table.sample_counts, original.sample_counts).sum()
    if not shared_count >= table.sample_counts.sum() / 2 > erased_count:
        return False
    anisotropy = min(table.anisotropy, original.anisotropy)
    return bool(find_possible_copies(table.means, original.means, anisotropy)[0])
