"""The time of the work on the market's index alone, in one process with an embedded store.

The sellers are a few of the market's, with displaced moments. Their entries are published directly,
so no profile is built and a market of 40,000 fits one machine.
"""

import argparse
import asyncio
import json
import os
import time
from collections.abc import Awaitable
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.load import large_market, workload
from lattice_exchange.exchange.market.copy_tests import CopyTest
from lattice_exchange.exchange.market.index_entries import IndexEntry
from lattice_exchange.exchange.market.worker_state import load_market
from lattice_exchange.simulation.evidence import build_simulated_market
from lattice_exchange.simulation.market_directory import MarketDirectory, format_seller_id
from lattice_exchange.store.sqlite import SqliteStore
from lattice_exchange.valuation.estimation.seller_features import FeatureBuilder, SellerFeatures
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile_blocks import split_into_blocks
from lattice_exchange.valuation.pricing.screening import Screening
from lattice_exchange.valuation.tasks.task import prepare_task
from testing.synthetic_cache import ProfileGenerator, SyntheticListings, SyntheticNode

_TEMPLATE_COUNT = 32


async def publish_entries(
    node: SyntheticNode, listings: SyntheticListings, generator: ProfileGenerator, count: int
) -> None:
    """List `count` sellers, each with an entry and a test that found no copy."""
    for indices in split_into_blocks(range(count)):
        profiles = list(map(generator.draw_profile, indices))
        # Only their IDs are read again, and their arrays would take 600 KB each.
        listings.list_profiles(
            *(replace(x, fingerprint=None, quantized_embedding=None) for x in profiles)
        )
        for profile in profiles:
            key = profile.seller_id
            inputs = listings.create_query(listings.catalogue.listings[key]).inputs
            entry = IndexEntry.from_profile(profile, __file__)
            test = CopyTest(inputs.compute_table_id(), count, (), {})
            for owner, input_id, value in (
                (node.index_builder, inputs.compute_profile_id(), entry),
                (node.copy_tester, test.table_id, test),
            ):
                owner.published.publish_result(key, input_id, msgspec.msgpack.encode(value))
        await node.index_builder.published.wait_for_writes()
        await node.copy_tester.published.wait_for_writes()


async def measure_index(
    generator: ProfileGenerator, session: TaskSession, directory: Path, seller_count: int
) -> dict[str, float]:
    """Return the CPU seconds of each step, and the size of the index."""
    figures = {"sellers": seller_count}

    async def measure_step(name: str, step: Awaitable[object]) -> object:
        started_at = time.process_time()
        result = await step
        figures[name] = round(time.process_time() - started_at, 3)
        return result

    async def compute_features() -> None:
        parts = FeatureBuilder(session).list_features(load_market(snapshot.files))
        next(
            Screening(
                SellerFeatures.select_sellers(parts, sorted(snapshot.profiles))
            ).iterate_rounds()
        )

    store, listings = await SqliteStore.open(directory / "store.db"), SyntheticListings()
    node = SyntheticNode(listings, store, directory)
    await publish_entries(node, listings, generator, seller_count)
    await measure_step("empty_start", node.refresh_snapshot())
    listings.list_profiles(generator.draw_profile(seller_count // 2))
    await measure_step("change_index", node.refresh_index())
    snapshot = await measure_step("change_copy_test", node.refresh_snapshot())
    for name in ("features_of_new_task", "features_of_known_task"):
        await measure_step(name, compute_features())
    await store.close()
    megabytes = round(sum(map(os.path.getsize, (block.file for block in snapshot.blocks))) / 1e6)
    return figures | {"megabytes": megabytes}


def main() -> None:
    """Print one JSON line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True)
    parser.add_argument("--state", type=Path, required=True, help="a new directory")
    parser.add_argument("--sellers", type=int, default=40_000)
    arguments = parser.parse_args()
    arguments.state.mkdir(parents=True)
    root, random = arguments.market, np.random.default_rng(0)
    context = large_market.load_context(root)
    indices = range(_TEMPLATE_COUNT)
    evidence = {format_seller_id(x): large_market.load_seller_evidence(root, x) for x in indices}
    templates = list(build_simulated_market(context, evidence).profiles.values())
    data = workload.read_task_data(MarketDirectory(root), "b0000", workload.MODELS[0])
    session = TaskSession(prepare_task(context, data))
    steps = measure_index(
        ProfileGenerator(templates, random), session, arguments.state, arguments.sellers
    )
    print(json.dumps(asyncio.run(steps)))


if __name__ == "__main__":
    main()
