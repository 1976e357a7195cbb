"""The valuation jobs that a node runs in its workers."""

from collections.abc import Sequence

import msgspec

from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.cache_files import FilePath, save_object
from lattice_exchange.exchange.task_validation import decode_dataset, decode_task
from lattice_exchange.exchange.worker_state import (
    MarketFiles,
    load_market,
    load_profiles,
    load_shared_object,
    load_valuator,
)
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.valuation.context import build_context
from lattice_exchange.valuation.market import build_market
from lattice_exchange.valuation.pilots import PilotResult
from lattice_exchange.valuation.prior import fit_market_prior
from lattice_exchange.valuation.profile import build_seller_profile
from lattice_exchange.valuation.task import prepare_task
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest


def write_context(schema: Schema, reference: Dataset, output_file: FilePath) -> None:
    """Build the market's context from its reference set."""
    rows = decode_dataset(reference, "reference", schema.input_width, schema.class_names)
    save_object(build_context(schema.transform, *rows, schema.class_count), output_file)


def write_prior(context_file: FilePath, sketches: Sequence[Sketch], output_file: FilePath) -> None:
    """Fit the prior that noisy sketches are shrunk towards."""
    context = load_shared_object(context_file)
    released = [build_released_sketch(sketch, context.class_count) for sketch in sketches]
    save_object(fit_market_prior(context, released), output_file)


def write_profile(
    context_file: FilePath,
    prior_file: FilePath,
    listing: Listing,
    sketch: Sketch,
    solo_pilots: Sequence[PilotResult],
    output_file: FilePath,
) -> None:
    """Build one seller's profile from its stored evidence."""
    context = load_shared_object(context_file)
    profile = build_seller_profile(
        context,
        load_shared_object(prior_file),
        seller_id=listing.seller_id,
        commitment_id=listing.commitment_id,
        listing_sequence=listing.first_listing_sequence,
        sketch=build_released_sketch(sketch, context.class_count),
        pilots=solo_pilots,
    )
    save_object(profile, output_file)


def write_market(
    files: MarketFiles, profile_paths: dict[str, str], joint_pilots: Sequence[PilotResult]
) -> None:
    """Summarize the profiles into `files.market`."""
    profiles = list(load_profiles(profile_paths).values())
    market = build_market(load_shared_object(files.context), profiles, joint_pilots)
    save_object((market.summary, profile_paths), files.market)


def write_task(
    context_file: FilePath,
    input_width: int,
    class_names: Sequence[str],
    encoded_request: bytes,
    output_file: FilePath,
) -> list[str]:
    """Validate a `TaskRequest`, train its baseline, and return its subgroup names."""
    request = msgspec.msgpack.decode(encoded_request, type=TaskRequest)
    data, group_names = decode_task(request, input_width, class_names)
    save_object(prepare_task(load_shared_object(context_file), data), output_file)
    return group_names


def value_request(
    files: MarketFiles, task_file: FilePath, request: ValuationRequest, tariff: Tariff
) -> Valuation:
    """Value one mix, or search for the best."""
    return load_valuator(files.context, task_file).value(load_market(files), request, tariff)


def rank_sellers(
    files: MarketFiles, task_file: FilePath, seller_ids: Sequence[str], tariff: Tariff
) -> list[tuple[Valuation, float]]:
    """Return the valuation and the distance of each seller alone, in the order of `seller_ids`."""
    valuator, market = load_valuator(files.context, task_file), load_market(files)
    valuations = valuator.rank_sellers(market, seller_ids, tariff)
    distances = valuator.compute_distances(market, seller_ids)
    return list(zip(valuations, map(float, distances), strict=True))
