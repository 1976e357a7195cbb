"""The exchange's side of an enrollment audit."""

import numpy as np
from blake3 import blake3

from lattice_exchange.audit.encoding import decode_message
from lattice_exchange.audit.enrollment_proof.answer import AnswerMessage, derive_challenge
from lattice_exchange.audit.enrollment_proof.statements import (
    DuplicateStatement,
    MomentStatement,
    NormStatement,
)
from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.parameters import MAX_ANSWER_SIZE, SEED_SIZE
from lattice_exchange.audit.primitives.curve import decode_points
from lattice_exchange.audit.primitives.opening_batch import OpeningBatch
from lattice_exchange.audit.primitives.range_proof import verify_range
from lattice_exchange.audit.primitives.sum_of_squares import verify_sum_of_squares
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, Sketch, build_sketch
from lattice_exchange.audit.types import RandomBytes


def verify_enrollment(
    manifest: Manifest, seed: bytes, encoded_answer: bytes, *, random_bytes: RandomBytes
) -> Sketch:
    """Verify the untrusted `encoded_answer` and return its sketch.

    Args:
        manifest: Recorded before `seed` was drawn.
        seed: Random, and the only seed ever issued for `manifest`.
        encoded_answer: The seller's message.
        random_bytes: Source of the verifier's private batching weights.

    Raises:
        LatticeError: The answer is malformed or a proof is invalid.
    """
    header, layout = manifest.header, Layout(manifest.header)
    answer = _decode_answer(encoded_answer, layout, header.nonce_hash)
    commitments = [
        decode_points("manifest", manifest.commitments, layout.manifest_commitment_count),
        decode_points("commitments", answer.commitments, layout.answer_commitment_count),
    ]
    batch = OpeningBatch(np.concatenate(commitments), layout.vector_length, random_bytes)
    sketch = build_sketch(manifest, seed, answer.sums, answer.second_moments)
    challenge = derive_challenge(manifest, seed, answer.nonce)
    transcript = challenge.transcript
    transcript.absorb_messages(answer.sums, answer.second_moments, answer.commitments)
    verify_range(transcript, answer.range_proof, batch)
    norm_statement = NormStatement(transcript, layout)
    moment_statement = MomentStatement(transcript, layout, sketch, challenge.noise_signs)
    duplicate_statement = DuplicateStatement(transcript, layout, header, challenge.projections)
    verify_sum_of_squares(transcript, norm_statement, answer.norm_proof, batch)
    verify_sum_of_squares(transcript, moment_statement, answer.moment_proof, batch)
    verify_sum_of_squares(transcript, duplicate_statement, answer.duplicate_proof, batch)
    batch.check_equations()
    return sketch


def _decode_answer(encoded_answer: bytes, layout: Layout, nonce_hash: bytes) -> AnswerMessage:
    answer = decode_message(encoded_answer, AnswerMessage, MAX_ANSWER_SIZE)
    entry_size = SKETCH_ENTRY_TYPE.itemsize
    check_length("nonce", len(answer.nonce), SEED_SIZE)
    check_length("sums", len(answer.sums), layout.sum_entry_count * entry_size)
    check_length(
        "second_moments", len(answer.second_moments), layout.moment_entry_count * entry_size
    )
    if blake3(answer.nonce).digest() != nonce_hash:
        raise build_audit_error("nonce does not match the manifest's nonce_hash")
    return answer
