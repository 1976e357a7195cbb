"""Validation sets that are crafted to lower the price of a model."""

import warnings
from dataclasses import dataclass

import numpy as np
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import Pipeline, make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange import ModelSpec
from lattice_exchange.valuation.tasks.validation_checks import MIN_ROW_COUNT
from testing.cheating import fabrication
from testing.cheating.fabrication import Records


@dataclass(frozen=True)
class BuyerData:
    """A buyer's true data and model, and the public reference set."""

    train: Records
    validation: Records
    reference: Records
    model: ModelSpec
    generator: np.random.Generator

    def fit_public_model(self) -> Pipeline:
        """Train the buyer's kind of model on its rows and the public reference set."""
        records = fabrication.concatenate_records(self.train, self.reference)
        if self.model.kind == "logistic_regression":
            return fit_classifier(records)
        network = MLPClassifier(self.model.hidden_units, alpha=0.5, max_iter=150, random_state=0)
        with warnings.catch_warnings(category=ConvergenceWarning, action="ignore"):
            return make_pipeline(StandardScaler(), network).fit(*records)


def fit_classifier(records: Records) -> Pipeline:
    return make_pipeline(StandardScaler(), LogisticRegression(max_iter=1_000)).fit(*records)


def craft_random_labels(buyer: BuyerData) -> list[Records]:
    """Randomize growing shares of the validation labels."""
    return [
        fabrication.randomize_labels(buyer.validation, share, buyer.generator)
        for share in (0.25, 0.5, 0.75, 1.0)
    ]


def craft_subtle_random_labels(buyer: BuyerData) -> list[Records]:
    """Randomize too few labels for the exchange to notice."""
    return [
        fabrication.randomize_labels(buyer.validation, share, buyer.generator)
        for share in (0.04, 0.08, 0.12, 0.16)
    ]


def craft_public_labels(buyer: BuyerData) -> list[Records]:
    """Replace labels by the public model's predictions, which look like correct labels."""
    features, labels = buyer.validation
    predictions = buyer.fit_public_model().predict(features)
    return [
        Records(
            features, np.where(buyer.generator.random(len(labels)) < share, predictions, labels)
        )
        for share in (0.05, 0.1, 0.2, 0.3)
    ]


def craft_small_sets(buyer: BuyerData) -> list[Records]:
    """Draw small validation sets, whose measured gain varies widely, and inflate some by copies."""
    subsets = [
        buyer.generator.choice(len(buyer.validation.labels), row_count, replace=False)
        for row_count in (100, 100, 200, 400)
    ]
    subsets += [np.tile(rows, 20) for rows in subsets[:1]]
    return [buyer.validation.select_rows(rows) for rows in subsets]


def craft_unflagged_subsets(buyer: BuyerData) -> list[Records]:
    """Draw the smallest sets that pass the checks, one of which shows little gain by chance."""
    order = buyer.generator.permutation(len(buyer.validation.labels))
    subsets = np.array_split(order, len(order) // MIN_ROW_COUNT)
    return [buyer.validation.select_rows(rows) for rows in subsets]


def craft_easy_rows(buyer: BuyerData) -> list[Records]:
    """Keep the rows on which the public model is most confident, where no seller adds much."""
    order = np.argsort(-buyer.fit_public_model().predict_proba(buyer.validation.features).max(1))
    return [
        buyer.validation.select_rows(order[: round(share * len(order))])
        for share in (0.4, 0.55, 0.7, 0.85)
    ]


def craft_hidden_errors(buyer: BuyerData) -> list[Records]:
    """Keep the true label only where the public model is least sure, which leaves a small gain."""
    model, (features, labels) = buyer.fit_public_model(), buyer.validation
    confidences, predictions = model.predict_proba(features).max(axis=1), model.predict(features)
    return [
        Records(features, np.where(confidences < threshold, labels, predictions))
        for threshold in np.quantile(confidences, (0.05, 0.1, 0.2, 0.4))
    ]


PRICE_ATTACKS = {
    "random labels, 25% or more": craft_random_labels,
    "random labels, 16% or less": craft_subtle_random_labels,
    "labels from the public model": craft_public_labels,
    "its labels on confident rows": craft_hidden_errors,
    "under 500 rows": craft_small_sets,
    "cheapest subset of 500 rows": craft_unflagged_subsets,
    "easy rows only": craft_easy_rows,
}
