"""A zero-knowledge proof that the weighted squares in a grid of committed vectors have a given sum.

Each round halves the grid by replacing neighbors a and b with `a + challenge * b`, and updates a
commitment to the claimed sum to match, as in Groth (2009) and Bulletproofs. The columns are folded
first, on their Gram matrix, so only the row rounds touch big integers per record. A Schnorr-style
proof opens the one vector that remains.
"""

from typing import Protocol

import msgspec
import numpy as np

from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.primitives import pedersen
from lattice_exchange.audit.primitives.curve import decode_points, encode_points
from lattice_exchange.audit.primitives.opening_batch import OpeningBatch
from lattice_exchange.audit.primitives.scalars import (
    GROUP_ORDER,
    build_scalars,
    compute_dot_product,
    decode_scalars,
    draw_uniform_scalars,
    encode_scalars,
    reduce_scalars,
)
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.audit.types import RandomBytes, ScalarArray


class Statement(Protocol):
    """A grid whose vectors are public affine functions of the committed vectors.

    Attributes:
        weights: The weight of each position in a vector, or None for all ones.
        claimed_sum: The claimed sum of the weighted squared norms over the grid.
    """

    name: str
    row_count: int
    column_count: int
    weights: ScalarArray | None
    claimed_sum: int

    def combine_grid(
        self, row_scalars: ScalarArray, column_scalars: ScalarArray
    ) -> tuple[ScalarArray, ScalarArray]:
        """Expand the sum of `row_scalars[i] * column_scalars[j] * grid[i, j]`.

        Returns:
            Its coefficient on every committed vector, and the public vector added to them.
        """


class Grid(Protocol):
    """The secret values of a statement's grid."""

    def compute_gram(self) -> ScalarArray:
        """Return the weighted inner products between columns, summed over the rows."""

    def combine_columns(self, column_scalars: ScalarArray) -> list[ScalarArray]:
        """Return, for each row i, the sum of `column_scalars[j] * grid[i, j]`."""


