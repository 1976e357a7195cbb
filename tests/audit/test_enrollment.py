"""Honest enrollments pass, and release the table's moments with the stated noise."""

import dataclasses

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.opening import decode_opening, encode_opening
from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.protocol.api import MAX_CLASS_COUNT
from lattice_exchange.protocol.errors import LatticeError
from tests.audit import harness


def test_released_sketch_is_the_true_moments_plus_the_stated_noise():
    rows, labels = harness.generate_records(3_000, class_count=3)
    labels[labels == 1] = 3
    prover = harness.create_prover(harness.arrange_honestly(rows, labels))
    answer = prover.prove_honestly()

    stored = msgspec.msgpack.encode(prover.verify_answer(answer.encoded))
    sketch = msgspec.msgpack.decode(stored, type=Sketch)
    released = build_released_sketch(sketch, class_count=5)

    assert sketch.commitment_id == answer.commitment_id
    assert tuple(released.counts[[0, 2, 3]]) == sketch.header.tested_counts
    assert released.sample_counts == pytest.approx([1_000, 0, 1_000, 1_000, 0], abs=30)
    assert not released.second_moments[[1, 4]].any()
    records = np.stack([rows[labels == class_id] for class_id in (0, 2, 3)]).astype(float)
    sum_noise = released.sums[[0, 2, 3]] - records.sum(axis=1)
    moment_noise = released.second_moments[[0, 2, 3]] - records.mT @ records
    is_diagonal = np.eye(harness.DIMENSION, dtype=bool)
    moment_variance = released.moment_noise_variance
    assert np.mean(sum_noise**2) == pytest.approx(released.sum_noise_variance, rel=0.35)
    assert np.mean(moment_noise[:, ~is_diagonal] ** 2) == pytest.approx(moment_variance, rel=0.1)
    assert np.mean(moment_noise[:, is_diagonal] ** 2) == pytest.approx(
        2 * moment_variance, rel=0.35
    )


@pytest.mark.parametrize(
    ("class_sizes", "dimension", "rho"),
    [
        ((2_500, 130, 1_100), 64, 0.25),
        ((30_000,), 32, 0.25),
        ((60_000, 30_000), 32, 0.125),
        ((120,), 256, 0.25),
        ((90,) * 36, 25, 0.25),
        ((900,), 8, 0.002),
    ],
    ids=[
        "uneven",
        "vector-length-512",
        "vector-length-1024",
        "widest",
        "many-classes",
        "smallest-rho",
    ],
)
def test_honest_table_enrolls(class_sizes, dimension, rho):
    rows, _ = harness.generate_records(sum(class_sizes), dimension=dimension)
    labels = np.repeat(np.arange(len(class_sizes)), class_sizes)
    prover = harness.create_prover(harness.arrange_honestly(rows, labels, rho=rho))

    header = prover.verify_answer(prover.prove_honestly().encoded).header

    assert harness.estimate_row_count(header) == pytest.approx(len(rows), rel=0.2)
    assert header.credited_row_count <= len(rows)


def test_declared_duplicate_allowance_admits_copies_and_discounts_the_size():
    records = harness.copy_records(*harness.generate_records(400), 8)
    table = harness.arrange_without_deduplication(*records)

    sketch = harness.create_prover(table, duplicate_allowance=10).enroll_without_self_check()

    assert sketch.header.credited_row_count == 400


def test_answer_is_bound_to_its_seed():
    with pytest.raises(LatticeError, match="proof does not give"):
        harness.get_honest_prover().verify_answer(harness.get_honest_answer(), seed=bytes(32))


def test_self_check_withholds_a_failing_duplicate_proof():
    records = harness.copy_records(*harness.generate_records(20), 100)
    prover = harness.create_prover(harness.arrange_without_deduplication(*records))
    with pytest.raises(SelfCheckError, match="too many near copies"):
        prover.prove_honestly()


def test_self_check_withholds_the_answer_for_a_changed_table():
    prover = harness.get_honest_prover()
    with pytest.raises(SelfCheckError, match="differs from the committed table"):
        dataclasses.replace(prover, rows=prover.rows[::-1]).prove_honestly()


def test_opening_survives_storage_and_hides_its_fields():
    opening = harness.get_honest_prover().opening
    assert decode_opening(encode_opening(opening)) == opening
    assert f"{opening} {opening!r}" == "Opening(<secret>) Opening(<secret>)"


def test_table_with_the_most_classes_enrolls():
    records = harness.generate_records(130 * MAX_CLASS_COUNT, class_count=MAX_CLASS_COUNT)
    prover = harness.create_prover(harness.arrange_honestly(*records))

    sketch = prover.verify_answer(prover.prove_honestly().encoded)

    assert len(sketch.header.class_ids) == MAX_CLASS_COUNT


@pytest.mark.xfail(raises=SelfCheckError, strict=True, reason="the clipped rows nearly coincide")
def test_honest_table_with_a_large_offset_from_the_reference_set_enrolls():
    features, labels = harness.generate_records(7_000)
    transform = fit_transform(features[:2_000].astype(np.float32), labels[:2_000])
    offset = 20 * features.std() * np.random.default_rng(1).normal(size=harness.DIMENSION)
    rows = quantize_rows(transform.project_rows(features[2_000:] + offset))
    prover = harness.create_prover(harness.arrange_honestly(rows, labels[2_000:]))

    sketch = prover.verify_answer(prover.prove_honestly().encoded)

    assert harness.estimate_row_count(sketch.header) == pytest.approx(5_000, rel=0.05)
