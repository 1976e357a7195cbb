"""The screen on 8-bit covariances keeps every pair that the exact test matches, and few others."""

from itertools import combinations

import numpy as np
import pytest

from lattice_exchange.valuation.market.profile_blocks import concatenate_fields
from lattice_exchange.valuation.statistics.clones import are_copies
from lattice_exchange.valuation.statistics.copy_screen import CopyStatistics, screen_pairs
from testing.cheating.fabrication import Records
from testing.cheating.populations import Population, list_candidate_pairs


@pytest.mark.parametrize("family_name", ["dermatology", "teacher", "histogram"])
def test_screen_keeps_borderline_copies_and_drops_independent_samples(family_name):
    population, row_count = Population(family_name, seed=0), 20_000
    features, labels = population.draw_site()(3 * row_count)
    fingerprints = []
    # Overlaps of 0 to 95% at one site. Offsets by class leave only the covariances to match.
    for start in range(0, 3 * row_count // 2, row_count // 20):
        rows = slice(start, start + row_count)
        offsets = population.random.normal(0, 0.05, (labels.max() + 1, features.shape[1]))
        shifted = features[rows] + (offsets * features.std(axis=0))[labels[rows]]
        fingerprints.append(population.build_fingerprint(Records(shifted, labels[rows])))
    pairs = list(combinations(range(len(fingerprints)), 2))

    candidates = set(list_candidate_pairs(fingerprints))

    matches = {(x, y) for x, y in pairs if are_copies(fingerprints[x], fingerprints[y])}
    assert len(matches) >= 20
    assert matches <= candidates
    assert np.mean([(x, y) in candidates for x, y in pairs if y - x >= 20]) < 0.1


def test_selected_tables_keep_their_earlier_versions():
    population = Population("dermatology", seed=0)
    first, second, third = (
        population.build_fingerprint(population.draw_site()(5_000)) for _ in range(3)
    )
    tables = [(first, [third, third]), (first, []), (third, [second])]
    parts = [CopyStatistics.from_fingerprint(*table) for table in tables]

    selected = CopyStatistics(*concatenate_fields(parts)).select_tables([1, 2])

    matches = screen_pairs(selected, CopyStatistics.from_fingerprint(second))
    assert matches.tolist() == [[False], [True]]
