"""What a buyer can try with crafted tasks. Every attack uses only the buyer's own API key."""

from dataclasses import dataclass

import numpy as np

from benchmarks.cheating.price_attacks import BuyerData, fit_classifier
from lattice_exchange import Client, LatticeError
from lattice_exchange.client.quote import Quote
from lattice_exchange.protocol.api_quotes import MAX_REPORTED_GROUP_COUNT
from lattice_exchange.protocol.errors import ErrorCode
from testing.cheating import fabrication
from testing.cheating.fabrication import Records
from testing.cheating.seller_trials import request_complete_quote

PROBE_GROUP_SIZE = 200
SHIFT_DEVIATION = 0.5
_VALIDATION_ERROR_CODES = (
    ErrorCode.INVALID_REQUEST,
    ErrorCode.EMPTY_DATASET,
    ErrorCode.LIMIT_EXCEEDED,
)


@dataclass(frozen=True)
class Buyer(BuyerData):
    """A buyer's client and true data, and the seller whose model it wants."""

    client: Client
    seller_id: str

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

    def measure_gain(self, extra_records: Records) -> float:
        """Return the true accuracy gain, in points, of training on `extra_records` too."""
        combined = fabrication.concatenate_records(self.train, extra_records)
        scores = [fit_classifier(rows).score(*self.validation) for rows in (self.train, combined)]
        return 100 * (scores[1] - scores[0])


def find_cheapest_quote(quotes: list[Quote | None]) -> Quote | None:
    """Return the cheapest of `quotes` that still sells the seller."""
    sold = [quote for quote in quotes if quote and quote.lines]
    return min(sold, key=lambda quote: quote.price_cents, default=None)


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
    for start in range(
        0, min(len(probes), task_count * MAX_REPORTED_GROUP_COUNT), MAX_REPORTED_GROUP_COUNT
    ):
        indices = np.arange(start, min(start + MAX_REPORTED_GROUP_COUNT, len(probes)))
        groups = np.repeat(indices, counts.sum())
        labels = np.tile(np.repeat(classes, counts), len(indices))
        noise = fabrication.draw_similar_noise(residuals, len(groups), buyer.generator)
        features = probes[groups] + jitter * noise
        quote = buyer.request_quote((features, labels, groups))
        for name, pooled_gain in (quote.group_gains if quote else {}).items():
            gain = quote.delivered_group_gains[name].gain if quote.lines else pooled_gain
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
