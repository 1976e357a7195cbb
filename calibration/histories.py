"""Sellers whose table changed after its evidence was released, drawn at random.

Appends and erasures end in the corpus's table, so its ground truth applies. Only a history that
changes the final rows needs new trainings.
"""

import zlib
from dataclasses import dataclass, field, replace
from typing import Literal

import numpy as np

from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.market import Table
from calibration.simulate import MarketSimulation, select_rows
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.simulation.evidence import PILOT_RHO, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.types import MAX_ERASED_SHARE, ReleasedSketch

HistoryKind = Literal[
    "append", "new_classes", "relabelled_append", "erasure", "selective_erasure", "duplicates"
]

# A history with new trainings keeps at most this many rows, which bounds their cost.
_MAX_RETRAINED_ROW_COUNT = 30_000
_MIN_FIRST_SHARE, _MAX_FIRST_SHARE = 0.1, 0.8
_MAX_DUPLICATE_ALLOWANCE = 8
# The share of the pilot budget that the first generation leaves.
_SECOND_GENERATION_SHARE = 0.4


@dataclass(frozen=True)
class History:
    """A listing's evidence.

    Attributes:
        segments: The sketches, oldest first. The pilots trained on the first one's rows.
        row_indices: With `labels`, the final table in rows of the corpus's. Empty if unchanged.
    """

    segments: list[ReleasedSketch]
    pilots: list[PilotResult]
    row_indices: IntArray = field(default_factory=lambda: np.zeros(0, int))
    labels: IntArray = field(default_factory=lambda: np.zeros(0, int))

    def build_final_table(self, table: Table) -> Table:
        """Return the rows that training would use, given the corpus's `table`."""
        if not len(self.row_indices):
            return table
        return table.select_rows(self.row_indices).replace_labels(self.labels)


def get_history(simulation: MarketSimulation, seller_id: str, kind: HistoryKind) -> History:
    """Return a cached history of `seller_id`. The arguments are its seed."""
    return simulation.get_or_compute(
        f"{seller_id}-{kind}{simulation.suffix}",
        lambda: _HistorySimulator(simulation, seller_id, kind).simulate_history(),
    )


