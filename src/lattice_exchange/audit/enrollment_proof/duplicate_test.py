"""The duplicate test: a second-frequency-moment estimate (Alon, Matias and Szegedy, 1996).

Each record is projected on a random integer vector and reduced modulo `RESIDUE_MODULUS`. Distinct
records get nearly independent, uniform residues, and copies or near copies get the same residue.
So with D copies of each record, the sum of squared residues has D times its usual variance. The
test bounds how far these sums exceed their mean, over all classes and projections.
"""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Block
from lattice_exchange.audit.padding import pad_to_squared_norm
from lattice_exchange.audit.parameters import PROJECTION_COUNT, RESIDUE_MODULUS, RESIDUE_VARIANCE
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.protocol.arrays import IntArray

# A direction's entry is a sum of uniform integers, and so nearly Gaussian, with deviation 81.
_TERM_COUNT = 4
_TERM_BOUND = 70


@dataclass(frozen=True)
class Projections:
    """The random affine maps of the test.

    Attributes:
        directions: Shape (class_count, PROJECTION_COUNT, dimension).
        offsets: Shape (class_count, PROJECTION_COUNT), in [0, RESIDUE_MODULUS).
    """

    directions: IntArray
    offsets: IntArray

    def divide_records(self, block: Block, records: IntArray) -> tuple[IntArray, IntArray]:
        """Return the quotients and centered residues of the projected `records` of `block`.

        Both have shape (PROJECTION_COUNT, vector_length), and are zero past the last record.
        """
        # float32 is exact here: no partial sum exceeds 256 * 280 * 128 < 2**24.
        products = self.directions[block.class_index].astype(np.float32) @ records.T.astype(
            np.float32
        )
        values = np.zeros((PROJECTION_COUNT, block.vector_length), np.int32)
        values[:, : len(records)] = products + self.offsets[block.class_index, :, None]
        quotients = (values + RESIDUE_MODULUS // 2) // RESIDUE_MODULUS
        return quotients, values - RESIDUE_MODULUS * quotients


def draw_projections(transcript: Transcript, class_count: int, dimension: int) -> Projections:
    """Draw independent projections for each class."""
    shape = (class_count, PROJECTION_COUNT)
    terms = transcript.draw_integers(2 * _TERM_BOUND + 1, (_TERM_COUNT, *shape, dimension))
    offsets = transcript.draw_integers(RESIDUE_MODULUS, shape)
    return Projections((terms - _TERM_BOUND).sum(axis=0), offsets)


def compute_statistic(header: ManifestHeader, square_sums: IntArray) -> float:
    """Return the norm of the excesses of `square_sums`, in steps and before rounding."""
    deviations, steps = _compute_deviations(header, square_sums)
    return float(np.linalg.norm(np.maximum(deviations, 0) / steps))


def compute_excesses(header: ManifestHeader, square_sums: IntArray) -> tuple[IntArray, IntArray]:
    """Quantize how far `square_sums`, shape (class_count, PROJECTION_COUNT), exceed their means.

    Returns:
        The non-negative excesses, in steps and rounded up, and the slacks
        `mean + step * excess - square_sum`. Both have the shape of `square_sums`.
    """
    deviations, steps = _compute_deviations(header, square_sums)
    excesses = np.maximum(-(-deviations // steps), 0)
    return excesses, steps * excesses - deviations


def build_excess_vectors(excesses: IntArray, bound: int, vector_length: int) -> IntArray:
    """Return the vectors that show the squared norm of `excesses` to be within `bound`."""
    return pad_to_squared_norm(excesses.ravel(), bound, vector_length)


def build_slack_vectors(slacks: IntArray, vector_length: int) -> IntArray:
    """Return, for each of `slacks`, a vector with that squared norm: it shows it non-negative."""
    no_values = np.zeros(0, np.int64)
    return np.concatenate(
        [pad_to_squared_norm(no_values, int(slack), vector_length) for slack in slacks.flat]
    )


def _compute_deviations(header: ManifestHeader, square_sums: IntArray) -> tuple[IntArray, IntArray]:
    """Return `square_sums` minus their means, and the column of each class's step."""
    means = RESIDUE_VARIANCE * np.array(header.tested_counts)[:, None]
    return square_sums - means, np.array(header.compute_excess_steps())[:, None]
