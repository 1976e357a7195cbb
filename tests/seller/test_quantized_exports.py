"""Re-exports that are rounded to 8 bits or to significant digits, instead of to decimals."""

import numpy as np
import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.rounding import estimate_rounding_steps
from tests.seller.harness import FEATURES, add_selection, erase_selection, write_selection
from tests.seller.test_identity import fix_fingerprint_key

SHIFTED_FEATURES = FEATURES + 6


def quantize_features(features, axis):
    steps = np.abs(features).max(axis=axis, keepdims=True) / 127
    return np.rint(features / steps) * steps


EXPORTS = {
    "int8_by_row": quantize_features(SHIFTED_FEATURES, 1),
    "int8_by_column": quantize_features(SHIFTED_FEATURES, 0),
    "int8": quantize_features(SHIFTED_FEATURES, None),
    "two_significant_digits": np.char.mod("%.2g", SHIFTED_FEATURES).astype(float),
}
EXPORTS["two_significant_digits"][::100, 0] = 0.00012  # A value with many decimals.


@pytest.fixture
def state(state):
    """A node that has erased its first 1,000 records."""
    fix_fingerprint_key(state)
    add_selection(
        state, np.arange(1_000), features=SHIFTED_FEATURES[:1_000], record_id=np.arange(1_000)
    )
    erase_selection(state, record_ids=list(map(str, range(1_000))))
    return state


@pytest.mark.parametrize("name", EXPORTS)
def test_coarse_export_is_refused_only_if_it_has_erased_records(state, name):
    with pytest.raises(LatticeError, match="export more decimals"):
        add_selection(state, np.arange(2_000), features=EXPORTS[name][:2_000])

    for stop in (2_000, 3_000):
        report = add_selection(state, np.arange(1_000, stop), features=EXPORTS[name][1_000:stop])
        assert report.record_count == 1_000


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="the values are on no grid")
def test_export_that_was_transformed_after_its_quantization_is_refused(state):
    rotation, _ = np.linalg.qr(np.random.default_rng(0).standard_normal((16, 16)))
    features = quantize_features(SHIFTED_FEATURES[:1_000] @ rotation, 1) @ rotation.T

    with pytest.raises(LatticeError):
        add_selection(state, np.arange(1_000), features=features)


def test_detected_quantization_does_not_reduce_erasure_matches(state):
    indices = np.arange(1_000, 3_000)
    features = SHIFTED_FEATURES[indices]
    add_selection(state, indices, features=features)
    export = np.rint(features * 21) / 21
    noise = np.random.default_rng(0).normal(scale=1e-6, size=export.shape)  # Hides the grid.
    erased_counts = []
    for values in (export, export + noise):
        source = write_selection(state, indices, features=values)
        erased_counts.append(erase_selection(state, sources=[source], is_dry_run=True).erased_count)

    assert erased_counts[0] == erased_counts[1] > 1_900


def test_standardized_integers_have_no_rounding_steps():
    integers = np.rint(FEATURES[:, :4] * [15, 10, 3, 2])
    features = np.c_[integers, FEATURES[:, 4:12] > 1.3]
    standardized = (features - features.mean(axis=0)) / features.std(axis=0)

    assert not estimate_rounding_steps(standardized.astype(np.float32)).any()


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="no row is near its record")
def test_export_with_a_very_coarse_quantization_is_refused(state):
    features = SHIFTED_FEATURES[:1_000]

    with pytest.raises(LatticeError):
        add_selection(state, np.arange(1_000), features=np.rint(features / 0.73) * 0.73)
