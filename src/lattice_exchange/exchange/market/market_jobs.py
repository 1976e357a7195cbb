"""The worker jobs that build the market's cache files."""

from collections.abc import Sequence, Set
from functools import partial

from lattice_exchange.audit.release import (
    ListingSketch,
    build_released_sketch,
    build_segment_sketches,
)
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market.dataset_decoding import decode_dataset
from lattice_exchange.exchange.market.mapped_market import MarketPaths, map_market_files
from lattice_exchange.exchange.market.worker_state import load_shared_object
from lattice_exchange.exchange.workers.cache_files import (
    FilePath,
    is_file_intact,
    load_object,
    save_object,
)
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.seller_messages import derive_table_id
from lattice_exchange.valuation.market.market import CopyPairs, summarize_market, update_copy_pairs
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock
from lattice_exchange.valuation.market.stored_counts import build_profile_with_counts
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.segments import add_sketches, find_copied_segments
from lattice_exchange.valuation.types import ReleasedSketch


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


def write_profile(
    context_file: FilePath,
    prior_file: FilePath,
    seller_id: str,
    content_id: str,
    listing_sequence: int,
    sketch: ListingSketch,
    solo_pilots: Sequence[PilotResult],
    output_file: FilePath,
) -> tuple[int, ...]:
    """Build one seller's profile from its stored evidence, and return its class indices.

    Its `commitment_id` is `content_id`, so that the file outlives a reissue.
    """
    context = load_shared_object(context_file)
    segments = build_segment_sketches(sketch, context.class_count)
    build_profile = partial(
        build_seller_profile,
        context,
        load_shared_object(prior_file),
        seller_id=seller_id,
        commitment_id=content_id,
        listing_sequence=listing_sequence,
        sketch=build_released_sketch(sketch, context.class_count),
        pilots=solo_pilots,
        segments=list(zip(sketch.segment_sequences, segments, strict=False)),
        pilot_sketches=_build_pilot_sketches(sketch, segments, solo_pilots),
    )
    profile = build_profile_with_counts(build_profile, sketch.stored_counts)
    save_object(profile, output_file)
    return _get_class_indices(profile)


def verify_profile(file: FilePath) -> tuple[int, ...] | None:
    """Return the class indices of a profile from an earlier run, or None if `file` is damaged."""
    return _get_class_indices(load_object(file)) if is_file_intact(file) else None


def write_block(profile_files: Sequence[FilePath], output_file: FilePath) -> None:
    """Stack the profiles into one block."""
    save_object(ProfileBlock.from_profiles(list(map(load_object, profile_files))), output_file)


def find_market_copies(paths: MarketPaths, changed_ids: Set[str]) -> CopyPairs:
    """Return the pairs of copies in the blocks of `paths` that include one of `changed_ids`."""
    return update_copy_pairs(frozenset(), changed_ids, *map_market_files(paths))


def write_market(
    paths: MarketPaths,
    previous_pairs: CopyPairs,
    changed_ids: Set[str],
    output_file: FilePath,
) -> CopyPairs:
    """Summarize the market, and return its pairs of copies. See `update_copy_pairs`."""
    profiles, blocks = map_market_files(paths)
    copy_pairs = update_copy_pairs(previous_pairs, changed_ids, profiles, blocks)
    save_object((summarize_market(profiles, blocks, copy_pairs), paths), output_file)
    return copy_pairs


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


def _get_class_indices(profile: SellerProfile) -> tuple[int, ...]:
    return tuple(profile.moments.counts.nonzero()[0].tolist())
