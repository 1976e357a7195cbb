"""The statistical test of an outcome audit."""

from functools import partial
from statistics import NormalDist

import numpy as np
import pytest

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import Architecture, InputRows
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.valuation.pilots.coordinator import Checkpoint, PilotResult, encode_parameters
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    plan_outcome_pilot,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.shortfall import has_shortfall, is_informative
from lattice_exchange.valuation.tasks.class_groups import merge_classes


def build_threshold_pilot(threshold, effective_size):
    """Return a pilot that chooses class 1 if the only input exceeds `threshold`."""
    checkpoint = Checkpoint(effective_size, encode_parameters(np.array([0, 1, 0, -threshold])))
    return PilotResult("pilot", Architecture(1, 0, 2), ("s",), ("c",), (1.0,), (), (checkpoint,))


def build_solo_result(hidden_units):
    return PilotResult("solo", Architecture(64, hidden_units, 8), ("s",), ("c",), (1.0,), (), ())


@pytest.mark.parametrize(
    ("lost_points", "size_ratio", "row_count", "expected"),
    [
        (5, 2, 4000, True),
        (5, 8, 4000, False),
        (8, 8, 4000, True),
        (8, 8, 200, False),
        (6, 8, 100_000, False),
        (20, 32, 4000, False),
    ],
)
def test_the_allowed_loss_grows_with_a_smaller_pilot_and_fewer_rows(
    lost_points, size_ratio, row_count, expected
):
    inputs = np.linspace(-50, 50, row_count, dtype=np.float32)[:, None]
    scorer = Scorer.from_sorted_labels((inputs[:, 0] > 0).astype(int), "accuracy")
    audit, solo = (
        build_threshold_pilot(lost_points, 2e5 / size_ratio),
        build_threshold_pilot(0, 2e5),
    )

    assert has_shortfall(scorer, InputRows(inputs, inputs[:, :0]), audit, solo) == expected


@pytest.mark.parametrize(
    ("lost_points", "solo_size", "expected"), [(8, 4e5, True), (8, 5e5, False), (11, 5e5, True)]
)
def test_only_a_large_mlp_has_the_wider_allowance(lost_points, solo_size, expected):
    def build_mlp_pilot(threshold, effective_size):
        parameters = encode_parameters(np.array([1, 50, 0, 1, 0, -50 - threshold]))
        checkpoints = (Checkpoint(effective_size, parameters),)
        return PilotResult("pilot", Architecture(1, 1, 2), ("s",), ("c",), (1.0,), (), checkpoints)

    inputs = np.linspace(-50, 50, 4_000, dtype=np.float32)[:, None]
    scorer = Scorer.from_sorted_labels((inputs[:, 0] > 0).astype(int), "accuracy")
    audit, solo = build_mlp_pilot(lost_points, solo_size / 8), build_mlp_pilot(0, solo_size)

    assert has_shortfall(scorer, InputRows(inputs, inputs[:, :0]), audit, solo) == expected


@pytest.mark.parametrize(
    ("row_count", "hidden_units", "expected"),
    [(10_000, 128, False), (200_000, 128, True), (5_000, 0, False), (50_000, 0, True)],
)
def test_a_pilot_that_is_mostly_privacy_noise_is_not_informative(row_count, hidden_units, expected):
    candidate = PilotCandidate("s", "c", row_count, remaining_rho=0.37)

    plan = plan_outcome_pilot(candidate, build_solo_result(hidden_units))

    assert is_informative(plan) == expected


def test_outcome_pilot_of_a_large_seller_has_under_a_quarter_of_the_work_of_its_solo_pilot():
    candidate = PilotCandidate("s", "c", 2_000_000, remaining_rho=0.37)

    _, solo = plan_solo_pilots(candidate, Architecture(64, 0, 8))
    audit = plan_outcome_pilot(candidate, build_solo_result(128))

    audit_epoch_count, solo_epoch_count = (
        plan.round_count * plan.steps_per_round * plan.participants[0].sampling_rate
        for plan in (audit, solo)
    )
    assert audit_epoch_count < solo_epoch_count / 4
    assert is_informative(audit)


