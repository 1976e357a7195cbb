"""Malformed and mutated messages raise `LatticeError`: they never pass and never crash."""

import dataclasses
import random

import msgspec
import pytest

from lattice_exchange.audit import possession
from lattice_exchange.audit.manifest import check_manifest_scope, decode_manifest
from lattice_exchange.audit.parameters import MAX_MANIFEST_SIZE
from lattice_exchange.audit.primitives.scalars import GROUP_ORDER
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.audit import harness

SCOPE = {"seller_id": "s0001", "schema_hash": "schema", "dimension": 32, "class_count": 2}
WRONG_VALUES = [None, -1, 2**64 - 1, 1.5, float("nan"), "", "x" * 200, b"", [], [[]], {}]


def iterate_leaf_paths(value, path=()):
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            yield from iterate_leaf_paths(value[key], (*path, key))
    else:
        yield path


def edit_field(encoded, path, edit):
    message = msgspec.msgpack.decode(encoded)
    container = message
    for key in path[:-1]:
        container = container[key]
    container[path[-1]] = edit(container[path[-1]])
    return msgspec.msgpack.encode(message)


def mutate_bytes(data, generator):
    index = generator.randrange(len(data))
    flipped_byte = bytes([data[index] ^ 1 << generator.randrange(8)])
    return generator.choice(
        [
            data[:index] + flipped_byte + data[index + 1 :],
            data[:index] + flipped_byte + data[index + 1 :],
            data[:index],
            data + generator.randbytes(generator.randint(1, 40)),
        ]
    )


def generate_mutants(encoded, mutants_per_field):
    """Yield changed encodings: each field mutated or mistyped, and the framing damaged."""
    generator = random.Random(0)

    def mutate_value(value):
        if isinstance(value, bytes) and generator.random() < 0.85:
            return mutate_bytes(value, generator)
        return generator.choice(WRONG_VALUES)

    for path in iterate_leaf_paths(msgspec.msgpack.decode(encoded)):
        for _ in range(mutants_per_field):
            yield edit_field(encoded, path, mutate_value)
    for _ in range(10 * mutants_per_field):
        yield mutate_bytes(encoded[:200], generator) + encoded[200:]


@pytest.mark.parametrize(
    ("field_name", "value"),
    [
        ("seller_id", ""),
        ("sequence_number", -1),
        ("dimension", 0),
        ("dimension", 257),
        ("dimension", 31),
        ("rho", 0.5),
        ("rho", float("nan")),
        ("class_ids", [1, 0]),
        ("class_ids", [0, 0]),
        ("class_ids", [-1, 0]),
        ("class_ids", []),
        ("tested_counts", [1_100]),
        ("tested_counts", [31, 3_000]),
        ("tested_counts", [2**21, 2**62]),
        ("tested_counts", [100_000, 100_000]),
        ("duplicate_allowance", 100.0),
        ("nonce_hash", b"short"),
    ],
)
def test_header_out_of_range_is_rejected(field_name, value):
    encoded = harness.get_honest_prover().manifest.encoded
    with pytest.raises(LatticeError, match=f"{field_name}|commitments"):
        decode_manifest(edit_field(encoded, ("header", field_name), lambda _: value))


def test_manifest_of_another_version_size_or_encoding_is_rejected():
    encoded = harness.get_honest_prover().manifest.encoded
    with pytest.raises(LatticeError) as raised:
        decode_manifest(edit_field(encoded, ("version",), lambda _: 2))
    assert raised.value.code == ErrorCode.UNSUPPORTED_VERSION
    with pytest.raises(LatticeError, match="at most"):
        decode_manifest(bytes(MAX_MANIFEST_SIZE + 1))
    with pytest.raises(LatticeError, match="canonically"):
        decode_manifest(msgspec.msgpack.encode(msgspec.msgpack.decode(encoded), order="sorted"))


@pytest.mark.parametrize(
    "change", [{"seller_id": "s2"}, {"schema_hash": "old"}, {"dimension": 64}, {"class_count": 1}]
)
def test_manifest_for_another_seller_or_schema_is_rejected(change):
    manifest = harness.get_honest_prover().manifest
    check_manifest_scope(manifest, **SCOPE)
    with pytest.raises(LatticeError, match=r"manifest \w+ must be"):
        check_manifest_scope(manifest, **SCOPE | change)


@pytest.mark.parametrize(
    ("path", "edit", "expected_message"),
    [
        (("nonce",), lambda _: bytes(32), "nonce does not match"),
        (("commitments",), lambda data: bytes(33) + data[33:], "not a point"),
        (("norm_proof", "rounds"), lambda rounds: rounds[:-1], "rounds must have length"),
        (("norm_proof", "rounds"), lambda rounds: rounds * 2, "rounds must have length"),
        (("range_proof", "blindings"), lambda data: GROUP_ORDER.to_bytes(32) + data[32:], "order"),
    ],
)
def test_malformed_answer_field_is_rejected(path, edit, expected_message):
    with pytest.raises(LatticeError, match=expected_message):
        harness.get_honest_prover().verify_answer(
            edit_field(harness.get_honest_answer(), path, edit)
        )


def test_answer_does_not_verify_for_any_mutated_manifest():
    prover = harness.get_honest_prover()
    for mutant in generate_mutants(prover.manifest.encoded, mutants_per_field=20):
        with pytest.raises(LatticeError):
            dataclasses.replace(prover, manifest=decode_manifest(mutant)).verify_answer(
                harness.get_honest_answer()
            )


def test_mutated_answers_are_rejected():
    for mutant in generate_mutants(harness.get_honest_answer(), mutants_per_field=5):
        with pytest.raises(LatticeError):
            harness.get_honest_prover().verify_answer(mutant)


def test_mutated_possession_proofs_are_rejected():
    prover = harness.get_honest_prover()
    challenge = possession.PossessionChallenge("commitment", "audit", harness.SEED)
    proof = possession.prove_possession(
        prover.manifest,
        prover.opening,
        prover.rows,
        challenge,
        random_bytes=random.Random(0).randbytes,
    )
    for mutant in generate_mutants(proof, mutants_per_field=10):
        with pytest.raises(LatticeError):
            possession.verify_possession(prover.manifest, challenge, mutant)
