"""`add` refuses rows that would dominate pooled training, since a table shows them only clipped."""

import numpy as np
import pytest

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.extreme_rows import FeatureSummary, describe_extreme_rows
from lattice_exchange.seller.state.documents import Batch
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.sites import draw_seller_site
from tests.seller.harness import FEATURES, add_selection, erase_selection, write_selection

ALL_ROWS = np.arange(len(FEATURES))


def scale_rows(indices, factor):
    features = FEATURES.copy()
    features[indices] *= factor
    return features


def describe_table(features, labels):
    blocks = list(zip(np.array_split(features, 7), np.array_split(labels, 7), strict=True))
    summary = FeatureSummary(features.shape[1])
    for block in blocks:
        summary.add_block(*block)
    return describe_extreme_rows(summary.measure_distances(blocks), np.ones(len(labels), bool))


@pytest.mark.parametrize(
    ("indices", "factor", "expected_text"),
    [
        (slice(10, 40), 30, "30 rows .* data row 11,"),
        ([7], 1e30, "1 rows .* data row 8, farthest 8"),
        (slice(1_200, None), 10, "rows are over 6 times"),
    ],
    ids=["one_percent", "one_row", "majority"],
)
def test_file_with_extreme_rows_is_refused(state, indices, factor, expected_text):
    with pytest.raises(LatticeError, match=expected_text) as caught:
        add_selection(state, ALL_ROWS, features=scale_rows(indices, factor))

    assert caught.value.code is ErrorCode.INVALID_FILE
    assert state.get_all(Batch) == []


def test_stored_extreme_rows_are_reported_until_they_are_erased(state):
    features = scale_rows(slice(30), 30)
    add_selection(state, ALL_ROWS[:-2], {"clips_extreme_rows": True}, features=features[:-2])

    report = add_selection(state, ALL_ROWS[:-1], features=features[:-1])
    with pytest.raises(LatticeError, match=r"adds nothing.* 30 rows are over"):
        add_selection(state, ALL_ROWS[:-1], features=features[:-1])
    erase_selection(state, sources=[write_selection(state, ALL_ROWS[:30], features=features[:30])])
    later_report = add_selection(state, ALL_ROWS, features=features)

    assert report.record_count == later_report.record_count == 1
    assert any("30 rows are over" in warning for warning in report.warnings)
    assert not any("rows are over" in warning for warning in later_report.warnings)


def test_scale_of_a_whole_file_does_not_affect_add(state):
    """Otherwise the exchange could choose a transform that makes `add` reveal one record."""
    assert add_selection(state, ALL_ROWS, features=1e6 * FEATURES).record_count == len(FEATURES)


@pytest.mark.parametrize("family_name", FAMILIES)
def test_sites_of_every_family_are_accepted(family_name):
    rng = np.random.default_rng(0)
    family = FAMILIES[family_name](rng)

    for _ in range(10):
        assert describe_table(*draw_seller_site(family, rng).sample_rows(2_000, rng)) is None


@pytest.mark.parametrize(
    "kind", ["heavy_tails", "sparse", "missing_value_code", "distant_rare_class", "few_outliers"]
)
def test_unusual_but_harmless_table_is_accepted(kind):
    rng = np.random.default_rng(0)
    features, labels = rng.normal(size=(20_000, 64)), np.sort(rng.integers(4, size=20_000))
    match kind:
        case "heavy_tails":
            features /= np.sqrt(rng.chisquare(4, (len(labels), 1)))
        case "sparse":
            features *= rng.random(features.shape) < np.geomspace(1e-4, 0.3, 64)
        case "missing_value_code":
            features[::100, 3] = -9_999
        case "distant_rare_class":
            features[-200:], labels[-200:] = features[-200:] + 50, 4
        case "few_outliers":
            features[:5] *= 30

    assert describe_table(features.astype(np.float32), labels) is None