@pytest.mark.parametrize("metric", ["accuracy", "auroc"])
@pytest.mark.parametrize("class_groups", [[0, 1, 2], [0, 0, 1]])
def test_pilot_need_not_predict_a_depleted_class(metric, class_groups):
    def build_pilot(last_slope):
        parameters = encode_parameters(np.array([-1, 0, last_slope, -10, 0, -10]))
        checkpoints = (Checkpoint(2e5, parameters),)
        return PilotResult("pilot", Architecture(1, 0, 3), ("s",), ("c",), (1.0,), (), checkpoints)

    features = np.linspace(-30, 30, 3_000, dtype=np.float32)[:, None]
    labels = np.take(class_groups, np.digitize(features[:, 0], [-10, 10]))
    arguments = (
        Scorer.from_sorted_labels(labels, metric),
        InputRows(features, features[:, :0]),
        build_pilot(-0.5),
        build_pilot(1),
        partial(merge_classes, np.array(class_groups)),
    )

    assert has_shortfall(*arguments)
    assert not has_shortfall(*arguments, depleted_class_ids=[2])


@pytest.mark.parametrize(
    ("specificity", "lost_points", "expected"),
    [(0.9, 10, True), (0.995, 10, False), (0.995, 45, True)],
)
def test_mlp_sensitivity_allows_for_the_error_of_its_threshold(specificity, lost_points, expected):
    def build_mlp_pilot(input_weights):
        parameters = encode_parameters(np.array([*input_weights, 20, 0, 1, 0, -20]))
        checkpoints = (Checkpoint(2e5, parameters),)
        return PilotResult("pilot", Architecture(2, 1, 2), ("s",), ("c",), (1.0,), (), checkpoints)

    # Each pilot reads one input. The solo pilot detects half of the positive rows.
    quantile, class_row_count = NormalDist().inv_cdf, 1_500
    negatives = np.array([quantile((x + 0.5) / class_row_count) for x in range(class_row_count)])
    inputs = np.r_[
        np.c_[negatives, np.random.default_rng(0).permutation(negatives)],
        np.c_[negatives, negatives + quantile(0.5 - lost_points / 100)] + quantile(specificity),
    ].astype(np.float32)
    labels = np.arange(2).repeat(class_row_count)
    scorer = Scorer.from_sorted_labels(labels, "sensitivity", OperatingPoint(1, specificity))
    audit, solo = build_mlp_pilot([0, 1]), build_mlp_pilot([1, 0])

    assert has_shortfall(scorer, InputRows(inputs, inputs[:, :0]), audit, solo) == expected


@pytest.mark.parametrize(("is_mlp", "expected"), [(False, True), (True, False)])
def test_only_an_mlp_has_the_wider_allowance_for_partial_auroc(is_mlp, expected):
    def build_pilot(input_index, effective_size):
        weights = np.eye(2)[input_index]
        parameters = (
            [*weights, 20, 0, 1, 0, -20] if is_mlp else [0, weights[0], 0, weights[1], 0, 0]
        )
        checkpoints = (Checkpoint(effective_size, encode_parameters(np.array(parameters))),)
        architecture = Architecture(2, int(is_mlp), 2)
        return PilotResult("pilot", architecture, ("s",), ("c",), (1.0,), (), checkpoints)

    # Each pilot reads one input, on which its positive rows outrank a fixed share of negative rows.
    negatives, labels = np.linspace(0, 1, 1_500)[:, None].repeat(2, 1), np.arange(2).repeat(1_500)
    scorer = Scorer.from_sorted_labels(labels, "partial_auroc", OperatingPoint(1, 0.9))
    audit, solo = build_pilot(1, 2e5 / 8), build_pilot(0, 2e5)

    def compare_pilots(lost_points):
        positives = np.tile([0.9, 0.9 - lost_points / 100], (1_500, 1))
        inputs = np.r_[negatives, positives].astype(np.float32)
        return has_shortfall(scorer, InputRows(inputs, inputs[:, :0]), audit, solo)

    assert (compare_pilots(7), compare_pilots(11)) == (expected, True)
