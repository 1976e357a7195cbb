"""Draws the tables of a workload's market on demand, and writes market directories."""

import itertools
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from enum import IntEnum
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.load.markets.patients import DIAGNOSIS, SCREENING, PatientPopulation
from benchmarks.load.markets.rows import Population, Rows, Site, concatenate_rows
from benchmarks.load.markets.wide import AgedPopulation, WidePopulation
from lattice_exchange.simulation.market_directory import (
    MarketDirectory,
    MarketManifest,
    SellerSummary,
    format_buyer_id,
    format_seller_id,
    write_table,
)

BLOCK_ROW_COUNT = 8_192


@dataclass(frozen=True, kw_only=True)
class MarketSpec:
    """The sizes of a market. Each pair is the range of a log-uniform row count.

    Sellers' sizes follow a power law from the upper to the lower end of `seller_rows`. Only `aged`
    has a second `encoder_version`.
    """

    name: str
    train_rows: tuple[int, int]
    validation_rows: tuple[int, int]
    test_row_count: int
    reference_row_count: int
    seller_count: int = 400
    seller_rows: tuple[int, int] = (20_000, 2_000_000)
    buyer_count: int = 60
    seed: int = 0
    encoder_version: int = 1


MARKET_SPECS = {
    "wide": MarketSpec(
        name="wide",
        train_rows=(2_000, 20_000),
        validation_rows=(2_700, 2_700),
        test_row_count=20_000,
        reference_row_count=2_000,
    ),
    "diagnosis": MarketSpec(
        name="diagnosis",
        train_rows=(5_000, 30_000),
        validation_rows=(1_500, 5_000),
        test_row_count=18_000,
        reference_row_count=3_000,
    ),
    "screening": MarketSpec(
        name="screening",
        train_rows=(50_000, 400_000),
        validation_rows=(40_000, 120_000),
        test_row_count=40_000,
        reference_row_count=4_000,
    ),
}
MARKET_SPECS["aged"] = replace(MARKET_SPECS["wide"], name="aged")
_POPULATIONS: dict[str, Callable[[MarketSpec, np.random.Generator], Population]] = {
    "wide": lambda _, random: WidePopulation(random),
    "diagnosis": lambda _, random: PatientPopulation(DIAGNOSIS, random),
    "screening": lambda _, random: PatientPopulation(SCREENING, random),
    "aged": lambda spec, random: AgedPopulation(random, spec.encoder_version),
}


class Stream(IntEnum):
    """Independent random streams of one market."""

    POPULATION = 0
    REFERENCE = 1
    SELLER_SITE = 2
    SELLER_SIZES = 3
    SELLER_ROWS = 4
    BUYER_SITE = 5
    BUYER_ROWS = 6
    TEST_ROWS = 7
    TASKS = 8


class WorkloadMarket:
    """The parties of one market. A party's site depends only on the name, seed and its index.

    Attributes:
        seller_row_counts: The size of each seller's first table, by index.
    """

    def __init__(self, spec: MarketSpec) -> None:
        self.spec = spec
        self.population = _POPULATIONS[spec.name](spec, self.create_random(Stream.POPULATION))
        min_count, max_count = spec.seller_rows
        positions = np.log(np.arange(1, spec.seller_count + 1)) / np.log(max(2, spec.seller_count))
        row_counts = (max_count * (min_count / max_count) ** positions).round().astype(int)
        self.seller_row_counts = self.create_random(Stream.SELLER_SIZES).permutation(row_counts)

    def create_random(self, stream: Stream, *indices: int) -> np.random.Generator:
        """Return the generator of `stream` and `indices`."""
        sequence = np.random.SeedSequence(self.spec.seed, spawn_key=(int(stream), *indices))
        return np.random.Generator(np.random.SFC64(sequence))

    def draw_seller_site(self, index: int) -> Site:
        """Return the distribution of a seller's rows."""
        return self.population.draw_seller_site(self.create_random(Stream.SELLER_SITE, index))

    def draw_buyer_sites(self, index: int) -> tuple[Site, Site]:
        """Return the distribution of a buyer's tasks, and that of its test rows."""
        return self.population.draw_buyer_sites(self.create_random(Stream.BUYER_SITE, index))

    def iterate_seller_blocks(self, index: int) -> Iterator[Rows]:
        """Yield a seller's first table."""
        random = self.create_random(Stream.SELLER_ROWS, index)
        return iterate_blocks(self.draw_seller_site(index), self.seller_row_counts[index], random)

    def draw_buyer_rows(self, index: int, draw_index: int = 0) -> tuple[Rows, Rows]:
        """Return training and validation rows. Each `draw_index` has other sizes and patients."""
        site = self.draw_buyer_sites(index)[0]
        random = self.create_random(Stream.BUYER_ROWS, index, draw_index)
        train, validation = (
            draw_table(site, round(low * (high / low) ** random.random()), random)
            for low, high in (self.spec.train_rows, self.spec.validation_rows)
        )
        return train, validation

    def draw_test_rows(self, index: int) -> Rows:
        """Return rows of a buyer's site that no task has."""
        random = self.create_random(Stream.TEST_ROWS, index)
        return draw_table(self.draw_buyer_sites(index)[1], self.spec.test_row_count, random)

    def draw_reference_rows(self) -> Rows:
        """Return the public reference set."""
        random = self.create_random(Stream.REFERENCE)
        site = self.population.draw_reference_site(random)
        return draw_table(site, self.spec.reference_row_count, random)._replace(patients=None)

    def write_seller(self, directory: MarketDirectory, index: int) -> None:
        """Stream a seller's table to disk. A table with patients also gets record IDs."""
        row_count, path = (
            self.seller_row_counts[index],
            directory.get_seller_path(format_seller_id(index)),
        )
        write_blocks(path, self.iterate_seller_blocks(index), int(row_count), first_record_id=0)

    def write_buyer(self, directory: MarketDirectory, index: int) -> None:
        """Write a buyer's first training and validation rows, and `test.npz` beside them."""
        tables = (*self.draw_buyer_rows(index), self.draw_test_rows(index))
        train_path = directory.get_buyer_path(format_buyer_id(index), "train")
        for split, rows in zip(("train", "validation", "test"), tables, strict=True):
            write_rows(train_path.with_stem(split), rows)


