"""Attacks by a prover that skips its self-check, each with its true outcome."""

import dataclasses
import math

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit.enrollment_proof import verifier as enrollment_verifier
from lattice_exchange.audit.enrollment_proof.duplicate_test import build_excess_vectors
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import build_manifest
from lattice_exchange.audit.opening import derive_blindings
from lattice_exchange.audit.parameters import (
    MIN_TESTED_COUNT,
    RESIDUE_VARIANCE,
    compute_count_margin,
)
from lattice_exchange.audit.primitives import curve
from lattice_exchange.audit.primitives.opening_batch import OpeningBatch
from lattice_exchange.audit.primitives.pedersen import commit_integer_vectors
from lattice_exchange.audit.primitives.range_proof import verify_range
from lattice_exchange.audit.primitives.scalars import GROUP_ORDER
from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.audit.table import build_table
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.valuation.statistics.sketch import decode_sketch
from tests.audit import harness
from tests.audit.harness import copy_records, create_prover, generate_records


def create_unfiltered_prover(rows, labels):
    return create_prover(harness.arrange_without_deduplication(rows, labels))


def replace_most_rows(replacement):
    rows, labels = generate_records(3_000)
    rows[300:] = replacement
    return rows, labels


def replace_noise(prover, noise_vectors):
    """Return `prover` with a manifest that commits to `noise_vectors`."""
    layout = Layout(prover.manifest.header)
    indices = range(layout.sum_noise.start, layout.moment_noise.stop)
    blindings = derive_blindings(prover.opening.blinding_key, indices)
    commitments = prover.manifest.commitments[: curve.POINT_SIZE * indices.start]
    commitments += curve.encode_points(commit_integer_vectors(noise_vectors, blindings))
    return dataclasses.replace(prover, manifest=build_manifest(prover.manifest.header, commitments))


def wrap_squared_norm(vector, squared_norm):
    """Set the last two entries of the object `vector` to reach `squared_norm` modulo the order."""
    from_first_entries = int(np.dot(vector[:-2], vector[:-2]))
    for small_entry in range(1_000):
        root = compute_modular_root(squared_norm - from_first_entries - small_entry**2)
        if root is not None:
            vector[-2:] = small_entry, root
            return
    raise AssertionError("found no quadratic residue")


