"""A task's rows in the form that all of its fits read, so that parallel jobs share one copy."""

from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.class_groups import get_class_groups
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.task_limits import validate_task
from lattice_exchange.valuation.types import TaskData


@dataclass(frozen=True)
class StandardizedTask:
    """A valid task, whose validation rows are sorted by label.

    Attributes:
        data: Its `train_features` have no rows.
        train_inputs: The buyer's rows as model inputs.
        features: The standard scores of the buyer's rows, and then of the reference set.
        labels: The task's class for each of those.
    """

    data: TaskData
    train_inputs: FloatArray
    validation_inputs: FloatArray
    class_groups: IntArray
    scaler: Scaler
    features: FloatArray
    labels: IntArray
    validation_features: FloatArray
    scorer: Scorer


def standardize_task(context: MarketContext, task: TaskData) -> StandardizedTask:
    """Validate, project and standardize `task`.

    Raises:
        LatticeError: See `validate_task` and `Scaler.standardize_features`.
    """
    task, train_inputs, validation_inputs = validate_task(context, task)
    scaler = Scaler.from_features(task.train_features)
    class_groups = get_class_groups(context, task)
    return StandardizedTask(
        data=replace(task, train_features=task.train_features[:0].copy()),
        train_inputs=train_inputs,
        validation_inputs=validation_inputs,
        class_groups=class_groups,
        scaler=scaler,
        validation_features=scaler.standardize_features(task.validation_features),
        features=scaler.standardize_features(task.train_features, context.reference_features),
        labels=np.concatenate([task.train_labels, class_groups[context.reference_labels]]),
        scorer=Scorer.from_sorted_labels(task.validation_labels, task.metric, task.operating_point),
    )