def create_market(name: str, **fields) -> WorkloadMarket:
    """Return the market of `MARKET_SPECS[name]`, with other values for `fields` of its spec."""
    return WorkloadMarket(replace(MARKET_SPECS[name], **fields))


def write_market(market: WorkloadMarket, output_directory: Path) -> MarketDirectory:
    """Write the market directory, with a thread for each core."""
    directory, spec = MarketDirectory(Path(output_directory)), market.spec
    directory.require_no_market()
    seller_indices, buyer_indices = range(spec.seller_count), range(spec.buyer_count)
    largest_first = sorted(seller_indices, key=lambda index: -market.seller_row_counts[index])
    write_rows(directory.reference_path, market.draw_reference_rows())
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = [executor.submit(market.write_seller, directory, x) for x in largest_first]
        futures += [executor.submit(market.write_buyer, directory, x) for x in buyer_indices]
    for future in futures:
        future.result()
    sellers = {
        format_seller_id(index): SellerSummary(
            int(row_count), round(site.label_error_rate, 4), site.has_systematic_errors
        )
        for index, row_count in enumerate(market.seller_row_counts)
        for site in [market.draw_seller_site(index)]
    }
    manifest = MarketManifest(
        source=spec.name,
        seed=spec.seed,
        width=market.population.width,
        class_count=market.population.class_count,
        sellers=sellers,
        buyer_ids=list(map(format_buyer_id, buyer_indices)),
    )
    directory.write_manifest(manifest)
    return directory


def iterate_blocks(site: Site, row_count: int, random: np.random.Generator) -> Iterator[Rows]:
    """Yield `row_count` rows of `site` in blocks of bounded size."""
    for start in range(0, row_count, BLOCK_ROW_COUNT):
        yield site.draw_rows(min(BLOCK_ROW_COUNT, row_count - start), random)


def draw_table(site: Site, row_count: int, random: np.random.Generator) -> Rows:
    """Return `row_count` rows of `site`."""
    return concatenate_rows(list(iterate_blocks(site, row_count, random)))


def write_rows(path: Path, rows: Rows) -> None:
    """Write `rows` as an NPZ file."""
    write_blocks(path, iter([rows]), len(rows.labels))


def write_blocks(
    path: Path, blocks: Iterator[Rows], row_count: int, *, first_record_id: int | None = None
) -> None:
    """Stream `row_count` rows into an NPZ file. Only rows with patients can get record IDs."""
    first_block = next(blocks)
    # `write_table` writes this array after it has consumed the blocks, which fill it.
    patients = None if first_block.patients is None else np.empty(row_count, np.int64)
    has_record_ids = patients is not None and first_record_id is not None

    def iterate_pairs() -> Iterator[tuple[np.ndarray, np.ndarray]]:
        start = 0
        for block in itertools.chain([first_block], blocks):
            if patients is not None:
                patients[start : start + len(block.labels)] = block.patients
            start += len(block.labels)
            yield block.features, block.labels

    write_table(
        path,
        iterate_pairs(),
        shape=(row_count, first_block.features.shape[1]),
        dtype=np.float16,
        patients=patients,
        record_ids=first_record_id + np.arange(row_count) if has_record_ids else None,
    )
