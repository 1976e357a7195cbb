"""Seeded synthetic markets."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import Literal

import numpy as np

from lattice_exchange.datasets.limits import MAX_ROW_COUNT
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import DEFAULT_FAMILY, FAMILIES
from lattice_exchange.simulation.market_directory import (
    MAX_BUYER_COUNT,
    MAX_SELLER_COUNT,
    MarketDirectory,
    MarketManifest,
    SellerSummary,
    format_buyer_id,
    format_seller_id,
    require_range,
    write_table,
)

_GROUP_QUANTILES = (0.6, 0.9)
_MAX_BUYER_ROW_COUNT = 200_000


@dataclass(frozen=True, kw_only=True)
class MarketSpec:
    """Parameters of a synthetic market.

    A party's distribution depends only on `family`, `seed` and its index, so a larger market
    extends a smaller one.

    Attributes:
        family: A key of `FAMILIES`.
        seed: Seed of the population and of every row.
        seller_count: Number of sellers.
        min_seller_rows: Lower end of the log-uniform seller sizes.
        max_seller_rows: Upper end of the log-uniform seller sizes.
        seller_row_counts: Explicit sizes of the first sellers.
        buyer_count: Number of buyers.
        min_train_rows: Lower end of the log-uniform training set sizes.
        max_train_rows: Upper end of the log-uniform training set sizes.
        validation_rows: Size of each validation set.
        reference_rows: Size of the public reference set.
        include_groups: Whether validation sets get a `groups` array of three subgroups.
        dtype: Storage type of the features.
    """

    family: str = DEFAULT_FAMILY
    seed: int = 0
    seller_count: int = 12
    min_seller_rows: int = 20_000
    max_seller_rows: int = 200_000
    seller_row_counts: tuple[int, ...] = ()
    buyer_count: int = 4
    min_train_rows: int = 300
    max_train_rows: int = 1_000
    validation_rows: int = 3_000
    reference_rows: int = 2_000
    include_groups: bool = False
    dtype: Literal["float16", "float32"] = "float16"

    def __post_init__(self) -> None:
        if self.family not in FAMILIES:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"family must be one of {', '.join(FAMILIES)}, got {self.family!r}",
            )
        require_range("seed", self.seed, 0, 2**63 - 1)
        min_seller_count = max(1, len(self.seller_row_counts))
        require_range("seller_count", self.seller_count, min_seller_count, MAX_SELLER_COUNT)
        require_range("max_seller_rows", self.max_seller_rows, 1, MAX_ROW_COUNT)
        require_range("min_seller_rows", self.min_seller_rows, 1, self.max_seller_rows)
        for row_count in self.seller_row_counts:
            require_range("seller_row_counts", row_count, 1, MAX_ROW_COUNT)
        require_range("buyer_count", self.buyer_count, 0, MAX_BUYER_COUNT)
        require_range("max_train_rows", self.max_train_rows, 1, _MAX_BUYER_ROW_COUNT)
        require_range("min_train_rows", self.min_train_rows, 1, self.max_train_rows)
        require_range("validation_rows", self.validation_rows, 1, _MAX_BUYER_ROW_COUNT)
        require_range("reference_rows", self.reference_rows, 200, _MAX_BUYER_ROW_COUNT)


class _Stream(IntEnum):
    """Independent random streams of one market."""

    POPULATION = 0
    REFERENCE = 1
    SELLER = 2
    SELLER_SIZE = 3
    BUYER = 4


class SyntheticMarket:
    """The parties of one synthetic market, drawn on demand."""

    def __init__(self, spec: MarketSpec) -> None:
        self.spec = spec
        self.family = FAMILIES[spec.family](self._create_random(_Stream.POPULATION))

    def get_seller_row_count(self, index: int) -> int:
        """Return the size of the seller with the zero-based `index`."""
        if index < len(self.spec.seller_row_counts):
            return self.spec.seller_row_counts[index]
        random = self._create_random(_Stream.SELLER_SIZE, index)
        return _draw_log_uniform(random, self.spec.min_seller_rows, self.spec.max_seller_rows)

    def draw_seller_site(self, index: int) -> tuple[sites.Site, np.random.Generator]:
        """Return one seller's distribution, and the generator of its rows."""
        random = self._create_random(_Stream.SELLER, index)
        return sites.draw_seller_site(self.family, random), random

    def write_seller(self, directory: MarketDirectory, index: int) -> SellerSummary:
        """Stream one seller's table to disk."""
        site, random = self.draw_seller_site(index)
        row_count = self.get_seller_row_count(index)
        blocks = site.sample_blocks(row_count, random)
        write_table(
            directory.get_seller_path(format_seller_id(index)),
            ((features, labels.astype(np.int16)) for features, labels in blocks),
            shape=(row_count, self.family.width),
            dtype=self.spec.dtype,
        )
        error_rate = 1 - site.class_probabilities @ np.diag(site.label_errors.transitions)
        return SellerSummary(
            row_count, round(float(error_rate), 4), site.label_errors.is_systematic
        )

    def write_buyer(self, directory: MarketDirectory, index: int) -> None:
        """Write one buyer's training and validation sets, drawn from the same site."""
        spec, buyer_id = self.spec, format_buyer_id(index)
        random = self._create_random(_Stream.BUYER, index)
        site = sites.draw_buyer_site(self.family, random)
        train_row_count = _draw_log_uniform(random, spec.min_train_rows, spec.max_train_rows)
        train = site.sample_rows(train_row_count, random)
        self._write_rows(directory.get_buyer_path(buyer_id, "train"), *train)
        features, labels = site.sample_rows(spec.validation_rows, random)
        groups = _assign_groups(features) if spec.include_groups else None
        self._write_rows(directory.get_buyer_path(buyer_id, "validation"), features, labels, groups)

    def write_reference(self, directory: MarketDirectory) -> None:
        """Write the public reference set, which has every class."""
        random = self._create_random(_Stream.REFERENCE)
        site = sites.draw_reference_site(self.family, random)
        class_count = len(site.class_probabilities)
        labels = random.choice(class_count, self.spec.reference_rows, p=site.class_probabilities)
        labels[:class_count] = np.arange(class_count)
        self._write_rows(directory.reference_path, site.sample_features(labels, random), labels)

    def _write_rows(
        self, path: Path, features: FloatArray, labels: IntArray, groups: IntArray | None = None
    ) -> None:
        blocks = [(features, labels.astype(np.int16))]
        shape = (len(labels), self.family.width)
        write_table(path, blocks, shape=shape, dtype=self.spec.dtype, groups=groups)

    def _create_random(self, stream: _Stream, index: int = 0) -> np.random.Generator:
        sequence = np.random.SeedSequence(self.spec.seed, spawn_key=(int(stream), index))
        return np.random.Generator(np.random.SFC64(sequence))


