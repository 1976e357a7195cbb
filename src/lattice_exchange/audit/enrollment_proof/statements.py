"""The public side of the three enrollment statements, shared by prover and verifier.

Each class draws its challenges from the transcript, and merges many equations into one sum of
squares. A false equation makes that sum a nonzero polynomial in the challenges.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from lattice_exchange.audit.enrollment_proof.duplicate_test import Projections
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Block, Layout
from lattice_exchange.audit.padding import split_into_vectors
from lattice_exchange.audit.parameters import (
    NORM_BOUND,
    PROJECTION_COUNT,
    RESIDUE_MODULUS,
    RESIDUE_VARIANCE,
)
from lattice_exchange.audit.primitives.scalars import (
    GROUP_ORDER,
    build_scalars,
    combine_rows,
    compute_dot_product,
    reduce_scalars,
)
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.audit.types import ScalarArray
from lattice_exchange.protocol.arrays import IntArray


class NormStatement:
    """Every row has squared norm `NORM_BOUND**2`, and every filler position is zero.

    Grid row k holds the columns of block k, each times `block_scalars[k]`.
    """

    def __init__(self, transcript: Transcript, layout: Layout) -> None:
        self._layout = layout
        self.name = "norm"
        self.row_count = len(layout.blocks)
        self.column_count = layout.column_count
        self.block_scalars = transcript.draw_scalars(self.row_count)
        self.position_weights = transcript.draw_scalars(layout.vector_length)
        self.weights: ScalarArray | None = self.position_weights
        occupancy = _combine_indicators(layout.blocks, self.block_scalars**2)
        self.claimed_sum = NORM_BOUND**2 * compute_dot_product(self.position_weights, occupancy)

    def combine_grid(
        self, row_scalars: ScalarArray, column_scalars: ScalarArray
    ) -> tuple[ScalarArray, ScalarArray]:
        """See `sum_of_squares.Statement`."""
        scalars = np.zeros(self._layout.commitment_count, object)
        block_scalars = row_scalars * self.block_scalars % GROUP_ORDER
        scalars[self._layout.table_columns] = np.outer(block_scalars, column_scalars).ravel()
        return scalars, np.zeros(self._layout.vector_length, object)


class MomentStatement:
    """The sketch is the table's moments plus the signed noise, and the noise is within its bounds.

    This is Freivalds' check. The grid has one column. A block's row is
    `class_scalar * (1 + <direction, record>)` for each record, so its squares sum to a random
    linear function of the moments. A noise vector's row is `noise_scalar * noise + noise_offset`,
    whose cross term adds the same function of the signed noise.
    """

    def __init__(
        self,
        transcript: Transcript,
        layout: Layout,
        sketch: Sketch,
        noise_signs: tuple[IntArray, IntArray],
    ) -> None:
        self._layout = layout
        self.name = "moment"
        self.column_count = 1
        self.weights: ScalarArray | None = None
        self.class_scalars = transcript.draw_scalars(layout.class_count)
        self.direction = transcript.draw_scalars(layout.dimension)
        class_weights = self.class_scalars**2 % GROUP_ORDER
        class_sizes = build_scalars(sketch.header.tested_counts) + 2 * sketch.header.count_margin
        self.claimed_sum = compute_dot_product(class_weights, class_sizes)
        noise = sketch.header.compute_noise_parameters()
        noise_scalars: list[int] = []
        noise_offsets = []
        for entries, entry_weights, signs, bound in zip(
            (sketch.get_sums(), sketch.get_upper_triangles()),
            self._compute_entry_weights(),
            noise_signs,
            (noise.sum_bound, noise.moment_bound),
            strict=True,
        ):
            scalar = transcript.draw_scalar()
            scaled_class_weights = class_weights * pow(2 * scalar, -1, GROUP_ORDER) % GROUP_ORDER
            offsets = np.outer(scaled_class_weights, entry_weights).ravel() % GROUP_ORDER
            self.claimed_sum += (
                compute_dot_product(entry_weights, combine_rows(class_weights, entries))
                + scalar**2 * bound
                + compute_dot_product(offsets, offsets)
            )
            noise_offsets.append(split_into_vectors(offsets * signs, layout.vector_length))
            noise_scalars += [scalar] * len(noise_offsets[-1])
        self.noise_scalars = build_scalars(noise_scalars)
        self.noise_offsets: ScalarArray = np.concatenate(noise_offsets)
        self.row_count = len(layout.blocks) + len(noise_scalars)

    def combine_grid(
        self, row_scalars: ScalarArray, column_scalars: ScalarArray
    ) -> tuple[ScalarArray, ScalarArray]:
        """See `sum_of_squares.Statement`."""
        layout = self._layout
        block_rows, noise_rows = np.split(row_scalars * column_scalars, [len(layout.blocks)])
        block_scalars = block_rows * self.class_scalars[_get_class_indices(layout.blocks)]
        block_scalars %= GROUP_ORDER
        scalars = np.zeros(layout.commitment_count, object)
        table_scalars = scalars[layout.table_columns].reshape(-1, layout.column_count)
        table_scalars[:, : layout.dimension] = np.outer(block_scalars, self.direction)
        scalars[layout.sum_noise.start : layout.moment_noise.stop] = noise_rows * self.noise_scalars
        indicators = _combine_indicators(layout.blocks, block_scalars)
        return scalars, indicators + np.dot(noise_rows, self.noise_offsets)

    def _compute_entry_weights(self) -> tuple[ScalarArray, ScalarArray]:
        """Return the coefficients of x and of the triangle of x x^T in `(1 + <direction, x>)^2`."""
        rows, columns = np.triu_indices(len(self.direction))
        multiplicities = np.where(rows == columns, 1, 2)
        return 2 * self.direction, self.direction[rows] * self.direction[columns] * multiplicities


class DuplicateStatement:
    """Each sum of squared residues is at most its mean plus its excess, and the excesses are small.

    Column r belongs to projection r. There is a row of residues for each tested block, and a row
    of slack vectors for each class, both times `projection_scalars`. The last rows hold
    `excess vector + excess_offsets` in column 0; their cross term cancels the excesses.
    """

    def __init__(
        self,
        transcript: Transcript,
        layout: Layout,
        header: ManifestHeader,
        projections: Projections,
    ) -> None:
        self._layout = layout
        self._projections = projections
        self.name = "duplicate"
        self.column_count = PROJECTION_COUNT
        self.weights: ScalarArray | None = None
        scalars = transcript.draw_scalars(layout.class_count * PROJECTION_COUNT)
        self.projection_scalars = scalars.reshape(layout.class_count, PROJECTION_COUNT)
        squares = self.projection_scalars**2
        half_steps = build_scalars(header.compute_excess_steps()) * pow(2, -1, GROUP_ORDER)
        offsets = (-squares * half_steps[:, None]).ravel() % GROUP_ORDER
        self.excess_offsets: ScalarArray = split_into_vectors(offsets, layout.vector_length)
        self.row_count = len(layout.tested_blocks) + layout.class_count + len(self.excess_offsets)
        means = RESIDUE_VARIANCE * build_scalars(header.tested_counts)
        self.claimed_sum = (
            compute_dot_product(squares.sum(axis=1), means)
            + header.compute_excess_bound()
            + compute_dot_product(offsets, offsets)
        )

    def combine_grid(
        self, row_scalars: ScalarArray, column_scalars: ScalarArray
    ) -> tuple[ScalarArray, ScalarArray]:
        """See `sum_of_squares.Statement`. A residue is `projection - modulus * quotient`."""
        layout, projections = self._layout, self._projections
        block_rows, slack_rows, excess_rows = np.split(
            row_scalars, np.cumsum([len(layout.tested_blocks), layout.class_count])
        )
        class_columns = self.projection_scalars * column_scalars % GROUP_ORDER
        directions = np.stack(list(map(combine_rows, class_columns, projections.directions)))
        offsets = (class_columns * projections.offsets).sum(axis=1)
        class_indices = _get_class_indices(layout.tested_blocks)
        is_tested = np.array([block.is_tested for block in layout.blocks])

        scalars = np.zeros(layout.commitment_count, object)
        table_scalars = scalars[layout.table_columns].reshape(-1, layout.column_count)
        table_scalars[is_tested, : layout.dimension] = (
            block_rows[:, None] * directions[class_indices]
        )
        scalars[layout.quotient_columns] = (
            -RESIDUE_MODULUS * block_rows[:, None] * class_columns[class_indices]
        ).ravel()
        scalars[layout.slack_vectors] = (slack_rows[:, None] * class_columns).ravel()
        excess_scalars = excess_rows * column_scalars[0]
        scalars[layout.excess_vectors] = excess_scalars
        indicators = _combine_indicators(layout.tested_blocks, block_rows * offsets[class_indices])
        return scalars, indicators + np.dot(excess_scalars, self.excess_offsets)


def _get_class_indices(blocks: Iterable[Block]) -> IntArray:
    return np.array([block.class_index for block in blocks])


def _combine_indicators(blocks: Sequence[Block], scalars: ScalarArray) -> ScalarArray:
    """Return the sum of `scalars[k]` times the vector that is one at the rows of block k."""
    sums_by_last_row = np.zeros(blocks[0].vector_length, object)
    for block, scalar in zip(blocks, scalars, strict=True):
        sums_by_last_row[block.row_count - 1] += scalar
    return reduce_scalars(np.cumsum(sums_by_last_row[::-1])[::-1])