class _HistorySimulator:
    def __init__(self, simulation: MarketSimulation, seller_id: str, kind: HistoryKind) -> None:
        self._simulation, self._seller_id, self._kind = simulation, seller_id, kind
        seed = zlib.crc32(f"{simulation.name} {seller_id} {kind}".encode())
        self._random, self._class_count = np.random.default_rng(seed), simulation.market.class_count
        rows = simulation.market.sellers[seller_id].load_rows()
        self._table, self._labels = build_table(simulation.context.transform, *rows), rows[1]

    def simulate_history(self) -> History:
        random, rows = self._random, np.arange(len(self._labels))
        first_share = draw_log_uniform(random, _MIN_FIRST_SHARE, _MAX_FIRST_SHARE)
        if self._kind == "erasure":
            return self._simulate_erasure(first_share)
        if self._kind == "selective_erasure":
            return self._simulate_selective_erasure(0.7 * first_share)
        if self._kind == "duplicates":
            return self._simulate_duplicates()
        if self._kind == "new_classes":
            rows = np.argsort(random.permutation(self._class_count)[self._labels], kind="stable")
            return self._simulate_append(rows, self._labels[rows], 1 - first_share)
        if self._kind == "append":
            return self._simulate_append(rows, self._labels, first_share)
        rows = rows[:_MAX_RETRAINED_ROW_COUNT]
        first, appended = np.split(self._labels[rows], [int(first_share * len(rows))])
        labels = np.r_[first, self._corrupt_labels(appended)]
        history = self._simulate_append(rows, labels, first_share)
        return replace(history, row_indices=rows, labels=labels)

    def _simulate_append(self, rows: IntArray, labels: IntArray, first_share: float) -> History:
        count = int(first_share * len(rows))
        first, appended = (
            self._simulate_sketch(rows[part], labels[part])
            for part in (slice(count), slice(count, None))
        )
        return History(
            [first, appended], self._simulate_pilots(rows[:count], labels[:count], first, PILOT_RHO)
        )

    def _simulate_erasure(self, remaining_share: float) -> History:
        """The erased rows repeat the table's. In half of the histories their labels were wrong."""
        random, row_count = self._random, len(self._labels)
        # Erasures that leave few rows have the largest errors, and the corpus has few such tables.
        is_truncated = random.random() < 0.5
        count = int(remaining_share * min(row_count, _MAX_RETRAINED_ROW_COUNT))
        rows = np.arange(count if is_truncated else row_count)
        erased = np.arange(len(rows), int(len(rows) / remaining_share)) % row_count
        erased_labels = self._labels[erased]
        if random.random() < 0.5:
            erased_labels = self._corrupt_labels(erased_labels)
        labels = self._labels[rows]
        history = self._erase_rows(rows, labels, erased, erased_labels, pilot_probability=0.75)
        return replace(history, row_indices=rows, labels=labels) if is_truncated else history

    def _simulate_selective_erasure(self, remaining_share: float) -> History:
        """The erased rows have the table's labels, and the remaining ones wrong labels."""
        rows = np.arange(min(len(self._labels), _MAX_RETRAINED_ROW_COUNT))
        rows, erased = np.split(rows, [int(remaining_share * len(rows))])
        labels = self._corrupt_labels(self._labels[rows])
        history = self._erase_rows(
            rows, labels, erased, self._labels[erased], pilot_probability=0.5
        )
        return replace(history, row_indices=rows, labels=labels)

    def _erase_rows(
        self,
        rows: IntArray,
        labels: IntArray,
        erased: IntArray,
        erased_labels: IntArray,
        *,
        pilot_probability: float,
    ) -> History:
        """Sketch `rows` and `erased` together. Any pilots run on `rows` alone."""
        sketch = self._simulate_sketch(np.r_[rows, erased], np.r_[labels, erased_labels])
        counts = (sketch.counts - np.bincount(erased_labels, minlength=self._class_count)).clip(0)
        erased_share = float(1 - counts.sum() / max(sketch.counts.sum(), 1))
        sketch = replace(
            sketch, counts=counts, credited_row_count=int(counts.sum()), erased_share=erased_share
        )
        if self._random.random() >= pilot_probability:
            return History([sketch], [])
        rho = PILOT_RHO * (_SECOND_GENERATION_SHARE if erased_share > MAX_ERASED_SHARE else 1)
        return History([sketch], self._simulate_pilots(rows, labels, sketch, rho))

    def _simulate_duplicates(self) -> History:
        """The table declares a duplicate allowance. In half of the histories it uses all of it."""
        allowance = self._random.integers(2, _MAX_DUPLICATE_ALLOWANCE + 1)
        rows = np.arange(len(self._labels))
        if has_copies := self._random.random() < 0.5:
            rows = rows[:_MAX_RETRAINED_ROW_COUNT] // allowance
        sketch = self._simulate_sketch(rows, self._labels[rows])
        sketch = replace(sketch, credited_row_count=int(sketch.credited_row_count // allowance))
        history = History(
            [sketch], self._simulate_pilots(rows, self._labels[rows], sketch, PILOT_RHO)
        )
        if has_copies:
            return replace(history, row_indices=rows, labels=self._labels[rows])
        return history

    def _corrupt_labels(self, labels: IntArray) -> IntArray:
        """Shuffle `labels`, permute their classes, merge pairs of classes, or merge all."""
        random, classes = self._random, self._random.permutation(self._class_count)
        choices = [random.permutation(labels), classes[labels], (labels + 1) % self._class_count]
        choices += [labels // 2 * 2, np.full_like(labels, classes[0])]
        is_wrong = random.random(len(labels)) < random.uniform(0.2, 1.6)
        return np.where(is_wrong, choices[random.integers(len(choices))], labels)

    def _simulate_sketch(self, rows: IntArray, labels: IntArray) -> ReleasedSketch:
        return simulate_sketch((self._table[0][rows], labels), self._class_count, self._random)

    def _simulate_pilots(
        self, rows: IntArray, labels: IntArray, sketch: ReleasedSketch, rho: float
    ) -> list[PilotResult]:
        table = select_rows(self._table, rows)
        table[1][:] = labels
        return self._simulation.simulate_pilots(self._seller_id, table, sketch, rho, self._random)
