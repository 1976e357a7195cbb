"""The possession audit accepts only the committed table, and its self-check prevents a leak."""

import subprocess
import sys

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit import possession
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.primitives import curve, pedersen
from lattice_exchange.audit.primitives.scalars import build_scalars, decode_scalars
from lattice_exchange.protocol.errors import LatticeError
from tests.audit import harness

RESPONSE_LENGTH = harness.VECTOR_LENGTH + 1
CHALLENGE = possession.PossessionChallenge("commitment", "audit-1", harness.SEED)


def build_proof(prove, *, rows=None, opening=None, challenge=CHALLENGE, seed=0):
    prover = harness.get_honest_prover()
    return prove(
        prover.manifest,
        opening or prover.opening,
        prover.rows if rows is None else rows,
        challenge,
        random_bytes=harness.create_random_bytes(seed),
    )


def verify_proof(proof, challenge=CHALLENGE):
    possession.verify_possession(harness.get_honest_prover().manifest, challenge, proof)


def replace_record(row_index, record):
    rows = harness.get_honest_prover().rows.copy()
    rows[row_index] = record
    return rows


def test_honest_proofs_verify_and_share_no_response_scalar():
    proofs = [build_proof(possession.prove_possession, seed=seed) for seed in range(2)]
    response_scalars = set()
    for proof in proofs:
        verify_proof(proof)
        response = msgspec.msgpack.decode(proof)["response"]
        response_scalars.update(decode_scalars("response", response, RESPONSE_LENGTH))
    assert len(response_scalars) == 2 * RESPONSE_LENGTH


@pytest.mark.parametrize("row_index", [0, 1_023, 1_024, 1_199, 2_000])
@pytest.mark.parametrize("value", [0, 7], ids=["zeroed", "replaced"])
def test_one_changed_record_is_rejected(row_index, value):
    proof = build_proof(possession.build_unchecked_proof, rows=replace_record(row_index, value))
    with pytest.raises(LatticeError, match="does not open"):
        verify_proof(proof)


@pytest.mark.parametrize(
    "change", [{"seed": bytes(32)}, {"audit_id": "audit-2"}, {"commitment_id": "other"}]
)
def test_replayed_proof_is_rejected(change):
    proof = build_proof(possession.prove_possession)
    with pytest.raises(LatticeError, match="does not open"):
        verify_proof(proof, msgspec.structs.replace(CHALLENGE, **change))


def test_self_check_refuses_a_flipped_bit_a_truncated_table_and_a_wrong_key():
    prover = harness.get_honest_prover()
    flipped_rows = prover.rows.copy()
    flipped_rows[-1, -1] ^= 1
    wrong_opening = msgspec.structs.replace(prover.opening, blinding_key=bytes(32))
    for damage in ({"rows": flipped_rows}, {"rows": prover.rows[:-1]}, {"opening": wrong_opening}):
        with pytest.raises(SelfCheckError):
            build_proof(possession.prove_possession, **damage)


def test_proof_sent_without_the_self_check_reveals_a_lost_feature():
    prover = harness.get_honest_prover()
    sample = possession.sample_columns(Layout(prover.manifest.header), CHALLENGE)
    feature_index = sample.feature_indices[0, 0]
    row_index = int(np.flatnonzero(prover.rows[:, feature_index])[0])
    rows = prover.rows.copy()
    rows[row_index, feature_index] = 0
    proof = msgspec.msgpack.decode(build_proof(possession.build_unchecked_proof, rows=rows))

    # From public values alone, the verifier's residual is a known point times the lost value.
    response = decode_scalars("response", proof["response"], RESPONSE_LENGTH)
    sample.transcript.absorb_messages(proof["mask"])
    scalars = sample.scalars * sample.transcript.draw_scalar()
    count = Layout(prover.manifest.header).manifest_commitment_count
    points = [
        curve.decode_points("manifest", prover.manifest.commitments, count)[
            sample.commitment_indices
        ],
        curve.decode_points("mask", proof["mask"], 1),
        pedersen.commit_scalar_vector(response[:-1], response[-1]),
    ]
    residual = curve.sum_products(
        np.append(scalars, build_scalars([1, -1])), np.concatenate(points)
    )
    coefficient = scalars[np.flatnonzero(sample.feature_indices[0] == feature_index)].sum()
    generator = pedersen.get_vector_generators(harness.VECTOR_LENGTH)[row_index : row_index + 1]
    recovered_values = [
        value
        for value in range(-127, 128)
        if np.array_equal(curve.scale_points(generator, coefficient * value), residual)
    ]

    assert recovered_values == [prover.rows[row_index, feature_index]]


def test_provers_import_no_scipy():
    program = (
        "import sys; from lattice_exchange.audit import commitment, possession;"
        "import lattice_exchange.audit.enrollment_proof.prover;"
        "sys.exit('scipy' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0
