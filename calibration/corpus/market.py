"""A corpus market: its parties' tables, loaded on demand."""

import hashlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal, Self, get_args

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.ground_truth import LabelledRows
from lattice_exchange.simulation.market_directory import (
    MarketDirectory,
    format_buyer_id,
    format_seller_id,
    write_table,
)

Split = Literal["validation", "small_validation", "test"]
SPLITS: tuple[Split, ...] = get_args(Split)
SMALL_VALIDATION_ROW_COUNT = 600
LARGE_SELLER_ROW_COUNT = 20_000
LEAN_SELLER_COUNT = 5


@dataclass(frozen=True)
class Table:
    """One party's rows, in random order.

    Attributes:
        fingerprint: Identifies the rows without depending on the rounding of their features.
        labels: The recorded class indices.
        load_features: Returns float16 features of shape (row_count, width).
        label_error_rate: The share of wrong labels.
        image_indices: Each row's source image, if the rows are real.
        declares_patients: Whether the table's file has `image_indices` as its patient column.
    """

    fingerprint: str
    labels: IntArray
    load_features: Callable[[], FloatArray]
    label_error_rate: float = 0.0
    image_indices: IntArray | None = None
    declares_patients: bool = False

    def load_rows(self) -> LabelledRows:
        """Return float32 features and the labels."""
        return self.load_features().astype("float32"), self.labels

    def take_first_rows(self, row_count: int) -> Self:
        """Return the features and labels of the first `row_count` rows."""
        return type(self)(
            f"{self.fingerprint}:{row_count}",
            self.labels[:row_count],
            lambda: self.load_features()[:row_count],
        )

    def select_rows(self, indices: IntArray) -> Self:
        """Return the rows at `indices`."""
        return replace(
            self,
            fingerprint=self._derive_fingerprint(f"rows {indices.tolist()}"),
            labels=self.labels[indices],
            load_features=lambda: self.load_features()[indices],
            image_indices=None if self.image_indices is None else self.image_indices[indices],
        )

    def replace_labels(self, labels: IntArray, added_error_rate: float = 0.0) -> Self:
        """Return the rows with `labels`, which corrupt `added_error_rate` of the current ones."""
        return replace(
            self,
            fingerprint=self._derive_fingerprint(f"labels {labels.tolist()}"),
            labels=labels,
            label_error_rate=1 - (1 - self.label_error_rate) * (1 - added_error_rate),
        )

    def map_features(
        self, function: Callable[[FloatArray, np.random.Generator], FloatArray], *parameters: float
    ) -> Self:
        """Return a table that applies `function` to a float32 copy of the features on each load.

        `parameters` identify `function` in the fingerprint, which also seeds its generator.
        """
        fingerprint = self._derive_fingerprint(" ".join(f"{value:.4g}" for value in parameters))

        def load_features() -> FloatArray:
            random = np.random.default_rng(int(fingerprint, 16))
            return function(self.load_rows()[0], random).astype(np.float16)

        return replace(self, fingerprint=fingerprint, load_features=load_features)

    def write_file(self, path: Path) -> None:
        """Write the table as a market directory holds it."""
        features = self.load_features()
        patients = self.image_indices if self.declares_patients else None
        blocks = [(features, self.labels)]
        write_table(path, blocks, shape=features.shape, dtype=features.dtype, patients=patients)

    def _derive_fingerprint(self, change: str) -> str:
        return hashlib.sha256(f"{self.fingerprint} {change}".encode()).hexdigest()


TableMap = Callable[[Table], Table]


@dataclass(frozen=True)
class Buyer:
    """Three sets from one distribution, which share no patient."""

    train: Table
    validation: Table
    test: Table

    def get_split(self, split: Split) -> Table:
        """Return the rows that `split` scores."""
        if split == "small_validation":
            return self.validation.take_first_rows(SMALL_VALIDATION_ROW_COUNT)
        return self.validation if split == "validation" else self.test

    def map_tables(self, change_table: TableMap) -> Self:
        """Apply `change_table` to each set."""
        return type(self)(*map(change_table, (self.train, self.validation, self.test)))


