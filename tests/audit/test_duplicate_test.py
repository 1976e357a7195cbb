"""Rejection rates of the duplicate statistic, computed in the clear with fresh projections."""

import numpy as np
import pytest

from lattice_exchange.audit.enrollment_proof.duplicate_test import draw_projections
from lattice_exchange.audit.enrollment_proof.witness import Witness
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.padding import compute_squared_norm
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.datasets.transform import quantize_rows
from tests.audit import harness

CLASS_COUNT = 8
DIMENSION = 64
TRIAL_COUNT = 20


def generate_records(row_count):
    return harness.generate_records(row_count, class_count=CLASS_COUNT, dimension=DIMENSION)


def compute_rejection_rate(table):
    header = ManifestHeader(
        "s",
        1,
        "schema",
        DIMENSION,
        table.rho,
        table.class_ids,
        table.tested_counts,
        1.25,
        bytes(32),
    )
    rejection_count = 0
    for trial in range(TRIAL_COUNT):
        projections = draw_projections(Transcript(f"trial {trial}"), CLASS_COUNT, DIMENSION)
        excesses = Witness(header, table.rows, np.zeros(0, int), projections).excess_vectors
        rejection_count += compute_squared_norm(excesses.ravel()) > header.compute_excess_bound()
    return rejection_count / TRIAL_COUNT


@pytest.mark.parametrize(
    ("copy_count", "jitter", "minimum_rate", "maximum_rate"),
    [
        (1, 0, 0, 0),
        (3, 0, 0, 0),
        (5, 0, 0.25, 0.85),
        (8, 0, 1, 1),
        (100, 0.1, 1, 1),
        (100, 0.25, 0, 0),
    ],
)
def test_rejection_rate_by_copy_count_and_jitter(copy_count, jitter, minimum_rate, maximum_rate):
    records = harness.copy_records(
        *generate_records(20_000 // copy_count), copy_count, jitter=jitter
    )
    rate = compute_rejection_rate(harness.arrange_without_deduplication(*records))
    assert minimum_rate <= rate <= maximum_rate


def test_one_class_of_100_copies_is_usually_rejected():
    rows, labels = generate_records(20_000)
    rows[labels == 0] = np.repeat(rows[labels == 0][:25], 100, axis=0)
    assert compute_rejection_rate(harness.arrange_without_deduplication(rows, labels)) >= 0.9


def test_identical_blank_images_pass_only_after_deduplication():
    rows, labels = generate_records(8_000)
    rows[:1_600] = rows[0]
    assert compute_rejection_rate(harness.arrange_without_deduplication(rows, labels)) == 1
    assert compute_rejection_rate(harness.arrange_honestly(rows, labels)) == 0


def test_honest_records_in_a_16_dimensional_subspace_pass():
    generator = np.random.default_rng(0)
    basis = np.linalg.qr(generator.normal(size=(DIMENSION, 16))).Q
    rows = quantize_rows(24 * generator.normal(size=(8_000, 16)) @ basis.T)
    table = harness.arrange_honestly(rows, np.arange(8_000) % CLASS_COUNT)
    assert compute_rejection_rate(table) == 0