def generate_market(
    output_directory: Path,
    spec: MarketSpec,
    *,
    worker_count: int | None = None,
    report_progress: Callable[[int, int], None] | None = None,
) -> MarketManifest:
    """Write the market that `spec` describes.

    Args:
        output_directory: Created if missing. It must not hold a market already.
        spec: The market's parameters.
        worker_count: Sellers written concurrently; defaults to the CPU count. It does not affect
            the output.
        report_progress: Called with the written and the total number of seller rows.
    """
    directory = MarketDirectory(Path(output_directory))
    directory.require_no_market()
    market = SyntheticMarket(spec)
    market.write_reference(directory)
    for index in range(spec.buyer_count):
        market.write_buyer(directory, index)
    indices = range(spec.seller_count)
    total_row_count = sum(map(market.get_seller_row_count, indices))
    written_row_count = 0
    sellers = {}
    # NumPy and zlib release the GIL, so threads run in parallel.
    with ThreadPoolExecutor(worker_count or os.cpu_count()) as executor:
        summaries = executor.map(lambda index: market.write_seller(directory, index), indices)
        for index, summary in enumerate(summaries):
            sellers[format_seller_id(index)] = summary
            written_row_count += summary.row_count
            if report_progress is not None:
                report_progress(written_row_count, total_row_count)
    manifest = MarketManifest(
        source=spec.family,
        seed=spec.seed,
        width=market.family.width,
        class_count=len(market.family.class_prior),
        sellers=sellers,
        buyer_ids=[format_buyer_id(index) for index in range(spec.buyer_count)],
    )
    directory.write_manifest(manifest)
    return manifest


def _draw_log_uniform(random: np.random.Generator, minimum: int, maximum: int) -> int:
    return round(float(minimum * (maximum / minimum) ** random.random()))


def _assign_groups(features: FloatArray) -> IntArray:
    """Split rows 60:30:10 along the first feature, so that subgroups differ in distribution."""
    ranks = np.argsort(np.argsort(features[:, 0], kind="stable")) / len(features)
    return np.digitize(ranks, _GROUP_QUANTILES).astype(np.int16)
