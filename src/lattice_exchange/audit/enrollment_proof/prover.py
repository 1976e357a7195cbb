"""The seller's side of an enrollment audit."""

import itertools
from dataclasses import dataclass, field

import numpy as np

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.enrollment_proof.answer import (
    AnswerMessage,
    EnrollmentChallenge,
    derive_challenge,
)
from lattice_exchange.audit.enrollment_proof.statements import (
    DuplicateStatement,
    MomentStatement,
    NormStatement,
)
from lattice_exchange.audit.enrollment_proof.verdict import compute_pass_probability
from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.enrollment_proof.witness import (
    DuplicateGrid,
    MomentGrid,
    NormGrid,
    Witness,
)
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.opening import (
    Opening,
    check_table,
    derive_blindings,
    derive_verdict_noise,
)
from lattice_exchange.audit.primitives.curve import encode_points
from lattice_exchange.audit.primitives.pedersen import commit_integer_vectors
from lattice_exchange.audit.primitives.range_proof import prove_range
from lattice_exchange.audit.primitives.scalars import draw_uniform_scalars
from lattice_exchange.audit.primitives.sum_of_squares import SumOfSquaresProver
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, Sketch, build_sketch
from lattice_exchange.audit.types import RandomBytes, RowSource, ScalarArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


@dataclass(frozen=True)
class EnrollmentAnswer:
    """The message for the exchange, and the commitment ID that the exchange will derive."""

    encoded: bytes = field(repr=False)
    commitment_id: str


def prove_enrollment(
    manifest: Manifest,
    opening: Opening,
    rows: RowSource,
    seed: bytes,
    *,
    random_bytes: RandomBytes,
    records_per_unit: int = 1,
) -> EnrollmentAnswer:
    """Release the sketch of `rows` with its proofs, after verifying them.

    The caller first stores `seed`, and charges the sketch and the verdict. It never answers another
    seed for this manifest: two sketches with the same noise under different signs reveal the exact
    moments.

    Args:
        records_per_unit: The most rows that one privacy unit can have.

    Raises:
        SelfCheckError: The table has changed, or it fails the noisy duplicate test.
    """
    header = manifest.header
    check_table(rows, Layout(header), opening)
    challenge = derive_challenge(manifest, seed, opening.nonce)
    witness = Witness(header, rows, opening.get_noise_vectors(), challenge.projections)
    probability = compute_pass_probability(header, witness.duplicate_statistic, records_per_unit)
    if derive_verdict_noise(opening.blinding_key) > probability:
        raise SelfCheckError(ErrorCode.AUDIT_FAILED, "the table has too many near copies")
    sums, second_moments = (
        entries.astype(SKETCH_ENTRY_TYPE).tobytes()
        for entries in witness.compute_noisy_moments(challenge.noise_signs)
    )
    sketch = build_sketch(manifest, seed, sums, second_moments)
    encoded = encode_message(prove_sketch(sketch, witness, opening, challenge, random_bytes))
    try:
        verify_enrollment(manifest, seed, encoded, random_bytes=random_bytes)
    except LatticeError as error:
        raise SelfCheckError(error.code, error.message) from None
    return EnrollmentAnswer(encoded, sketch.commitment_id)


def prove_sketch(
    sketch: Sketch,
    witness: Witness,
    opening: Opening,
    challenge: EnrollmentChallenge,
    random_bytes: RandomBytes,
) -> AnswerMessage:
    """Return an answer that is zero knowledge only if it verifies; see `prove_enrollment`."""
    layout, transcript = witness.layout, challenge.transcript
    answer_blindings = draw_uniform_scalars(random_bytes, layout.answer_commitment_count)
    commitments = _commit_answer_vectors(witness, answer_blindings)
    transcript.absorb_messages(sketch.sums, sketch.second_moments, commitments)
    manifest_indices = range(layout.manifest_commitment_count)
    blindings = np.concatenate(
        [derive_blindings(opening.blinding_key, manifest_indices), answer_blindings]
    )
    vectors = itertools.chain(witness.iterate_manifest_vectors(), witness.iterate_answer_vectors())
    range_proof = prove_range(transcript, vectors, layout.vector_length, blindings, random_bytes)
    grids = (
        NormGrid(NormStatement(transcript, layout), witness),
        MomentGrid(MomentStatement(transcript, layout, sketch, challenge.noise_signs), witness),
        DuplicateGrid(
            DuplicateStatement(transcript, layout, sketch.header, challenge.projections), witness
        ),
    )
    norm_proof, moment_proof, duplicate_proof = (
        SumOfSquaresProver(transcript, grid.statement, random_bytes).prove_grid(grid, blindings)
        for grid in grids
    )
    return AnswerMessage(
        nonce=opening.nonce,
        sums=sketch.sums,
        second_moments=sketch.second_moments,
        commitments=commitments,
        range_proof=range_proof,
        norm_proof=norm_proof,
        moment_proof=moment_proof,
        duplicate_proof=duplicate_proof,
    )


def _commit_answer_vectors(witness: Witness, blindings: ScalarArray) -> bytes:
    commitments = []
    start = 0
    for vectors in witness.iterate_answer_vectors():
        commitments.append(commit_integer_vectors(vectors, blindings[start : start + len(vectors)]))
        start += len(vectors)
    return encode_points(np.concatenate(commitments))
