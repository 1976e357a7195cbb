"""How a table is cut into blocks, and the index of every vector commitment."""

import itertools
from dataclasses import dataclass

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import (
    NORM_PADDING_COLUMN_COUNT,
    PROJECTION_COUNT,
    SLACK_ENTRY_COUNT,
    VECTOR_LENGTH,
)


@dataclass(frozen=True)
class Block:
    """Up to `VECTOR_LENGTH` consecutive rows of one class.

    Attributes:
        class_index: Position of the block's class among the enrolled classes.
        is_tested: False for a class's spare block, which the duplicate test leaves out.
    """

    class_index: int
    start_row: int
    row_count: int
    is_tested: bool

    @property
    def row_range(self) -> slice:
        """The block's rows in the table."""
        return slice(self.start_row, self.start_row + self.row_count)


class Layout:
    """The sizes that a header implies.

    The slices index the sequence of all vector commitments. The manifest holds the first three
    groups, and the enrollment answer holds the others.

    Attributes:
        table_columns: `column_count` commitments for each block.
        sum_noise: The padded noise on the per-class sums.
        moment_noise: The padded noise on the per-class upper triangles.
        quotient_columns: `PROJECTION_COUNT` commitments for each tested block.
        excess_vectors: The padded excesses of the duplicate test.
        slack_vectors: `PROJECTION_COUNT` commitments for each class.
    """

    def __init__(self, header: ManifestHeader) -> None:
        self.dimension = header.dimension
        self.class_count = len(header.class_ids)
        self.column_count = self.dimension + NORM_PADDING_COLUMN_COUNT
        self.blocks = _cut_blocks(header.tested_counts, 2 * header.count_margin)
        self.tested_blocks = [block for block in self.blocks if block.is_tested]
        self.row_count = self.blocks[-1].row_range.stop
        self.sum_entry_count = self.class_count * self.dimension
        self.moment_entry_count = self.sum_entry_count * (self.dimension + 1) // 2
        group_sizes = (
            len(self.blocks) * self.column_count,
            count_padded_vectors(self.sum_entry_count),
            count_padded_vectors(self.moment_entry_count),
            len(self.tested_blocks) * PROJECTION_COUNT,
            count_padded_vectors(self.class_count * PROJECTION_COUNT),
            self.class_count * PROJECTION_COUNT,
        )
        boundaries = itertools.accumulate(group_sizes, initial=0)
        (
            self.table_columns,
            self.sum_noise,
            self.moment_noise,
            self.quotient_columns,
            self.excess_vectors,
            self.slack_vectors,
        ) = itertools.starmap(slice, itertools.pairwise(boundaries))
        self.manifest_commitment_count: int = self.moment_noise.stop
        self.commitment_count: int = self.slack_vectors.stop
        self.answer_commitment_count = self.commitment_count - self.manifest_commitment_count


def count_padded_vectors(entry_count: int) -> int:
    """Return how many vectors hold `entry_count` entries and their slack entries."""
    return -(-(entry_count + SLACK_ENTRY_COUNT) // VECTOR_LENGTH)


def _cut_blocks(tested_counts: tuple[int, ...], spare_count: int) -> list[Block]:
    blocks = []
    class_start = 0
    for class_index, tested_count in enumerate(tested_counts):
        for offset in range(0, tested_count, VECTOR_LENGTH):
            row_count = min(VECTOR_LENGTH, tested_count - offset)
            blocks.append(Block(class_index, class_start + offset, row_count, is_tested=True))
        spare_start = class_start + tested_count
        blocks.append(Block(class_index, spare_start, spare_count, is_tested=False))
        class_start = spare_start + spare_count
    return blocks
