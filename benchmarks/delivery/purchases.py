"""One purchase through the SDK, with the downloaded model scored independently."""

import time
from dataclasses import dataclass

import numpy as np

from lattice_exchange.client import Client
from lattice_exchange.simulation.cluster import LocalCluster

POLL_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class PurchaseRecord:
    """Gains are percentage points. The fields after `void_reason` describe a delivery."""

    model_kind: str
    seller_count: int
    price_cents: int
    predicted_gain: float
    deliverable_gain: float
    priced_gain: float
    free_gain: float
    void_reason: str | None
    realized_gain: float = 0.0
    measured_gain: float = 0.0
    refunded_cents: int = 0
    has_job: bool = False
    is_from_job: bool = False
    has_lost_seller: bool = False
    delivery_seconds: float = 0.0


def make_purchase(
    cluster: LocalCluster, client: Client, task, quote, *, lose_seller: bool
) -> PurchaseRecord:
    """Pay for `quote` and wait for its model. With `lose_seller`, kill a seller during its job."""
    payment = client.settle_quote(quote)
    settled_at = time.monotonic()
    quoted = (
        *(task.model.kind, len(quote.lines), quote.price_cents),
        *(quote.predicted_gain, quote.deliverable_gain, quote.priced_gain, quote.free_gain),
    )
    if payment.status != "settled":
        return PurchaseRecord(*quoted, payment.void_reason)
    has_lost_seller = lose_seller and wait_for_training(client, payment)
    if has_lost_seller:
        cluster.kill_process(max(quote.lines, key=lambda line: line.weight).seller_id)
    delivery = client.wait_for_delivery(payment)
    delivery_seconds = time.monotonic() - settled_at
    if has_lost_seller:
        cluster.start()
    with np.load(cluster.market.get_buyer_path(task.buyer_id, "validation")) as validation:
        predictions = client.fetch_estimator(payment).predict(validation["features"].astype(float))
        accuracy = np.mean(predictions.astype(str) == validation["labels"].astype(str))
    return PurchaseRecord(
        *quoted,
        void_reason=None,
        realized_gain=delivery.realized_gain,
        measured_gain=100 * float(accuracy) - quote.baseline_score,
        refunded_cents=delivery.refunded_cents,
        has_job=delivery.round_count > 0,
        is_from_job=delivery.model_source == "training_job",
        has_lost_seller=has_lost_seller,
        delivery_seconds=delivery_seconds,
    )


def wait_for_training(client: Client, payment) -> bool:
    """Return True once the payment's job is under way, or False if it has none or has ended."""
    while (delivery := client.get_delivery(payment)).status == "training":
        if delivery.completed_round_count > 0:
            return delivery.completed_round_count < delivery.round_count
        time.sleep(POLL_INTERVAL_SECONDS)
    return False
