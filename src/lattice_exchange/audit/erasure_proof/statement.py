"""The public side of the erasure proof: a new version differs from the last in few rows.

The proof commits to Boolean **flag vectors**: an erasure mask for each block, and then slack
vectors that raise each class's number of ones to its public limit.
docs/internals/audit-protocol.md specifies it.
"""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.audit.encoding import VersionedMessage, decode_message
from lattice_exchange.audit.erasure_proof.counts import compute_erasure_limits
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.parameters import MAX_UPDATE_SIZE
from lattice_exchange.audit.primitives.scalars import (
    GROUP_ORDER,
    build_scalars,
    compute_dot_product,
)
from lattice_exchange.audit.primitives.sum_of_squares import SumOfSquaresProof
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.types import ScalarArray
from lattice_exchange.protocol.gateway.message_types import Count, Identifier

# A square root of -1: the group order is 1 modulo 4, and 5 is not a quadratic residue.
IMAGINARY_UNIT = pow(5, (GROUP_ORDER - 1) // 4, GROUP_ORDER)


class UpdateMessage(VersionedMessage, frozen=True):
    """The wire form of an update. See `SegmentVersion` for the fields of the new version."""

    segment_id: Identifier
    previous_version_id: Identifier
    commitments: bytes
    mask_commitments: bytes
    erased_counts: tuple[Count, ...]
    slack_commitments: bytes
    support_proof: SumOfSquaresProof
    count_proof: SumOfSquaresProof


def decode_update(encoded: bytes) -> UpdateMessage:
    """Decode the untrusted `encoded`, without verifying it."""
    return decode_message(encoded, UpdateMessage, MAX_UPDATE_SIZE)


def start_transcript(
    previous: SegmentVersion, version: SegmentVersion, slack_commitments: bytes
) -> Transcript:
    """Return a transcript that binds the header, the limits and every commitment of the proof."""
    version_ids = (previous.version_id.encode(), version.version_id.encode())
    return Transcript("lattice-exchange/erasure/1", *version_ids, slack_commitments)


class ErasureLayout:
    """The sizes of an update, and the index of each commitment that its statements use.

    Attributes:
        limits: The number of ones in the flag vectors of each class.
        slack_counts: The number of slack vectors of each class.
        flag_class_indices: The class index of each flag vector.
        flags: The commitments to the flag vectors.
        differences: The previous minus the new commitment, for each column of each block.
        previous_masks: The previous version's mask commitments, which are zero if it has none.
    """

    def __init__(self, previous: SegmentVersion, erased_counts: Sequence[int]) -> None:
        self.table = Layout(previous.header)
        self.block_count = len(self.table.blocks)
        self.column_commitment_count: int = self.table.table_columns.stop
        self.limits = compute_erasure_limits(previous.header, erased_counts)
        self.slack_counts = [-(-limit // self.table.vector_length) for limit in self.limits]
        self.flag_class_indices = np.concatenate(
            [
                [block.class_index for block in self.table.blocks],
                np.repeat(np.arange(self.table.class_count), self.slack_counts),
            ]
        )
        self.flag_count = len(self.flag_class_indices)
        self.commitment_count = self.flag_count + self.column_commitment_count + self.block_count
        self.flags = slice(0, self.flag_count)
        self.differences = slice(self.flag_count, self.commitment_count - self.block_count)
        self.previous_masks = slice(self.differences.stop, self.commitment_count)


class SupportStatement:
    """The flags are Boolean, and each mask covers the previous mask and every changed row.

    Flag vector f has `u = 1 - f` and `v = flag_scalar * f`. A mask's v also has the terms
    `direction @ differences` and `previous_scalar * previous_mask`. With s from `vector_scalars`,
    the grid has rows `u + s v` and `IMAGINARY_UNIT * (u - s v)`, whose squares add to `4 s u v`.
    """

    def __init__(self, transcript: Transcript, layout: ErasureLayout) -> None:
        self._layout = layout
        self.name = "support"
        self.row_count = 2 * layout.flag_count
        self.column_count = 1
        self.claimed_sum = 0
        self.direction = transcript.draw_scalars(layout.table.column_count)
        self.flag_scalar = transcript.draw_scalar()
        self.previous_scalar = transcript.draw_scalar()
        self.vector_scalars = transcript.draw_scalars(layout.flag_count)
        self.weights: ScalarArray | None = transcript.draw_scalars(layout.table.vector_length)

    def combine_grid(
        self, row_scalars: ScalarArray, column_scalars: ScalarArray
    ) -> tuple[ScalarArray, ScalarArray]:
        """See `sum_of_squares.Statement`."""
        layout, rows = self._layout, row_scalars * column_scalars
        sum_rows, difference_rows = rows[::2], IMAGINARY_UNIT * rows[1::2]
        u_scalars = (sum_rows + difference_rows) % GROUP_ORDER
        v_scalars = (sum_rows - difference_rows) * self.vector_scalars % GROUP_ORDER
        block_scalars = v_scalars[: layout.block_count]
        scalars = np.zeros(layout.commitment_count, object)
        scalars[layout.flags] = self.flag_scalar * v_scalars - u_scalars
        scalars[layout.differences] = np.outer(block_scalars, self.direction).ravel()
        scalars[layout.previous_masks] = self.previous_scalar * block_scalars
        return scalars, np.full(layout.table.vector_length, u_scalars.sum(), object)


class CountStatement:
    """The squared entries of each class's flag vectors sum to its limit.

    Grid row k is flag vector k times `vector_scalars[k]`, which is the same within a class.
    """

    def __init__(self, transcript: Transcript, layout: ErasureLayout) -> None:
        self._layout = layout
        self.name = "count"
        self.row_count = layout.flag_count
        self.column_count = 1
        self.weights: ScalarArray | None = None
        class_scalars = transcript.draw_scalars(layout.table.class_count)
        self.vector_scalars: ScalarArray = class_scalars[layout.flag_class_indices]
        self.claimed_sum = compute_dot_product(class_scalars**2, build_scalars(layout.limits))

    def combine_grid(
        self, row_scalars: ScalarArray, column_scalars: ScalarArray
    ) -> tuple[ScalarArray, ScalarArray]:
        """See `sum_of_squares.Statement`."""
        scalars = np.zeros(self._layout.commitment_count, object)
        scalars[self._layout.flags] = row_scalars * column_scalars * self.vector_scalars
        return scalars, np.zeros(self._layout.table.vector_length, object)
