"""A market of given tables, with seeded privacy noise and no processes."""

import numpy as np

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.cheating.fabrication import Records


class GaussianClasses:
    """Unit Gaussians whose means have the deviation `separation`."""

    def __init__(self, class_count=12, width=32, separation=0.35):
        self.means = separation * np.random.default_rng(0).normal(size=(class_count, width))

    def draw_records(self, row_count, seed, classes=None):
        """Return `row_count` rows that cycle through `classes`, by default all, in random order."""
        rng = np.random.default_rng(seed)
        labels = rng.permutation(np.resize(classes or range(len(self.means)), row_count))
        return Records(rng.normal(self.means[labels]).astype(np.float32), labels)


class BimodalClasses:
    """Each class has two modes, so an MLP gains more than a linear model."""

    def __init__(self, class_count=12, width=32, seed=0):
        shape = 2, class_count, width
        self.means, self.modes = 0.3 * np.random.default_rng(seed).normal(size=shape)

    def draw_records(self, row_count, seed, classes=None):
        """See `GaussianClasses.draw_records`."""
        rng = np.random.default_rng(seed)
        labels = rng.permutation(np.resize(classes or range(len(self.means)), row_count))
        offsets = 1.3 * self.modes[labels] * rng.choice([-1, 1], size=(row_count, 1))
        return Records(rng.normal(self.means[labels] + offsets).astype(np.float32), labels)


class InProcessMarket:
    """Sellers are listed in the order of `evidence`."""

    def __init__(self, reference, seed=0):
        class_count = int(reference[1].max()) + 1
        self.context = build_context(fit_transform(*reference), *reference, class_count)
        self.rng, self.evidence, self.snapshot = np.random.default_rng(seed), {}, None

    def simulate_evidence(self, seller_id, records):
        table = build_table(self.context.transform, *records)
        return simulate_evidence(self.context, seller_id, table, self.rng)

    def add_evidence(self, **evidence):
        self.evidence |= evidence
        self.snapshot = build_simulated_market(self.context, self.evidence)
        return self

    def add_sellers(self, **records):
        return self.add_evidence(**{x: self.simulate_evidence(x, records[x]) for x in records})

    def create_valuator(self, task):
        return Valuator(prepare_task(self.context, task))

    def request_quote(self, valuator, seller_ids=None, **limits):
        """Value `seller_ids`, by default all sellers. Either of `limits` makes it a search."""
        request = ValuationRequest(tuple(seller_ids or self.evidence), **limits)
        return valuator.value_request(self.snapshot, request, Tariff())

    def quote_task(self, task, seller_ids=None, **limits):
        return self.request_quote(self.create_valuator(task), seller_ids, **limits)


def measure_task_gain(task, sellers):
    """Return what the records of `sellers` gain on `task` in scikit-learn."""
    train = task.train_features, task.train_labels
    validation = task.validation_features, task.validation_labels
    baseline, pooled = (
        measure_scores(train, validation, x, task.model, operating_point=task.operating_point)
        for x in ((), sellers)
    )
    return pooled.get_score(task.metric) - baseline.get_score(task.metric)


def measure_interval_miss(interval, true_gain):
    """Return the distance of `true_gain` from `interval`, in half-widths. It is 0 inside."""
    lower, upper = interval
    return max(lower - true_gain, true_gain - upper, 0) / max((upper - lower) / 2, 0.05)
