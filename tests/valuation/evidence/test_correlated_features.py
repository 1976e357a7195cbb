"""Independent tables are no copies, even if their rows vary in few directions."""

from itertools import combinations, product

import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.copy_evidence import CopyEvidence
from lattice_exchange.valuation.market.market import find_copy
from lattice_exchange.valuation.statistics.clones import is_reference_copy
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.shared_coordinates import build_coordinate_maps

WIDTH, CLASS_COUNT, ROW_COUNT = 64, 6, 20_000


def draw_isotropic_records(seed, row_count):
    rng = np.random.default_rng(seed)
    labels = rng.integers(CLASS_COUNT, size=row_count)
    means = 0.4 * np.random.default_rng(0).normal(size=(CLASS_COUNT, WIDTH))
    return (means[labels] + rng.normal(size=(row_count, WIDTH))).astype(np.float32), labels


def draw_low_rank_records(seed, row_count, rank=3):
    features, labels = draw_isotropic_records(seed, row_count)
    loadings = np.random.default_rng(1).normal(size=(rank, WIDTH))
    jitter = 0.02 * np.random.default_rng([seed, 1]).normal(size=features.shape)
    return (features[:, :rank] @ loadings + jitter).astype(np.float32), labels


def draw_dispersed_records(seed, row_count):
    features, labels = draw_isotropic_records(seed, row_count)
    features[:, 3:] *= 6
    return features, labels


def build_evidence(draw_records, reference, seeds, coordinate_map=None, noise_seed=None):
    """Return one table for each of `seeds`, under the schema of `reference`."""
    class_count = int(reference[1].max()) + 1
    context = build_context(build_schema(*reference).transform, *reference, class_count)
    tables = []
    for seed in seeds:
        table = build_table(context.transform, *draw_records(seed, ROW_COUNT))
        rng = np.random.default_rng([seed, noise_seed or len(reference[1])])
        segments = [(seed, simulate_sketch(table, class_count, rng))]
        moments = context.reference_moments
        tables.append(
            CopyEvidence.from_segments(str(seed), seed, segments, moments, coordinate_map)
        )
    return tables


def test_independent_tables_of_low_rank_are_no_copies():
    tables = build_evidence(draw_low_rank_records, draw_low_rank_records(2, 300), range(10, 30))

    assert not any(find_copy(*pair) for pair in combinations(tables, 2))


@pytest.mark.parametrize(
    ("draw_records", "draw_second_reference"),
    [
        (draw_low_rank_records, draw_low_rank_records),
        (draw_low_rank_records, draw_isotropic_records),
        (draw_isotropic_records, draw_dispersed_records),
    ],
)
def test_independent_tables_of_two_schemas_are_no_copies(draw_records, draw_second_reference):
    references = draw_records(1, 600), draw_second_reference(2, 300)
    maps = build_coordinate_maps(*(build_schema(*x) for x in references))

    first = build_evidence(draw_records, references[0], range(10, 30), maps[0])
    second = build_evidence(draw_records, references[1], range(30, 50), maps[1])

    assert not any(find_copy(*pair) for pair in product(first, second))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="independent tables can be as close")
def test_copy_of_low_rank_is_found_under_an_isotropic_schema():
    references = draw_low_rank_records(1, 600), draw_isotropic_records(2, 300)
    maps = build_coordinate_maps(*(build_schema(*x) for x in references))

    originals, copies = (
        build_evidence(draw_low_rank_records, reference, range(10, 14), coordinate_map)
        for reference, coordinate_map in zip(references, maps, strict=True)
    )

    assert all(map(find_copy, originals, copies))


@pytest.mark.parametrize("rank", [3, 12])
def test_exact_copy_of_low_rank_with_two_classes_is_found(rank):
    def draw_records(seed, row_count):
        features, labels = draw_low_rank_records(seed, 3 * row_count, rank)
        return features[labels < 2], labels[labels < 2]

    reference = draw_records(2, 600)
    originals = build_evidence(draw_records, reference, range(10, 20))
    copies = build_evidence(draw_records, reference, range(10, 20), noise_seed=1)

    assert all(map(find_copy, originals, copies))
    assert not any(find_copy(*pair) for pair in combinations(originals, 2))


@pytest.mark.parametrize(
    "reference_seed",
    [
        3,
        pytest.param(
            32,
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="its means are close by chance"
            ),
        ),
    ],
)
def test_independent_table_of_low_rank_is_no_public_data(reference_seed):
    def draw_records(seed, row_count):
        rng, fixed_rng = np.random.default_rng(seed), np.random.default_rng(0)
        labels = rng.integers(2, size=row_count)
        factors = 0.4 * fixed_rng.normal(size=(2, 4))[labels] + rng.normal(size=(row_count, 4))
        jitter = 0.02 * rng.normal(size=(row_count, 32))
        return (factors @ fixed_rng.normal(size=(4, 32)) + jitter).astype(np.float32), labels

    reference = draw_records(reference_seed, 1_000)
    context = build_context(build_schema(*reference).transform, *reference, 2)

    tables = build_evidence(draw_records, reference, range(9_000, 9_004))

    assert not any(is_reference_copy(x.fingerprint, context.reference_moments) for x in tables)
