"""The trainers of deeper MLPs and boosted trees."""

import numpy as np
import pytest

from lattice_exchange import BoostingSpec, LatticeError, ModelSpec
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.exchange.tasks.task_validation import validate_new_task
from lattice_exchange.models.scikit_learn_training import fit_estimator
from lattice_exchange.simulation.ground_truth import fit_models
from lattice_exchange.valuation.simulated_valuation import train_baseline
from lattice_exchange.valuation.simulation.runs import TaskRows
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.types import TaskData


def draw_rows(row_count, seed, width=4):
    features = np.random.default_rng(seed).normal(size=(row_count, width)).astype(np.float32)
    return features, 2 * (features[:, 0] * features[:, 1] > 0.3)


def build_trees(**parameters):
    return ModelSpec("gradient_boosting", boosting=BoostingSpec(**parameters))


@pytest.mark.parametrize(
    ("model", "max_difference"),
    [
        (ModelSpec("gradient_boosting", l2_penalty=3, class_weight="balanced"), 1e-3),
        (
            ModelSpec("mlp", l2_penalty=3, class_weight="balanced", hidden_layer_sizes=(16, 16)),
            0.02,
        ),
    ],
)
def test_baseline_matches_the_ground_truth(model, max_difference):
    train, validation = draw_rows(256, seed=0), draw_rows(200, seed=1)
    sorted_features = validation[0][np.argsort(validation[1], kind="stable")]
    expected = fit_models(train, [], model, seeds=(0,)).predict_probabilities(sorted_features)[0]
    reference = train[0], np.arange(256) % 3
    context = build_context(fit_transform(*reference), *reference, 3)
    task_rows = TaskRows.from_task(context, TaskData(*train, *validation, model))

    probabilities = train_baseline(task_rows.buyer, model).mean(axis=0)

    assert not probabilities[1].any()
    assert np.abs(probabilities[[0, 2]] - expected.T).mean() < max_difference


def test_trees_on_a_sample_are_regularized_as_on_the_full_table():
    features, labels = draw_rows(1_100, seed=0)
    labels[0] = 1

    trees = fit_estimator(
        build_trees(max_iter=2), features, labels, None, np.random.default_rng(0), 0.1
    )

    assert (trees.early_stopping, trees.min_samples_leaf, trees.l2_regularization) == (True, 2, 0.1)
    assert trees.classes_.tolist() == [0, 1, 2]


def test_boosting_beyond_the_work_limit_is_refused():
    data = TaskData(*draw_rows(50, 0, width=512), *draw_rows(50, 1, width=512), ModelSpec("mlp"))
    validate_new_task(data, build_trees(max_iter=1_000), schema_class_count=2)

    with pytest.raises(LatticeError, match="limit_exceeded: max_iter=1000 gives 1000 trees"):
        validate_new_task(
            data, build_trees(max_iter=1_000, max_leaf_nodes=63), schema_class_count=2
        )