@dataclass(frozen=True)
class TaskDistribution:
    """How the tasks of a randomized layout are drawn: one of each model kind for each buyer.

    Attributes:
        mix_shares: For each buyer, each mix's share of the sellers, rounded up to one or more.
        logistic_penalty_ranges: `l2_penalty` is log-uniform in one of these.
        group_probability: That a buyer's labels group the classes.
        fixed_share_probability: That a buyer has a fixed share of the loss.
    """

    mix_shares: tuple[tuple[float, ...], ...] = ((0, 0, 1), (0, 0, 0.5))
    hidden_units: tuple[int, ...] = (32, 64, 64, 64, 128, 128, 128, 256)
    logistic_penalty_ranges: tuple[tuple[float, float], ...] = ((0.3, 300),)
    mlp_penalty_ranges: tuple[tuple[float, float], ...] = ((0.3, 30),)
    class_weight_probability: float = 0.15
    group_probability: float = 0.1
    fixed_share_probability: float = 0.08
    specificities: tuple[float, ...] = (*(0.8, 0.9, 0.95) * 4, 0.98, 0.99, 0.999)


@dataclass(frozen=True)
class CorpusMarket:
    """The parties of one market. Classes with adjacent indices are similar, if any are.

    Attributes:
        task_distribution: Set if and only if the layout is randomized.
        positive_class: The positive class of all tasks, if the market determines it.
    """

    name: str
    width: int
    class_count: int
    reference: Table
    sellers: dict[str, Table]
    buyers: dict[str, Buyer]
    task_distribution: TaskDistribution | None = None
    positive_class: int | None = None

    @classmethod
    def from_parties(
        cls,
        name: str,
        width: int,
        class_count: int,
        reference: Table,
        sellers: Iterable[Table],
        buyers: Iterable[Buyer],
    ) -> Self:
        """Assign consecutive IDs to `sellers` and `buyers`."""
        sellers_by_id = {format_seller_id(index): table for index, table in enumerate(sellers)}
        buyers_by_id = {format_buyer_id(index): buyer for index, buyer in enumerate(buyers)}
        return cls(name, width, class_count, reference, sellers_by_id, buyers_by_id)

    @property
    def is_lean(self) -> bool:
        """Whether the tasks have only a few mixes, and no search or tuned alternative."""
        return self.task_distribution is not None or len(self.sellers) == LEAN_SELLER_COUNT

    def map_sellers(self, change_table: TableMap) -> Self:
        """Apply `change_table` to each seller's table."""
        return replace(
            self, sellers={key: change_table(table) for key, table in self.sellers.items()}
        )

    def map_buyers(self, change_table: TableMap) -> Self:
        """Apply `change_table` to each set of each buyer."""
        buyers = {key: buyer.map_tables(change_table) for key, buyer in self.buyers.items()}
        return replace(self, buyers=buyers)

    def map_tables(self, change_table: TableMap) -> Self:
        """Apply `change_table` to the tables of all parties."""
        market = self.map_sellers(change_table).map_buyers(change_table)
        return replace(market, reference=change_table(self.reference))

    def write_directory(self, root: Path, seller_ids: Iterable[str] | None = None) -> None:
        """Write a market directory with `seller_ids`, by default all sellers."""
        directory = MarketDirectory(root)
        directory.require_no_market()
        self.reference.write_file(directory.reference_path)
        for seller_id in self.sellers if seller_ids is None else seller_ids:
            self.sellers[seller_id].write_file(directory.get_seller_path(seller_id))
        for buyer_id, buyer in self.buyers.items():
            train_path = directory.get_buyer_path(buyer_id, "train")
            buyer.train.write_file(train_path)
            for split in SPLITS:
                buyer.get_split(split).write_file(train_path.with_stem(split))
