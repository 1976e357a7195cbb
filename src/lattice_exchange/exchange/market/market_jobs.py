"""The worker jobs that build the market's cache files."""

from collections.abc import Mapping, Sequence, Set
from functools import partial
from typing import NamedTuple

from lattice_exchange.audit.release import (
    ListingSketch,
    build_released_sketch,
    build_segment_sketches,
)
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market.dataset_decoding import decode_dataset
from lattice_exchange.exchange.market.index_entries import IndexEntry
from lattice_exchange.exchange.market.worker_state import load_shared_object
from lattice_exchange.exchange.workers.cache_files import (
    FilePath,
    load_object,
    read_object,
    save_object,
)
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.gateway.seller_messages import derive_table_id
from lattice_exchange.valuation.market.copy_evidence import CopyEvidence
from lattice_exchange.valuation.market.market import (
    Copy,
    SellerPair,
    find_copy,
    list_candidate_pairs,
)
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock
from lattice_exchange.valuation.market.stored_counts import build_profile_with_counts
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.segments import add_sketches, find_copied_segments
from lattice_exchange.valuation.statistics.shared_coordinates import CoordinateMap
from lattice_exchange.valuation.types import ReleasedSketch


class ProfileSources(NamedTuple):
    """One seller's stored evidence, and the files that its profile is built with.

    Attributes:
        content_id: Becomes the profile's `commitment_id`, so that the file outlives a reissue.
    """

    context_file: FilePath
    prior_file: FilePath
    seller_id: str
    content_id: str
    listing_sequence: int
    sketch: ListingSketch
    solo_pilots: Sequence[PilotResult]


def write_context(schema: Schema, reference: Dataset, output_file: FilePath) -> None:
    """Build the market's context from its reference set."""
    rows = decode_dataset(reference, "reference", schema.input_width, schema.class_names)
    save_object(build_context(schema.transform, *rows, schema.class_count), output_file)


def write_prior(
    context_file: FilePath, sketches: Sequence[ListingSketch], output_file: FilePath
) -> None:
    """Fit the prior that noisy sketches are shrunk towards."""
    context = load_shared_object(context_file)
    released = [build_released_sketch(sketch, context.class_count) for sketch in sketches]
    save_object(fit_market_prior(context, released), output_file)


def find_copies(context_file: FilePath, sketches: Sequence[Sketch]) -> list[int]:
    """Return the indices of the segments that repeat the rows of earlier ones."""
    context = load_shared_object(context_file)
    released = [build_released_sketch(sketch, context.class_count) for sketch in sketches]
    return find_copied_segments(released, context.reference_moments)


def write_profile(sources: ProfileSources, output_file: FilePath) -> IndexEntry:
    """Build one seller's profile from its stored evidence, and call `save_profile`."""
    return save_profile(_build_profile(sources), output_file)


def save_profile(profile: SellerProfile, output_file: FilePath) -> IndexEntry:
    """Save what valuations read of `profile`, and return its entry in the index."""
    save_object(profile.remove_index_inputs(), output_file)
    return IndexEntry.from_profile(profile, output_file)


def write_copy_evidence(sources: ProfileSources, output_file: FilePath) -> None:
    """Save one seller's table for `confirm_copies`."""
    arguments = sources.seller_id, sources.listing_sequence, sources.sketch
    save_object(build_copy_evidence(sources.context_file, *arguments, None), output_file)


def write_block(
    block_files: Sequence[FilePath],
    kept_ids: Set[str],
    entries: Sequence[IndexEntry],
    output_file: FilePath,
) -> None:
    """Stack the entries of `kept_ids` in `block_files`, and `entries`, into one block."""
    parts = [*_select_sellers(block_files, kept_ids), *(x.decode_block() for x in entries)]
    save_object(ProfileBlock.concatenate_blocks(parts), output_file)


def screen_copies(
    tested_files: Sequence[FilePath], tested_ids: Set[str], block_files: Sequence[FilePath]
) -> set[SellerPair]:
    """Return the candidate pairs of `tested_ids`, in `tested_files`, and those in `block_files`."""
    tested = ProfileBlock.concatenate_blocks(_select_sellers(tested_files, tested_ids))
    return list_candidate_pairs(tested, map(load_object, block_files))


def confirm_copies(pairs: Sequence[SellerPair], files: Mapping[str, FilePath]) -> list[Copy]:
    """Return the copies among `pairs`, given each seller's file from `write_copy_evidence`."""
    tables = {seller_id: read_object(file) for seller_id, file in files.items()}
    return list(filter(None, (find_copy(tables[x], tables[y]) for x, y in pairs)))


def build_copy_evidence(
    context_file: FilePath,
    seller_id: str,
    listing_sequence: int,
    sketch: ListingSketch,
    coordinate_map: CoordinateMap | None,
) -> CopyEvidence:
    """Return what `find_copy` needs of a table."""
    context = load_shared_object(context_file)
    sketches = build_segment_sketches(sketch, context.class_count)
    segments = list(zip(sketch.segment_sequences, sketches, strict=True))
    return CopyEvidence.from_segments(
        seller_id, listing_sequence, segments, context.reference_moments, coordinate_map
    )


def _build_profile(sources: ProfileSources) -> SellerProfile:
    context, sketch = load_shared_object(sources.context_file), sources.sketch
    segments = build_segment_sketches(sketch, context.class_count)
    build_profile = partial(
        build_seller_profile,
        context,
        load_shared_object(sources.prior_file),
        seller_id=sources.seller_id,
        commitment_id=sources.content_id,
        listing_sequence=sources.listing_sequence,
        sketch=build_released_sketch(sketch, context.class_count),
        pilots=sources.solo_pilots,
        segments=list(zip(sketch.segment_sequences, segments, strict=False)),
        pilot_sketches=_build_pilot_sketches(sketch, segments, sources.solo_pilots),
    )
    return build_profile_with_counts(build_profile, sketch.stored_counts)


def _select_sellers(block_files: Sequence[FilePath], seller_ids: Set[str]) -> list[ProfileBlock]:
    return [load_object(file).select_sellers(seller_ids) for file in block_files]


def _build_pilot_sketches(
    sketch: ListingSketch, segments: Sequence[ReleasedSketch], pilots: Sequence[PilotResult]
) -> dict[str, ReleasedSketch]:
    """Return, by pilot ID, the sum of the oldest `segments` if a pilot trained only on those."""
    segment_ids = [segment.commitment_id for segment in sketch.segments]
    counts = {derive_table_id(segment_ids[:count]): count for count in range(1, len(segments))}
    return {
        pilot.pilot_id: add_sketches(segments[: counts[table_id]])
        for pilot in pilots
        for table_id in pilot.commitment_ids
        if table_id in counts and any(x.counts.any() for x in segments[: counts[table_id]])
    }
