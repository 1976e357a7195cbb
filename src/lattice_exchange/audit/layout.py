"""How a table is cut into blocks, and the index of every vector commitment."""

import itertools
from dataclasses import dataclass

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import (
    NORM_PADDING_COLUMN_COUNT,
    PROJECTION_COUNT,
    SLACK_ENTRY_COUNT,
    choose_vector_length,
)


@dataclass(frozen=True)
class Block:
    """Up to `vector_length` consecutive rows of one class.

    Attributes:
        class_index: Position of the block's class among the enrolled classes.
        is_tested: False for a class's spare rows, which the duplicate test leaves out.
    """

    class_index: int
    start_row: int
    row_count: int
    is_tested: bool
    vector_length: int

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
        self.sum_entry_count = self.class_count * self.dimension
        self.moment_entry_count = self.sum_entry_count * (self.dimension + 1) // 2
        row_entry_count = sum(header.tested_counts) * (self.column_count + PROJECTION_COUNT)
        self.vector_length = choose_vector_length(row_entry_count + self.moment_entry_count)
        self.blocks = _cut_blocks(header, self.vector_length)
        self.tested_blocks = [block for block in self.blocks if block.is_tested]
        self.row_count = self.blocks[-1].row_range.stop
        group_sizes = (
            len(self.blocks) * self.column_count,
            count_padded_vectors(self.sum_entry_count, self.vector_length),
            count_padded_vectors(self.moment_entry_count, self.vector_length),
            len(self.tested_blocks) * PROJECTION_COUNT,
            count_padded_vectors(self.class_count * PROJECTION_COUNT, self.vector_length),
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


def count_padded_vectors(entry_count: int, vector_length: int) -> int:
    """Return how many vectors hold `entry_count` entries and their slack entries."""
    return -(-(entry_count + SLACK_ENTRY_COUNT) // vector_length)


def _cut_blocks(header: ManifestHeader, vector_length: int) -> list[Block]:
    blocks = []
    start_row = 0
    spare_count = 2 * header.count_margin
    for class_index, tested_count in enumerate(header.tested_counts):
        for group_size, is_tested in ((tested_count, True), (spare_count, False)):
            for offset in range(0, group_size, vector_length):
                row_count = min(vector_length, group_size - offset)
                blocks.append(Block(class_index, start_row, row_count, is_tested, vector_length))
                start_row += row_count
    return blocks
