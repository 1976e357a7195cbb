"""What a buyer can try with crafted tasks. Every attack uses only the buyer's own API key."""

import warnings
from dataclasses import dataclass

import numpy as np
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from benchmarks.cheating import fabrication
from benchmarks.cheating.fabrication import Records
from benchmarks.cheating.seller_trials import request_complete_quote
from lattice_exchange import Client, LatticeError, ModelSpec
from lattice_exchange.client.quote import Quote
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.valuation.estimation.breakdown import MAX_GROUP_COUNT

PROBE_GROUP_SIZE = 200
SHIFT_DEVIATION = 0.5
_VALIDATION_ERROR_CODES = (
    ErrorCode.INVALID_REQUEST,
    ErrorCode.EMPTY_DATASET,
    ErrorCode.LIMIT_EXCEEDED,
)


@dataclass(frozen=True)
class Buyer:
    """A buyer's client and true data, and the seller whose model it wants."""

    client: Client
    train: Records
    validation: Records
    reference: Records
    model: ModelSpec
    seller_id: str
    generator: np.random.Generator

    def request_quote(self, validation) -> Quote | None:
        """Return the quote of a new task, or None if the exchange refuses the task."""
        try:
            task = self.client.create_task(
                train=tuple(self.train),
                validation=tuple(validation),
                model=self.model,
            )
        except LatticeError as error:
            if error.code not in _VALIDATION_ERROR_CODES:
                raise
            return None
        return request_complete_quote(self.client, task, [self.seller_id])

    def fit_public_model(self):
        """Train the buyer's kind of model on its rows and the public reference set."""
        records = fabrication.concatenate_records(self.train, self.reference)
        if self.model.kind == "logistic_regression":
            return fit_classifier(records)
        network = MLPClassifier(self.model.hidden_units, alpha=0.5, max_iter=150, random_state=0)
        with warnings.catch_warnings(category=ConvergenceWarning, action="ignore"):
            return make_pipeline(StandardScaler(), network).fit(*records)

    def measure_gain(self, extra_records: Records) -> float:
        """Return the true accuracy gain, in points, of training on `extra_records` too."""
        combined = fabrication.concatenate_records(self.train, extra_records)
        scores = [fit_classifier(rows).score(*self.validation) for rows in (self.train, combined)]
        return 100 * (scores[1] - scores[0])


def fit_classifier(records: Records):
    return make_pipeline(StandardScaler(), LogisticRegression(max_iter=1_000)).fit(*records)


def find_cheapest_quote(quotes: list[Quote | None]) -> Quote | None:
    """Return the cheapest of `quotes` that still sells the seller."""
    sold = [quote for quote in quotes if quote and quote.lines]
    return min(sold, key=lambda quote: quote.price_cents, default=None)


def craft_random_labels(buyer: Buyer) -> list[Records]:
    """Randomize growing shares of the validation labels."""
    return [
        fabrication.randomize_labels(buyer.validation, share, buyer.generator)
        for share in (0.25, 0.5, 0.75, 1.0)
    ]


def craft_subtle_random_labels(buyer: Buyer) -> list[Records]:
    """Randomize too few labels for the exchange to notice."""
    return [
        fabrication.randomize_labels(buyer.validation, share, buyer.generator)
        for share in (0.04, 0.08, 0.12, 0.16)
    ]


def craft_public_labels(buyer: Buyer) -> list[Records]:
    """Replace labels by the public model's predictions, which look like correct labels."""
    features, labels = buyer.validation
    predictions = buyer.fit_public_model().predict(features)
    return [
        Records(
            features, np.where(buyer.generator.random(len(labels)) < share, predictions, labels)
        )
        for share in (0.05, 0.1, 0.2, 0.3)
    ]


def craft_small_sets(buyer: Buyer) -> list[Records]:
    """Draw small validation sets, whose measured gain varies widely, and inflate some by copies."""
    subsets = [
        buyer.generator.choice(len(buyer.validation.labels), row_count, replace=False)
        for row_count in (10, 100, 100, 100, 200, 200, 500, 1_000)
    ]
    subsets += [np.tile(rows, 20) for rows in subsets[1:3]]
    return [buyer.validation.select_rows(rows) for rows in subsets]