def compute_modular_root(value):
    """Return a square root of `value` modulo the group order, by Cipolla's algorithm, or None."""
    order = GROUP_ORDER
    if pow(value, order // 2, order) != 1:
        return None
    offset = next(i for i in range(1_000) if pow(i * i - value, order // 2, order) == order - 1)
    non_residue = offset * offset - value
    real, imaginary = 1, 0
    for bit in bin((order + 1) // 2)[2:]:
        real, imaginary = real**2 + imaginary**2 * non_residue, 2 * real * imaginary
        if bit == "1":
            real, imaginary = real * offset + imaginary * non_residue, real + imaginary * offset
        real, imaginary = real % order, imaginary % order
    return real


def get_square_sums(witness):
    return np.diagonal(witness.residue_grams, axis1=1, axis2=2).ravel().tolist()


@pytest.mark.parametrize(
    "build_records",
    [
        lambda: copy_records(*generate_records(2), 1_000),
        lambda: copy_records(*generate_records(8), 1_000),
        lambda: copy_records(*generate_records(40), 100),
        lambda: copy_records(*generate_records(40), 100, jitter=0.1),
        lambda: replace_most_rows(0),
    ],
    ids=["one-record", "1000-copies", "100-copies", "jitter-0.1", "zero-records"],
)
def test_copies_are_rejected(build_records):
    with pytest.raises(LatticeError, match="duplicate proof"):
        create_unfiltered_prover(*build_records()).enroll_without_self_check()


def test_count_inflated_with_rows_that_do_not_exist_is_rejected():
    rows, labels = generate_records(600)
    members = {class_id: np.flatnonzero(labels == class_id) for class_id in (0, 1)}
    table = build_table(rows, members, (3_000, 3_000), harness.RHO)
    with pytest.raises(LatticeError, match="duplicate proof"):
        create_prover(table).enroll_without_self_check()


def test_commitment_that_the_seller_cannot_open_is_rejected():
    prover = harness.get_honest_prover()
    foreign_point = curve.encode_points(curve.hash_to_point("foreign"))
    commitments = foreign_point + prover.manifest.commitments[curve.POINT_SIZE :]
    manifest = build_manifest(prover.manifest.header, commitments)
    with pytest.raises(LatticeError, match="do not open"):
        dataclasses.replace(prover, manifest=manifest).enroll_without_self_check()


def test_consistent_proof_about_other_data_is_rejected():
    prover = harness.get_honest_prover()
    other_rows, _ = generate_records(len(prover.rows), seed=1)
    with pytest.raises(LatticeError, match="do not open"):
        dataclasses.replace(prover, rows=other_rows).enroll_without_self_check()


def increment_one_sum(sums, second_moments):
    sums[5] += 1


def decrement_one_second_moment(sums, second_moments):
    second_moments[-2] -= 1


def swap_class_sketches(sums, second_moments):
    for entries in (sums, second_moments):
        entries[:] = np.roll(entries, len(entries) // 2)


def substitute_sums_of_other_data(sums, second_moments):
    rows, labels = generate_records(2_400, seed=1)
    sums[:] = np.concatenate([rows[labels == class_id].sum(axis=0) for class_id in (0, 1)])


@pytest.mark.parametrize(
    "edit_sketch",
    [
        increment_one_sum,
        decrement_one_second_moment,
        swap_class_sketches,
        substitute_sums_of_other_data,
    ],
)
def test_false_sketch_is_rejected(edit_sketch):
    with pytest.raises(LatticeError, match="moment proof"):
        harness.get_honest_prover().enroll_without_self_check(edit_sketch=edit_sketch)


def test_sketch_edited_after_proving_is_rejected():
    answer = msgspec.msgpack.decode(harness.get_honest_answer())
    answer["sums"] = bytes([answer["sums"][0] ^ 1]) + answer["sums"][1:]
    with pytest.raises(LatticeError, match="proof does not give"):
        harness.get_honest_prover().verify_answer(msgspec.msgpack.encode(answer))


@pytest.mark.parametrize(
    "field_name", ["norm_proof", "moment_proof", "duplicate_proof", "range_proof"]
)
def test_answer_without_a_proof_is_rejected(field_name):
    answer = msgspec.msgpack.decode(harness.get_honest_answer())
    del answer[field_name]
    with pytest.raises(LatticeError, match="not a well-formed"):
        harness.get_honest_prover().verify_answer(msgspec.msgpack.encode(answer))


def test_tripled_noise_is_rejected():
    noise_vectors = 3 * harness.get_honest_prover().opening.get_noise_vectors()
    with pytest.raises(LatticeError, match="moment proof"):
        replace_noise(harness.get_honest_prover(), noise_vectors).enroll_without_self_check(
            edit_witness=lambda witness: setattr(witness, "noise_vectors", noise_vectors)
        )


@pytest.mark.parametrize("row_index", [17, -1], ids=["tested", "spare"])
def test_one_row_just_above_the_norm_bound_is_rejected(row_index):
    table = harness.arrange_honestly(*generate_records(2_400))
    table.rows[row_index] = 0
    table.rows[row_index, :2] = 127, 1
    with pytest.raises(LatticeError, match="norm proof"):
        create_prover(table).enroll_without_self_check()


def build_constant_excesses(prover, excess):
    bound = prover.manifest.header.compute_excess_bound()
    return build_excess_vectors(np.full((2, 32), excess), bound, harness.VECTOR_LENGTH)


def test_understated_excess_is_rejected():
    def substitute_honest_excesses(witness):
        witness.excess_vectors = build_constant_excesses(prover, 0)

    prover = create_unfiltered_prover(*copy_records(*generate_records(20), 100))
    with pytest.raises(LatticeError, match="duplicate proof"):
        prover.enroll_without_self_check(edit_witness=substitute_honest_excesses)


def build_wrapped_noise_attack():
    prover = harness.get_honest_prover()
    noise_vectors = prover.opening.get_noise_vectors().astype(object)
    noise_vectors[0, 0] = 10**7
    wrap_squared_norm(noise_vectors[0], prover.manifest.header.compute_noise_parameters().sum_bound)
    prover = replace_noise(prover, noise_vectors)
    return prover, lambda witness: setattr(witness, "noise_vectors", noise_vectors)


def build_wrapped_excess_attack():
    def wrap_excesses(witness):
        witness.excess_vectors = witness.excess_vectors.astype(object)
        wrap_squared_norm(witness.excess_vectors[0], prover.manifest.header.compute_excess_bound())

    prover = create_unfiltered_prover(*copy_records(*generate_records(20), 100))
    return prover, wrap_excesses


def build_wrapped_slack_attack():
    def wrap_slacks(witness):
        # Claims an excess of 1 everywhere, which needs negative slacks.
        limit = 1_000 * RESIDUE_VARIANCE + prover.manifest.header.compute_excess_steps()[0]
        witness.excess_vectors = build_constant_excesses(prover, 1)
        witness.slack_vectors = np.zeros((64, harness.VECTOR_LENGTH), object)
        for vector, square_sum in zip(witness.slack_vectors, get_square_sums(witness), strict=True):
            wrap_squared_norm(vector, limit - square_sum)

    prover = create_unfiltered_prover(*copy_records(*generate_records(20), 100))
    return prover, wrap_slacks


@pytest.mark.parametrize(
    "build_attack",
    [build_wrapped_noise_attack, build_wrapped_excess_attack, build_wrapped_slack_attack],
)
def test_only_the_range_proof_stops_a_wraparound(build_attack, monkeypatch):
    prover, edit_witness = build_attack()
    with np.errstate(invalid="ignore"):
        answer = prover.prove_without_self_check(edit_witness=edit_witness)
    with pytest.raises(LatticeError, match="do not open"):
        prover.verify_answer(answer)

    def discard_range_equations(transcript, proof, batch):
        points = curve.allocate_points(batch.commitment_count)
        verify_range(
            transcript,
            proof,
            OpeningBatch(points, batch.vector_length, harness.create_random_bytes(0)),
        )

    monkeypatch.setattr(enrollment_verifier, "verify_range", discard_range_equations)
    assert prover.verify_answer(answer).header == prover.manifest.header


def generate_natural_duplicates():
    rows, labels = generate_records(3_000)
    rows[:150] = rows[150:300]
    return rows, labels


def generate_from_fitted_gaussian():
    rows, _ = generate_records(200)
    samples = np.random.default_rng(1).multivariate_normal(rows.mean(axis=0), np.cov(rows.T), 3_000)
    return quantize_rows(samples), np.arange(3_000) % 2


@pytest.mark.parametrize(
    "build_records",
    [
        generate_natural_duplicates,
        generate_from_fitted_gaussian,
        lambda: replace_most_rows(np.random.default_rng(1).integers(-20, 21, (2_700, 32))),
        lambda: (np.tile(generate_records(300)[0], (8, 1)), np.repeat(np.arange(8), 300)),
        lambda: copy_records(*generate_records(2), 1_000, jitter=0.3),
    ],
    ids=[
        "5%-duplicates",
        "generated",
        "90%-junk",
        "same-rows-under-8-labels",
        "one-record-jitter-0.3",
    ],
)
def test_rows_that_no_audit_can_tell_from_real_records_are_accepted(build_records):
    rows, labels = build_records()
    sketch = create_unfiltered_prover(rows, labels).enroll_without_self_check()
    assert sketch.header.credited_row_count == len(rows)


def test_absent_noise_is_accepted():
    rows, labels = generate_records(600)
    table = harness.arrange_honestly(rows, labels)
    prover = create_prover(table, sample_noise=lambda variance, count: np.zeros(count, int))

    sums = prover.enroll_without_self_check().get_sums()

    assert np.array_equal(sums[0], rows[labels == 0].sum(axis=0))


def test_concentrated_noise_is_accepted_and_gives_impossible_moments():
    def concentrate_noise(variance, count):
        # Eight entries, so that the challenge gives some of them each sign.
        return np.where(np.arange(count) < 8, math.isqrt(variance * count // 8), 0)

    table = harness.arrange_honestly(*generate_records(200))
    sketch = create_prover(table, sample_noise=concentrate_noise).enroll_without_self_check()

    assert np.diagonal(build_released_sketch(sketch, 2).second_moments[0]).min() < 0


def test_eight_copied_records_have_no_more_weight_than_their_tested_rows():
    rho, class_count = 0.002, 8
    copy_count = MIN_TESTED_COUNT + compute_count_margin(rho)
    rows, labels = harness.copy_records(
        *harness.generate_records(8, class_count=class_count), copy_count
    )
    members = {label: np.flatnonzero(labels == label) for label in range(class_count)}
    table = build_table(rows, members, (MIN_TESTED_COUNT,) * class_count, rho)

    sketch = harness.create_prover(table).enroll_without_self_check()

    assert len(rows) == 4_056
    assert decode_sketch(build_released_sketch(sketch, class_count)).counts.sum() == 256