class SumOfSquaresProof(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The wire form of the proof.

    Attributes:
        rounds: For each round, commitments to the sums of `<a, a>` and of `2 <a, b>`.
        masks: Commitments to the mask vector m, to `<m, m>`, and to `2 <m, v>`.
        response: `m + challenge * v`, its blinding factor, and that of its squared norm.
    """

    rounds: tuple[bytes, ...]
    masks: bytes
    response: bytes


class SumOfSquaresProver:
    """Produces one proof."""

    def __init__(
        self, transcript: Transcript, statement: Statement, random_bytes: RandomBytes
    ) -> None:
        self._transcript = transcript
        self._statement = statement
        self._random_bytes = random_bytes
        self._rounds: list[bytes] = []
        self._claim_blinding = 0

    def prove_grid(self, grid: Grid, blindings: ScalarArray) -> SumOfSquaresProof:
        """Prove the statement about `grid`, given the `blindings` of all committed vectors."""
        statement = self._statement
        column_challenges = self._fold_columns(grid) if statement.column_count > 1 else []
        column_scalars = _expand_challenges(column_challenges, statement.column_count)
        return self._prove_combination(
            grid.combine_columns(column_scalars), column_scalars, blindings
        )

    def prove_rows(self, rows: list[ScalarArray], blindings: ScalarArray) -> SumOfSquaresProof:
        """Prove a statement about the one-column grid `rows`, which this call overwrites."""
        return self._prove_combination(rows, build_scalars([1]), blindings)

    def _prove_combination(
        self, rows: list[ScalarArray], column_scalars: ScalarArray, blindings: ScalarArray
    ) -> SumOfSquaresProof:
        vector, row_challenges = self._fold_rows(rows)
        row_scalars = _expand_challenges(row_challenges, self._statement.row_count)
        commitment_scalars, _ = self._statement.combine_grid(row_scalars, column_scalars)
        return self._open_vector(vector, compute_dot_product(commitment_scalars, blindings))

    def _fold_columns(self, grid: Grid) -> list[int]:
        gram = grid.compute_gram()
        challenges = []
        while len(gram) > 1:
            challenge = self._send_round(np.trace(gram[::2, ::2]), np.trace(gram[::2, 1::2]))
            gram = _fold_matrix(_fold_matrix(gram, challenge).T, challenge)
            challenges.append(challenge)
        return challenges

    def _fold_rows(self, rows: list[ScalarArray]) -> tuple[ScalarArray, list[int]]:
        challenges = []
        while len(rows) > 1:
            if len(rows) % 2:
                rows.append(np.zeros_like(rows[0]))
            square_sum = cross_sum = 0
            for left, right in zip(rows[::2], rows[1::2], strict=True):
                weighted_left = _apply_weights(self._statement, left)
                square_sum += compute_dot_product(weighted_left, left)
                cross_sum += compute_dot_product(weighted_left, right)
            challenge = self._send_round(square_sum, cross_sum)
            # In place, so that the old and the new rows are never both in memory.
            for index in range(len(rows) // 2):
                rows[index] = (rows[index] + challenge * rows.pop(index + 1)) % GROUP_ORDER
            challenges.append(challenge)
        return rows[0], challenges

    def _send_round(self, square_sum: int, cross_sum: int) -> int:
        square_blinding, cross_blinding = draw_uniform_scalars(self._random_bytes, 2)
        commitments = [
            pedersen.commit_scalar(square_sum, square_blinding),
            pedersen.commit_scalar(2 * cross_sum, cross_blinding),
        ]
        self._rounds.append(encode_points(np.concatenate(commitments)))
        challenge = _draw_challenge(self._transcript, self._rounds[-1])
        self._claim_blinding = (
            (1 - challenge**2) * square_blinding
            + challenge * cross_blinding
            + challenge**2 * self._claim_blinding
        ) % GROUP_ORDER
        return challenge

    def _open_vector(self, vector: ScalarArray, vector_blinding: int) -> SumOfSquaresProof:
        mask = draw_uniform_scalars(self._random_bytes, len(vector))
        mask_blinding, square_blinding, cross_blinding = draw_uniform_scalars(self._random_bytes, 3)
        weighted_mask = _apply_weights(self._statement, mask)
        commitments = [
            pedersen.commit_scalar_vector(mask, mask_blinding),
            pedersen.commit_scalar(compute_dot_product(weighted_mask, mask), square_blinding),
            pedersen.commit_scalar(2 * compute_dot_product(weighted_mask, vector), cross_blinding),
        ]
        masks = encode_points(np.concatenate(commitments))
        challenge = _draw_challenge(self._transcript, masks)
        response_blindings = (
            mask_blinding + challenge * vector_blinding,
            square_blinding + challenge * cross_blinding + challenge**2 * self._claim_blinding,
        )
        response = encode_scalars([*(mask + challenge * vector), *response_blindings])
        self._transcript.absorb_messages(response)
        return SumOfSquaresProof(tuple(self._rounds), masks, response)


def verify_sum_of_squares(
    transcript: Transcript, statement: Statement, proof: SumOfSquaresProof, batch: OpeningBatch
) -> None:
    """Check the untrusted `proof`'s sum, and add its opening to `batch` for the caller to check."""
    name = f"{statement.name} proof"
    column_round_count = (statement.column_count - 1).bit_length()
    round_count = column_round_count + (statement.row_count - 1).bit_length()
    check_length(f"{name} rounds", len(proof.rounds), round_count)
    round_points = [decode_points(f"{name} round", message, 2) for message in proof.rounds]
    masks = decode_points(f"{name} masks", proof.masks, 3)
    response = decode_scalars(f"{name} response", proof.response, batch.vector_length + 2)
    vector, (vector_blinding, norm_blinding) = response[:-2], response[-2:]
    challenges = [_draw_challenge(transcript, message) for message in proof.rounds]
    challenge = _draw_challenge(transcript, proof.masks)
    transcript.absorb_messages(proof.response)

    claim_scalars = _expand_claim(statement.claimed_sum, challenges) * challenge**2
    if not pedersen.is_scalar_opening(
        compute_dot_product(_apply_weights(statement, vector), vector),
        norm_blinding,
        np.concatenate([claim_scalars, build_scalars([1, challenge])]),
        np.concatenate([pedersen.get_scalar_generator(), *round_points, masks[1:]]),
    ):
        raise build_audit_error(f"the {name} does not give the claimed sum of squares")

    weight = batch.draw_weights(1)
    commitment_scalars, public_vector = statement.combine_grid(
        _expand_challenges(challenges[column_round_count:], statement.row_count)
        * (weight * challenge)
        % GROUP_ORDER,
        _expand_challenges(challenges[:column_round_count], statement.column_count),
    )
    batch.add_equation(
        vector=weight * vector - public_vector,
        blinding=weight[0] * vector_blinding,
        masks=masks[:1],
        mask_scalars=weight,
        commitment_scalars=commitment_scalars,
    )


def _draw_challenge(transcript: Transcript, message: bytes) -> int:
    transcript.absorb_messages(message)
    return transcript.draw_scalar()


def _apply_weights(statement: Statement, vector: ScalarArray) -> ScalarArray:
    return vector if statement.weights is None else statement.weights * vector


def _fold_matrix(matrix: ScalarArray, challenge: int) -> ScalarArray:
    folded = matrix[::2].copy()
    folded[: len(matrix) // 2] += challenge * matrix[1::2]
    return reduce_scalars(folded)


def _expand_challenges(challenges: list[int], count: int) -> ScalarArray:
    """Return each index's coefficient after folding: the product of its set bits' challenges."""
    scalars = build_scalars([1])
    for challenge in challenges:
        scalars = np.concatenate([scalars, scalars * challenge % GROUP_ORDER])
    return scalars[:count]


def _expand_claim(claimed_sum: int, challenges: list[int]) -> ScalarArray:
    """Return the folded claim's coefficients on U and then on each round's two commitments."""
    scalars = build_scalars([claimed_sum])
    for challenge in challenges:
        round_scalars = build_scalars([1 - challenge**2, challenge])
        scalars = np.concatenate([scalars * challenge**2, round_scalars]) % GROUP_ORDER
    return scalars
