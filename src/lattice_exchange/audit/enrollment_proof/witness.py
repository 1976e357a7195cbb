"""The secret side of an enrollment: the committed vectors, and the grid of each statement.

Blocks are read again for each pass, so memory holds one big integer per record at most.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from lattice_exchange.audit.enrollment_proof import duplicate_test
from lattice_exchange.audit.enrollment_proof.statements import (
    DuplicateStatement,
    MomentStatement,
    NormStatement,
)
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Block, Layout
from lattice_exchange.audit.padding import read_block_columns
from lattice_exchange.audit.parameters import PROJECTION_COUNT
from lattice_exchange.audit.primitives.scalars import (
    WeightedGram,
    build_scalars,
    combine_rows,
    compute_dot_product,
    reduce_scalars,
)
from lattice_exchange.audit.types import RowSource, ScalarArray
from lattice_exchange.protocol.arrays import IntArray


class Witness:
    """Every vector that an enrollment commits to.

    Attributes:
        residue_grams: Inner products between each class's residue columns: (class_count, 32, 32).
        duplicate_statistic: See `duplicate_test.compute_statistic`.
    """

    def __init__(
        self,
        header: ManifestHeader,
        rows: RowSource,
        noise_vectors: IntArray,
        projections: duplicate_test.Projections,
    ) -> None:
        self.layout = Layout(header)
        self.rows = rows
        self.noise_vectors = noise_vectors
        self._projections = projections
        gram_shape = (self.layout.class_count, PROJECTION_COUNT, PROJECTION_COUNT)
        self.residue_grams = np.zeros(gram_shape, np.int64)
        for block in self.layout.tested_blocks:
            self.residue_grams[block.class_index] += _compute_gram(self.divide_block(block)[1])
        square_sums = np.diagonal(self.residue_grams, axis1=1, axis2=2)
        self.duplicate_statistic = duplicate_test.compute_statistic(header, square_sums)
        excesses, slacks = duplicate_test.compute_excesses(header, square_sums)
        self.excess_vectors = duplicate_test.build_excess_vectors(
            excesses, header.compute_excess_bound(), self.layout.vector_length
        )
        self.slack_vectors = duplicate_test.build_slack_vectors(slacks, self.layout.vector_length)

    def divide_block(self, block: Block) -> tuple[IntArray, IntArray]:
        """Return the quotient columns and residue columns of the tested `block`."""
        return self._projections.divide_records(block, self.rows[block.row_range])

    def iterate_manifest_vectors(self) -> Iterator[IntArray]:
        """Yield the vectors that the manifest commits to, in groups and in order."""
        for block in self.layout.blocks:
            yield read_block_columns(self.rows, block)
        yield self.noise_vectors

    def iterate_answer_vectors(self) -> Iterator[IntArray]:
        """Yield the vectors that the answer commits to, in groups and in order."""
        for block in self.layout.tested_blocks:
            yield self.divide_block(block)[0]
        yield self.excess_vectors
        yield self.slack_vectors

    def compute_noisy_moments(
        self, noise_signs: tuple[IntArray, IntArray]
    ) -> tuple[IntArray, IntArray]:
        """Return the flattened sums and upper triangles of the sketch."""
        layout = self.layout
        sums = np.zeros((layout.class_count, layout.dimension), np.int64)
        products = np.zeros((*sums.shape, layout.dimension), np.int64)
        for block in layout.blocks:
            records = self.rows[block.row_range]
            sums[block.class_index] += records.sum(axis=0)
            products[block.class_index] += _compute_gram(records.T)
        triangles = products[:, *np.triu_indices(layout.dimension)]
        sum_vector_count = layout.sum_noise.stop - layout.sum_noise.start
        sum_noise = self.noise_vectors[:sum_vector_count].ravel()[: sums.size]
        moment_noise = self.noise_vectors[sum_vector_count:].ravel()[: triangles.size]
        sum_signs, moment_signs = noise_signs
        return sums.ravel() + sum_signs * sum_noise, triangles.ravel() + moment_signs * moment_noise


@dataclass(frozen=True)
class NormGrid:
    """The `sum_of_squares.Grid` of a `NormStatement`."""

    statement: NormStatement
    witness: Witness

    def compute_gram(self) -> ScalarArray:
        """See `sum_of_squares.Grid`."""
        gram = WeightedGram(self.statement.column_count)
        for block, scalar, columns in self._iterate_blocks():
            weights = self.statement.position_weights[: block.row_count] * scalar**2
            gram.add_columns(columns[:, : block.row_count], weights)
        return gram.compute_matrix()

    def combine_columns(self, column_scalars: ScalarArray) -> list[ScalarArray]:
        """See `sum_of_squares.Grid`."""
        return [
            combine_rows(column_scalars * scalar, columns)
            for _, scalar, columns in self._iterate_blocks()
        ]

    def _iterate_blocks(self) -> Iterator[tuple[Block, int, IntArray]]:
        blocks = self.witness.layout.blocks
        for block, scalar in zip(blocks, self.statement.block_scalars, strict=True):
            yield block, scalar, read_block_columns(self.witness.rows, block)


@dataclass(frozen=True)
class MomentGrid:
    """The `sum_of_squares.Grid` of a `MomentStatement`."""

    statement: MomentStatement
    witness: Witness

    def compute_gram(self) -> ScalarArray:
        """See `sum_of_squares.Grid`."""
        rows = self.combine_columns(build_scalars([1]))
        return build_scalars([sum(map(compute_dot_product, rows, rows))]).reshape(1, 1)

    def combine_columns(self, column_scalars: ScalarArray) -> list[ScalarArray]:
        """See `sum_of_squares.Grid`."""
        statement, layout = self.statement, self.witness.layout
        affine_map = np.concatenate([build_scalars([1]), statement.direction]) * column_scalars
        rows = []
        for block in layout.blocks:
            columns = np.zeros((1 + layout.dimension, layout.vector_length), np.int8)
            columns[0, : block.row_count] = 1
            columns[1:, : block.row_count] = self.witness.rows[block.row_range].T
            class_scalar = statement.class_scalars[block.class_index]
            rows.append(combine_rows(class_scalar * affine_map, columns))
        scaled_noise = statement.noise_scalars[:, None] * self.witness.noise_vectors
        return rows + list((scaled_noise + statement.noise_offsets) * column_scalars)


@dataclass(frozen=True)
class DuplicateGrid:
    """The `sum_of_squares.Grid` of a `DuplicateStatement`."""

    statement: DuplicateStatement
    witness: Witness

    def compute_gram(self) -> ScalarArray:
        """See `sum_of_squares.Grid`."""
        gram = np.zeros((PROJECTION_COUNT, PROJECTION_COUNT), object)
        for scalars, residue_gram, slack_vectors in zip(
            self.statement.projection_scalars,
            self.witness.residue_grams,
            self._get_class_slack_vectors(),
            strict=True,
        ):
            gram += np.outer(scalars, scalars) * (residue_gram + slack_vectors @ slack_vectors.T)
        shifted_excesses = self._shift_excesses().ravel()
        gram[0, 0] += compute_dot_product(shifted_excesses, shifted_excesses)
        return reduce_scalars(gram)

    def combine_columns(self, column_scalars: ScalarArray) -> list[ScalarArray]:
        """See `sum_of_squares.Grid`."""
        class_columns = self.statement.projection_scalars * column_scalars
        residue_rows = [
            combine_rows(class_columns[block.class_index], self.witness.divide_block(block)[1])
            for block in self.witness.layout.tested_blocks
        ]
        slack_rows = map(combine_rows, class_columns, self._get_class_slack_vectors())
        return [*residue_rows, *slack_rows, *(self._shift_excesses() * column_scalars[0])]

    def _get_class_slack_vectors(self) -> IntArray:
        return self.witness.slack_vectors.reshape(
            self.witness.layout.class_count, PROJECTION_COUNT, -1
        )

    def _shift_excesses(self) -> ScalarArray:
        return reduce_scalars(self.statement.excess_offsets + self.witness.excess_vectors)


def _compute_gram(columns: IntArray) -> IntArray:
    """Return `columns @ columns.T`. float64 is exact for one block of records or residues."""
    values = columns.astype(np.float64)
    return (values @ values.T).astype(np.int64)
