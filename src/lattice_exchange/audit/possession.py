"""The possession audit: a proof that the seller still holds the committed table.

The challenge selects feature columns from every block, so every record affects the answer. The
seller proves knowledge of an opening of their random linear combination. The response is uniform,
so the audit costs no privacy and can be repeated without limit.
"""

from dataclasses import dataclass

import msgspec
import numpy as np

from lattice_exchange.audit.encoding import VersionedMessage, decode_message, encode_message
from lattice_exchange.audit.errors import SelfCheckError, build_audit_error, check_length
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.opening import check_table, derive_blindings
from lattice_exchange.audit.parameters import SEED_SIZE
from lattice_exchange.audit.primitives.curve import POINT_SIZE, decode_points, encode_points
from lattice_exchange.audit.primitives.pedersen import commit_scalar_vector, is_vector_opening
from lattice_exchange.audit.primitives.scalars import (
    build_scalars,
    combine_rows,
    compute_dot_product,
    decode_scalars,
    draw_uniform_scalars,
    encode_scalars,
)
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.types import RandomBytes, RowSource, ScalarArray, TableOpening
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import LatticeError

MIN_SAMPLED_COLUMN_COUNT = 512
MAX_PROOF_SIZE = 2**16
# Columns per matrix product. It keeps the prover's temporary arrays near 1 MiB.
_COLUMN_BATCH_SIZE = 128


class PossessionChallenge(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One audit, with a random `seed`.

    A segment's proof has its segment ID as `commitment_id`. That ID is the same in every version,
    so an update cannot change which columns a known seed selects.
    """

    commitment_id: str
    audit_id: str
    seed: bytes


class PossessionProof(VersionedMessage, frozen=True):
    """The wire form: the commitment to a mask, then the masked vector and its blinding factor."""

    mask: bytes
    response: bytes


@dataclass(frozen=True)
class ColumnSample:
    """The columns that a challenge selects.

    Attributes:
        feature_indices: Shape (block_count, columns_per_block).
        commitment_indices: The manifest index of each selected column, block by block.
        scalars: The coefficient of each selected column.
    """

    transcript: Transcript
    feature_indices: IntArray
    commitment_indices: list[int]
    scalars: ScalarArray


def prove_possession(
    table: Manifest | SegmentVersion,
    opening: TableOpening,
    rows: RowSource,
    challenge: PossessionChallenge,
    *,
    random_bytes: RandomBytes,
) -> bytes:
    """Answer `challenge`, after verifying the answer.

    Raises:
        SelfCheckError: `rows` or `opening` no longer matches `table`.
    """
    check_table(rows, Layout(table.header), opening)
    encoded = build_unchecked_proof(table, opening, rows, challenge, random_bytes=random_bytes)
    try:
        verify_possession(table, challenge, encoded)
    except LatticeError as error:
        raise SelfCheckError(error.code, error.message) from None
    return encoded


def build_unchecked_proof(
    table: Manifest | SegmentVersion,
    opening: TableOpening,
    rows: RowSource,
    challenge: PossessionChallenge,
    *,
    random_bytes: RandomBytes,
) -> bytes:
    """Return a proof that, if `rows` has changed, reveals the changed values to the verifier."""
    layout = Layout(table.header)
    sample = sample_columns(layout, challenge)
    vector = _combine_sampled_columns(rows, layout, sample)
    blindings = derive_blindings(opening.blinding_key, sample.commitment_indices)
    secrets = np.append(vector, build_scalars([compute_dot_product(sample.scalars, blindings)]))
    masks = draw_uniform_scalars(random_bytes, layout.vector_length + 1)
    encoded_mask = encode_points(commit_scalar_vector(masks[:-1], masks[-1]))
    sample.transcript.absorb_messages(encoded_mask)
    response = encode_scalars(masks + sample.transcript.draw_scalar() * secrets)
    return encode_message(PossessionProof(encoded_mask, response))


def verify_possession(
    table: Manifest | SegmentVersion, challenge: PossessionChallenge, encoded_proof: bytes
) -> None:
    """Verify the untrusted `encoded_proof` against the commitments of `table`.

    Raises:
        LatticeError: The proof is malformed or invalid.
    """
    proof = decode_message(encoded_proof, PossessionProof, MAX_PROOF_SIZE)
    mask = decode_points("mask", proof.mask, 1)
    layout = Layout(table.header)
    response = decode_scalars("response", proof.response, layout.vector_length + 1)
    sample = sample_columns(layout, challenge)
    encoded_columns = b"".join(
        table.commitments[POINT_SIZE * index : POINT_SIZE * (index + 1)]
        for index in sample.commitment_indices
    )
    columns = decode_points("sampled commitments", encoded_columns, len(sample.scalars))
    sample.transcript.absorb_messages(proof.mask)
    scalars = np.append(sample.scalars * sample.transcript.draw_scalar(), build_scalars([1]))
    if not is_vector_opening(response[:-1], response[-1], scalars, np.concatenate([columns, mask])):
        raise build_audit_error("the possession proof does not open the sampled columns")


def sample_columns(layout: Layout, challenge: PossessionChallenge) -> ColumnSample:
    """Draw equally many feature columns from each block, with replacement."""
    check_length("seed", len(challenge.seed), SEED_SIZE)
    transcript = Transcript(
        "lattice-exchange/possession/1",
        challenge.commitment_id.encode(),
        challenge.audit_id.encode(),
        challenge.seed,
    )
    block_count = len(layout.blocks)
    columns_per_block = -(-MIN_SAMPLED_COLUMN_COUNT // block_count)
    feature_indices = transcript.draw_integers(layout.dimension, (block_count, columns_per_block))
    commitment_indices = feature_indices + layout.column_count * np.arange(block_count)[:, None]
    scalars = transcript.draw_scalars(feature_indices.size)
    return ColumnSample(transcript, feature_indices, commitment_indices.ravel().tolist(), scalars)


def _combine_sampled_columns(rows: RowSource, layout: Layout, sample: ColumnSample) -> ScalarArray:
    columns = np.zeros((*sample.feature_indices.shape, layout.vector_length), np.int8)
    for index, block in enumerate(layout.blocks):
        records = rows[block.row_range]
        columns[index, :, : block.row_count] = records[:, sample.feature_indices[index]].T
    flat_columns = columns.reshape(-1, layout.vector_length)
    vector = np.zeros(layout.vector_length, object)
    for start in range(0, len(flat_columns), _COLUMN_BATCH_SIZE):
        batch = slice(start, start + _COLUMN_BATCH_SIZE)
        vector += combine_rows(sample.scalars[batch], flat_columns[batch])
    return vector
