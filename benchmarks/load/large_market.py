"""Simulates the evidence of more sellers than a market directory has, without storing their tables.

Each seller's sketch and pilots are kept in the directory's `evidence`: 650 KB at 768 features.
"""

import argparse
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.load import replay
from benchmarks.load.markets.generation import MARKET_SPECS, Stream, create_market, draw_table
from lattice_exchange.simulation.cluster.options import get_core_count
from lattice_exchange.simulation.evidence import SellerEvidence, simulate_evidence
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket
from lattice_exchange.simulation.market_directory import (
    MarketDirectory,
    MarketManifest,
    format_seller_id,
)
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.statistics.context import MarketContext
from testing.caching import load_or_compute

# In deviations of the sampling error.
_DISPLACEMENT = 3.0


@cache
def load_context(root: Path) -> MarketContext:
    """Return the context of the market directory `root`."""
    return replay.load_context(MarketDirectory(root))


def load_seller_evidence(root: Path, index: int) -> SellerEvidence:
    """Return the evidence of the seller with `index`. Further sellers repeat the first sizes."""
    seller_id = format_seller_id(index)

    def simulate_seller() -> SellerEvidence:
        manifest, context = MarketDirectory(root).read_manifest(), load_context(root)
        row_counts = [seller.row_count for seller in manifest.sellers.values()]
        features, labels = _draw_seller_rows(manifest, index, row_counts[index % len(row_counts)])
        table = build_table(context.transform, features.astype(np.float16), labels)
        noise = np.random.default_rng(zlib.crc32(seller_id.encode()))
        return simulate_evidence(context, seller_id, table, noise)

    return load_or_compute(root / "evidence" / seller_id, simulate_seller)


def repeat_evidence(root: Path, index: int, distinct_count: int) -> SellerEvidence:
    """Like `load_seller_evidence`, but later sellers repeat the first with displaced moments."""
    sketch, pilots = load_seller_evidence(root, index % distinct_count)
    if index < distinct_count:
        return sketch, pilots
    seller_id, random = format_seller_id(index), np.random.default_rng(index)
    variance = np.einsum("cii->i", sketch.second_moments).mean() / sketch.counts.sum()

    def displace(totals: np.ndarray, row_variance: float, noise_variance: float) -> np.ndarray:
        """Two independent tables differ by twice the noise, and by at least the sampling error."""
        variances = 2 * noise_variance + _DISPLACEMENT**2 * row_variance * sketch.counts
        offsets = (random.standard_normal(totals.shape).T * np.sqrt(variances)).T
        return totals + (offsets if totals.ndim == 2 else (offsets + offsets.mT) / 2**0.5)

    sketch = replace(
        sketch,
        sums=displace(sketch.sums, variance, sketch.sum_noise_variance),
        second_moments=displace(sketch.second_moments, variance**2, sketch.moment_noise_variance),
    )
    return sketch, [
        msgspec.structs.replace(x, pilot_id=f"{x.pilot_id}-{index}", seller_ids=(seller_id,))
        for x in pilots
    ]


def _draw_seller_rows(
    manifest: MarketManifest, index: int, row_count: int
) -> tuple[np.ndarray, np.ndarray]:
    if manifest.source in MARKET_SPECS:
        market = create_market(manifest.source, seed=manifest.seed)
        random = market.create_random(Stream.SELLER_ROWS, index)
        return draw_table(market.draw_seller_site(index), row_count, random)[:2]
    source = SyntheticMarket(MarketSpec(family=manifest.source, seed=manifest.seed))
    site, random = source.draw_seller_site(index)
    return tuple(map(np.concatenate, zip(*site.sample_blocks(row_count, random), strict=True)))


def _store_evidence(root: Path, index: int) -> None:
    load_seller_evidence(root, index)


def main() -> None:
    """Simulate the sellers that have no evidence yet, on all cores."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True, help="a generated market directory")
    parser.add_argument("--sellers", type=int, default=4_000)
    arguments = parser.parse_args()
    load_context(arguments.market)
    with ProcessPoolExecutor(get_core_count()) as executor:
        list(executor.map(partial(_store_evidence, arguments.market), range(arguments.sellers)))


if __name__ == "__main__":
    main()
