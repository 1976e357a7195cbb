"""The clone test between two schemas of one encoder."""

import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.copy_evidence import CopyEvidence, screen_means
from lattice_exchange.valuation.market.market import Copy, find_copy
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.shared_coordinates import build_coordinate_maps

WIDTH = 64
# The second schema reorders the classes, and adds one.
CLASS_NAMES = ["a", "b", "c"], ["d", "c", "a", "b"]


def draw_records(seed, row_count, class_names):
    rng = np.random.default_rng(seed)
    labels = rng.choice(class_names, row_count)
    means = {x: 0.3 * np.random.default_rng(ord(x)).normal(size=WIDTH) for x in class_names}
    features = np.array([means[x] for x in labels]) + rng.normal(size=(row_count, WIDTH))
    return (features * np.geomspace(0.01, 100, WIDTH) + 5).astype(np.float32), labels


@pytest.fixture(scope="module")
def build_evidence():
    references = [draw_records(seed, 600, names) for seed, names in enumerate(CLASS_NAMES)]
    schemas = [
        build_schema(*x, class_names=y) for x, y in zip(references, CLASS_NAMES, strict=True)
    ]
    maps = build_coordinate_maps(*schemas)

    def encode_records(index, features, labels):
        return features, np.array([CLASS_NAMES[index].index(x) for x in labels])

    contexts = [
        build_context(x.transform, *encode_records(index, *references[index]), x.class_count)
        for index, x in enumerate(schemas)
    ]

    def build_table_evidence(index, records, sequence):
        context = contexts[index]
        table = build_table(context.transform, *encode_records(index, *records))
        sketch = simulate_sketch(table, context.class_count, np.random.default_rng(sequence))
        return CopyEvidence.from_segments(
            str(sequence), sequence, [(sequence, sketch)], context.reference_moments, maps[index]
        )

    return build_table_evidence


def test_only_the_copy_matches_among_tables_of_one_site(build_evidence):
    tables = [draw_records(seed, 15_000, CLASS_NAMES[0]) for seed in range(10, 20)]
    first = [build_evidence(0, table, index) for index, table in enumerate(tables[:5])]
    second = [build_evidence(1, table, 10 + index) for index, table in enumerate(tables[4:])]

    copies = [copy for x in first for y in second if (copy := find_copy(x, y))]

    assert copies == [Copy("10", "4", is_appended=False)]
    assert (4, 0) in screen_means(first, second)


def test_table_with_most_rows_in_a_new_class_is_no_copy(build_evidence):
    shared, own = draw_records(10, 15_000, CLASS_NAMES[0]), draw_records(11, 20_000, ["d"])
    records = [np.concatenate(arrays) for arrays in zip(shared, own, strict=True)]

    assert find_copy(build_evidence(0, shared, 0), build_evidence(1, records, 1)) is None
