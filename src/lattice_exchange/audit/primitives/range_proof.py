"""An approximate range proof: the prover can open every commitment to entries below 2**96.

Without it, the sums of squares could wrap around the group order. In each of 128 repetitions the
prover reveals a masked sum of a random subset of the committed vectors. If any entry is out of
range, at most one value of its subset bit gives a sum that fits the response's encoding.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from lattice_exchange.audit.errors import check_length
from lattice_exchange.audit.primitives.curve import decode_points, encode_points
from lattice_exchange.audit.primitives.opening_batch import OpeningBatch
from lattice_exchange.audit.primitives.pedersen import commit_digit_planes
from lattice_exchange.audit.primitives.scalars import (
    combine_rows,
    compute_dot_product,
    decode_scalars,
    draw_uniform_scalars,
    encode_scalars,
)
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.audit.types import RandomBytes, ScalarArray
from lattice_exchange.protocol.arrays import IntArray

REPETITION_COUNT = 128
DIGIT_COUNT = 12


class RangeProof(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The wire form of the proof.

    Attributes:
        masks: One commitment for each repetition.
        responses: The masked sums as int8 base-256 digits, least significant first:
            shape (12, 128, vector_length). Any bytes of this length are in range.
        blindings: The blinding factor of each masked sum.
    """

    masks: bytes
    responses: bytes
    blindings: bytes


def prove_range(
    transcript: Transcript,
    vector_groups: Iterable[IntArray],
    vector_length: int,
    blindings: ScalarArray,
    random_bytes: RandomBytes,
) -> RangeProof:
    """Prove the range of the rows of `vector_groups`, which `blindings` lists in the same order."""
    mask_bytes = random_bytes(DIGIT_COUNT * REPETITION_COUNT * vector_length)
    digits = np.frombuffer(mask_bytes, np.int8).reshape(DIGIT_COUNT, REPETITION_COUNT, -1).copy()
    # Masks are uniform on 2**95 values, which leaves the top digit room for the sums.
    digits[-1] >>= 1
    mask_blindings = draw_uniform_scalars(random_bytes, REPETITION_COUNT)
    masks = encode_points(commit_digit_planes(list(digits), mask_blindings))
    subset_bits = _draw_subset_bits(transcript, masks, len(blindings))
    carry = _sum_subsets(subset_bits, vector_groups, vector_length)
    for plane in digits:
        shifted = carry + plane + 128
        plane[...] = (shifted & 255) - 128
        carry = shifted >> 8
    response_blindings = mask_blindings + combine_rows(blindings, subset_bits.T)
    proof = RangeProof(masks, digits.tobytes(), encode_scalars(response_blindings))
    transcript.absorb_messages(proof.responses, proof.blindings)
    return proof


def verify_range(transcript: Transcript, proof: RangeProof, batch: OpeningBatch) -> None:
    """Add the equations of the untrusted `proof` to `batch`, which the caller must check."""
    masks = decode_points("range_proof.masks", proof.masks, REPETITION_COUNT)
    blindings = decode_scalars("range_proof.blindings", proof.blindings, REPETITION_COUNT)
    response_size = DIGIT_COUNT * REPETITION_COUNT * batch.vector_length
    check_length("range_proof.responses", len(proof.responses), response_size)
    subset_bits = _draw_subset_bits(transcript, proof.masks, batch.commitment_count)
    transcript.absorb_messages(proof.responses, proof.blindings)
    weights = batch.draw_weights(REPETITION_COUNT)
    digit_weights = np.concatenate([weights * 256**index for index in range(DIGIT_COUNT)])
    digits = np.frombuffer(proof.responses, np.int8).reshape(-1, batch.vector_length)
    batch.add_equation(
        vector=combine_rows(digit_weights, digits),
        blinding=compute_dot_product(weights, blindings),
        masks=masks,
        mask_scalars=weights,
        commitment_scalars=combine_rows(weights, subset_bits),
    )


def _draw_subset_bits(transcript: Transcript, masks: bytes, commitment_count: int) -> IntArray:
    transcript.absorb_messages(masks)
    return transcript.draw_bits((REPETITION_COUNT, commitment_count))


def _sum_subsets(
    subset_bits: IntArray, vector_groups: Iterable[IntArray], vector_length: int
) -> IntArray:
    # float64 is exact here: honest entries are below 2**28, and there are fewer than 2**20.
    sums = np.zeros((REPETITION_COUNT, vector_length))
    start = 0
    for vectors in vector_groups:
        group_bits = subset_bits[:, start : start + len(vectors)]
        sums += group_bits.astype(np.float64) @ vectors.astype(np.float64)
        start += len(vectors)
    return sums.astype(np.int64)
