"""A corpus market: its parties' tables, loaded on demand."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, Self, get_args

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.ground_truth import LabelledRows
from lattice_exchange.simulation.market_directory import MarketDirectory, write_table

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

    def write_file(self, path: Path) -> None:
        """Write the table as a market directory holds it."""
        features = self.load_features()
        patients = self.image_indices if self.declares_patients else None
        blocks = [(features, self.labels)]
        write_table(path, blocks, shape=features.shape, dtype=features.dtype, patients=patients)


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


@dataclass(frozen=True)
class CorpusMarket:
    """The parties of one market. Classes with adjacent indices are similar, if any are."""

    name: str
    width: int
    class_count: int
    reference: Table
    sellers: dict[str, Table]
    buyers: dict[str, Buyer]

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
