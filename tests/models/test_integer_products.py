"""The 8-bit products, and the logistic loss that is built on them."""

import os
import subprocess
import sys

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from lattice_exchange.models.integer_loss import IntegerLoss
from lattice_exchange.models.integer_products import MAX_CODE, IntegerProduct, quantize_rows
from lattice_exchange.models.logistic import (
    LogisticTrainer,
    append_bias_column,
    compute_summed_loss,
)
from lattice_exchange.models.network import compute_softmax

CLASS_COUNT = 20
FORKING_PROGRAM = """
import os, psutil, numpy as np
from lattice_exchange.models.integer_products import IntegerProduct
left, right, sums = (np.ones((500, 500), dtype) for dtype in ("u1", "i1", "i4"))
product = IntegerProduct(left, right, sums)
product.run()
print(psutil.Process().num_threads(), os.environ["ORT_DISABLE_TELEMETRY"], flush=True)
if os.fork():
    os.wait()
else:
    sums.fill(0)
    product.run()
    print(sums.min(), psutil.Process().num_threads())
"""


def draw_rows(row_count, width=320):
    rng = np.random.default_rng(0)
    labels = rng.permutation(np.arange(row_count) % CLASS_COUNT)
    features = rng.normal(size=(row_count, width)) + 0.2 * rng.normal(size=(20, width))[labels]
    return features.clip(-0.5).astype(np.float32), labels


@pytest.mark.parametrize("transposed", [None, "left", "right", "sums"])
@pytest.mark.parametrize("zero_point", [0, 64])
def test_product_of_extreme_codes_is_exact(zero_point, transposed):
    rng = np.random.default_rng(0)
    left = rng.choice(np.array([0, 1, MAX_CODE], np.uint8), (37, 1_001))
    right = rng.choice(np.array([-MAX_CODE, 3, MAX_CODE], np.int8), (1_001, 19))
    arrays = {"left": left, "right": right, "sums": np.zeros((37, 19), np.int32)}
    arrays = {name: x.T.copy() if name == transposed else x for name, x in arrays.items()}

    IntegerProduct(**arrays, zero_point=zero_point, transposed=transposed).run()

    sums = arrays["sums"].T if transposed == "sums" else arrays["sums"]
    np.testing.assert_array_equal(sums, (left.astype(int) - zero_point) @ right)


def test_product_starts_no_thread_disables_telemetry_and_survives_a_fork():
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    environment.pop("ORT_DISABLE_TELEMETRY")

    output = subprocess.check_output([sys.executable, "-c", FORKING_PROGRAM], env=environment)

    assert output.split() == [b"1", b"1", b"500", b"1"]


@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e20])
@pytest.mark.parametrize("offset", [-9, 0, 9])
def test_codes_cannot_saturate_and_are_within_half_a_step(offset, scale):
    rows = (scale * (np.random.default_rng(0).normal(size=(500, 33)) + offset)).astype(np.float32)
    codes, scales = np.empty(rows.shape, np.uint8), np.empty((len(rows), 2), np.float32)

    quantize_rows(rows, codes, scales)

    assert MAX_CODE >= codes.max() >= (100 if scale and offset >= 0 else 0)
    assert (np.abs((codes - scales[:, 1:]) * scales[:, :1] - rows) <= 0.501 * scales[:, :1]).all()


@pytest.mark.parametrize("first_scale", [1, 1e4])
def test_repeated_evaluation_leaves_only_the_rounding_of_the_rows(first_scale):
    (features, labels), rng = draw_rows(1_100), np.random.default_rng(1)
    weights, row_weights = rng.normal(0, 0.1, (CLASS_COUNT, 321)), rng.uniform(0, 2, len(labels))
    features[:, 0], weights[:, 0] = features[:, 0] * first_scale, weights[:, 0] / first_scale
    integer_loss = IntegerLoss(features, labels, CLASS_COUNT)
    sorted_weights = row_weights[integer_loss.order].astype(np.float32)

    for factor in (-3, 1, 1, 1):
        rounded, loss, gradient = integer_loss.evaluate_weights(factor * weights, sorted_weights)

    expected_loss, expected_gradient = compute_summed_loss(weights, features, labels, row_weights)
    np.testing.assert_allclose(rounded, weights, atol=1e-5)
    assert loss == pytest.approx(expected_loss, rel=1e-3)
    errors = np.linalg.norm(gradient - expected_gradient, axis=0)
    assert (errors < 0.03 * np.linalg.norm(expected_gradient, axis=0)).all()


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_exact_fit_that_starts_with_integers_matches_scikit_learn(dtype):
    features, labels = draw_rows(3_000)
    trainer = LogisticTrainer(features := features.astype(dtype), labels, CLASS_COUNT)

    weights = trainer.fit_weights(10, must_converge=True)

    assert trainer._integer_loss is not None
    expected = LogisticRegression(C=0.1, tol=1e-8, max_iter=500).fit(features.astype(float), labels)
    probabilities = compute_softmax(weights @ append_bias_column(features).T)
    np.testing.assert_allclose(probabilities.T, expected.predict_proba(features), atol=0.01)


def test_approximate_fit_does_not_depend_on_earlier_fits():
    first, second = (LogisticTrainer(*draw_rows(3_000), CLASS_COUNT) for _ in range(2))
    first.approach_minimum(1, loss_tolerance=1e-2)

    fits = [trainer.approach_minimum(100, loss_tolerance=1e-2) for trainer in (first, second)]

    np.testing.assert_array_equal(*fits)


def test_signal_below_the_rounding_of_the_rows_is_fitted_in_float32():
    features, labels = draw_rows(3_000)
    features += 300 * np.random.default_rng(1).normal(size=(len(labels), 1)).astype(np.float32)
    features /= features.std(axis=0)

    weights = LogisticTrainer(features, labels, CLASS_COUNT).approach_minimum(
        1e-3, loss_tolerance=1e-2
    )

    assert np.mean((weights @ append_bias_column(features).T).argmax(axis=0) == labels) > 0.7
