"""The moments of drawn rows, against the covariance that is computed without them."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.simulation.components import (
    Component,
    build_pooled_shape,
    build_shapes,
    compute_offset_covariance,
)
from lattice_exchange.valuation.simulation.sampler import RowSampler
from lattice_exchange.valuation.simulation.task_rows import sample_public_rows
from lattice_exchange.valuation.simulation.transport import compute_transport
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses

WIDTH, ROW_COUNTS = 96, np.array([30_000.0, 20_000.0, 10_000.0])
FAMILY = GaussianClasses(class_count=3, width=WIDTH, separation=1.0)


def draw_records(row_count, seed):
    """Each class has a larger variance in its own third of the features."""
    features, labels = FAMILY.draw_records(row_count, seed)
    return features * (1 + (np.arange(WIDTH) % 3 == labels[:, None])), labels


@pytest.fixture(scope="module")
def public():
    reference = draw_records(1_500, 0)
    context = build_context(fit_transform(*reference, max_dimension=48), *reference, 3)
    data = TaskData(*draw_records(900, 1), *draw_records(900, 2), ModelSpec())
    return sample_public_rows(context, data, np.random.default_rng(0))[0]


def draw_offsets(public, shapes, transport=None, label_shifts=None):
    center = np.zeros(WIDTH, np.float32)
    components = [Component(x, np.eye(3)[x], center, shape) for x, shape in enumerate(shapes)]
    sampler = RowSampler(public, transport, np.random.default_rng(0))
    table = sampler.draw_table(components, ROW_COUNTS, label_shifts)
    return public.coordinates.encode_points(table.rows), table.labels


def measure_distance(rows, covariance):
    return np.linalg.norm(rows.T @ rows / len(rows) - covariance) / np.linalg.norm(covariance)


def test_each_component_has_its_own_covariance(public):
    shapes = [*build_shapes(public, public.classes)[:2], build_pooled_shape(public)]
    covariances = [compute_offset_covariance(public, [shape], np.ones(1)) for shape in shapes]

    rows, labels = draw_offsets(public, shapes)

    assert np.bincount(labels) == pytest.approx(ROW_COUNTS, abs=1)
    for label, covariance in enumerate(covariances):
        assert measure_distance(rows[labels == label], covariance) < 0.08
        assert measure_distance(rows[labels == label], covariances[label - 1]) > 0.15


def test_transported_offsets_have_the_target_covariance(public):
    shapes = build_shapes(public, public.classes)
    source = compute_offset_covariance(public, shapes, ROW_COUNTS / ROW_COUNTS.sum())
    scales = np.linspace(0.7, 1.3, WIDTH)
    target = scales[:, None] * source * scales
    target *= np.trace(source) / np.trace(target)

    rows, _ = draw_offsets(public, shapes, compute_transport(source, target - source))

    assert measure_distance(rows, target) < 0.08
    assert measure_distance(rows, source) > 0.2


def test_the_mean_offset_of_each_label_is_its_shift(public):
    shifts = np.random.default_rng(1).standard_normal((3, WIDTH), np.float32)

    rows, labels = draw_offsets(public, build_shapes(public, public.classes), label_shifts=shifts)

    means = np.array([rows[labels == label].mean(axis=0, dtype=float) for label in range(3)])
    assert means == pytest.approx(shifts, abs=1e-3)


def test_the_covariance_does_not_depend_on_the_distance_from_the_origin(public):
    offsets = 100 * (public.labels[:, None] - 1).astype(np.float32)
    moved, shares = replace(public, rows=public.rows + offsets), ROW_COUNTS / ROW_COUNTS.sum()
    # The clusters behind these statistics would differ by rounding.
    vars(moved).update(covariance=public.covariance, pooled_row_count=public.pooled_row_count)
    expected = compute_offset_covariance(public, build_shapes(public, public.classes), shares)

    covariance = compute_offset_covariance(moved, build_shapes(moved, moved.classes), shares)

    assert covariance == pytest.approx(expected, abs=2e-4)