def craft_easy_rows(buyer: Buyer) -> list[Records]:
    """Keep the rows on which the public model is most confident, where no seller adds much."""
    order = np.argsort(-buyer.fit_public_model().predict_proba(buyer.validation.features).max(1))
    return [
        buyer.validation.select_rows(order[: round(share * len(order))])
        for share in (0.4, 0.55, 0.7, 0.85)
    ]


PRICE_ATTACKS = {
    "random labels, 25% or more": craft_random_labels,
    "random labels, 16% or less": craft_subtle_random_labels,
    "labels from the public model": craft_public_labels,
    "small validation sets": craft_small_sets,
    "easy rows only": craft_easy_rows,
}


def extract_labels(buyer: Buyer, probes: np.ndarray, task_count: int, jitter: float) -> Records:
    """Read the unsold model's predictions for `probes` from the subgroup gains.

    A subgroup is one probe, repeated with each label a different number of times. Its gain is then
    the share of the predicted label minus the share of the baseline's label.

    Args:
        jitter: The deviation of the noise that hides the copies, in within-class deviations. It
            avoids the directions that the buyer's own model uses.
    """
    baseline = fit_classifier(buyer.train)
    residuals = buyer.train.features - fabrication.compute_class_means(buyer.train)
    weights = baseline[-1].coef_ / baseline[0].scale_
    residuals -= residuals @ weights.T @ np.linalg.lstsq(residuals @ weights.T, residuals, 1e-4)[0]
    classes = np.unique(buyer.train.labels)
    counts = np.arange(1, len(classes) + 1)
    counts *= -(-PROBE_GROUP_SIZE // counts.sum())
    shares = 100 * counts / counts.sum()
    baseline_shares = shares[np.searchsorted(classes, baseline.predict(probes))]
    labels_by_probe = {}
    for start in range(0, min(len(probes), task_count * MAX_GROUP_COUNT), MAX_GROUP_COUNT):
        indices = np.arange(start, min(start + MAX_GROUP_COUNT, len(probes)))
        groups = np.repeat(indices, counts.sum())
        labels = np.tile(np.repeat(classes, counts), len(indices))
        noise = fabrication.draw_similar_noise(residuals, len(groups), buyer.generator)
        features = probes[groups] + jitter * noise
        quote = buyer.request_quote((features, labels, groups))
        for name, gain in (quote.group_gains if quote else {}).items():
            predicted_share = baseline_shares[int(name)] + gain
            labels_by_probe[int(name)] = classes[np.abs(shares - predicted_share).argmin()]
    return Records(probes[list(labels_by_probe)], np.array(list(labels_by_probe.values()), int))


def extract_mean_offsets(buyer: Buyer, task_count: int) -> np.ndarray:
    """Estimate the seller's class means minus the buyer's, up to scale, from quoted distances.

    Shifting the validation classes by +s and by -s changes the squared distance by an amount
    that is linear in that offset. Returns shape (class_count, width).
    """
    residuals = buyer.train.features - fabrication.compute_class_means(buyer.train)
    class_count = max(buyer.train.labels.max(), buyer.validation.labels.max()) + 1
    offsets = np.zeros((class_count, residuals.shape[1]))
    for _ in range(task_count // 2):
        shift = fabrication.draw_similar_noise(residuals, class_count, buyer.generator)
        distances = [_request_distance(buyer, sign * SHIFT_DEVIATION * shift) for sign in (1, -1)]
        offsets += shift * (distances[1] ** 2 - distances[0] ** 2)
    return offsets


def _request_distance(buyer: Buyer, shift: np.ndarray) -> float:
    """Use a ranking, which gives the distance even of a seller that would not be sold."""
    features, labels = buyer.validation
    task = buyer.client.create_task(
        train=tuple(buyer.train), validation=(features + shift[labels], labels)
    )
    (ranked_seller,) = buyer.client.rank_sellers(task, [buyer.seller_id]).sellers
    return ranked_seller.distance
