"""A market with real quotes, whose deliveries a test delays, fails and inspects.

Each table has its own set of classes, so the sources of a delivered model identify their tables.
"""

import asyncio
import functools
import secrets
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import pytest

from lattice_exchange.audit.commitment import commit_table
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.settlement import delivery_queue, model_selection
from lattice_exchange.exchange.wiring import settlement as settlement_wiring
from lattice_exchange.ledger.types import build_buyer_account_id, derive_payment_id
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import AdmissionRequest, SchemaRequest, SettingsUpdate
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, TaskRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.signatures import decode_document
from tests.audit.harness import arrange_honestly, create_random_bytes
from tests.exchange.market import harness
from tests.exchange.market.harness import BUYER_ID, wait_until

WIDTH, CLASS_COUNT = 24, 12
SELLER_IDS = FIRST_ID, SECOND_ID, THIRD_ID = ("seller-0", "seller-1", "seller-2")
# The classes of each seller's first segment, and of its appended one.
SEGMENT_CLASSES = {
    FIRST_ID: (range(9), range(5, 11)),
    SECOND_ID: ([*range(3), *range(6, 12)], range(5)),
    THIRD_ID: (range(3, 12), range(1, 7)),
}
SEGMENT_ROW_COUNTS = (4_500, 5_600)


def generate_table(row_count, seed, classes=range(CLASS_COUNT)):
    means = 0.45 * np.random.default_rng(0).normal(size=(CLASS_COUNT, WIDTH))
    labels = np.resize(list(classes), row_count)
    return np.random.default_rng(seed).normal(means[labels]).astype(np.float32), labels


class IncludedEvidence(NamedTuple):
    segment_count: int
    has_pilots: bool = False


@pytest.fixture(autouse=True)
def configure_market(monkeypatch):
    """Give `run_with_market` a schema of `CLASS_COUNT` classes, and a `market.buyer`."""

    async def prepare_market(market):
        node, class_names = market.nodes[0], list(map(str, range(CLASS_COUNT)))
        request = SchemaRequest(encode_dataset(*generate_table(36, seed=1)), class_names)
        market.schema = await node.schemas.publish_schema(request)
        await node.directory.admit_party(AdmissionRequest(BUYER_ID, "buyer"))
        account_id = build_buyer_account_id(BUYER_ID)
        await node.ledger.record_deposit(account_id, 10**9, idempotency_key="initial")
        market.buyer = ScriptedBuyer(market, monkeypatch)

    monkeypatch.setattr(harness.TestMarket, "prepare_market", prepare_market)
    monkeypatch.setattr(delivery_queue, "_FAILURE_BACKOFF_SECONDS", 0.0)
    monkeypatch.setattr(settlement_wiring, "SWEEP_INTERVAL_SECONDS", 0.05)


async def add_sellers(market, seller_count):
    """List the first segment of `seller_count` sellers, which run no pilots."""
    sellers = [await market.add_seller() for _ in range(seller_count)]
    await asyncio.gather(*(append_segment(market, seller) for seller in sellers))
    return sellers


async def append_segment(market, seller, row_count=None):
    """List the next of the seller's `SEGMENT_CLASSES`.

    The sketch has no noise, because the exchange draws the noise's signs anew in each run.
    """
    index = len(seller.segments)
    seed = 10 + 2 * SELLER_IDS.index(seller.seller_id) + index
    classes = SEGMENT_CLASSES[seller.seller_id][index]
    features, labels = generate_table(row_count or SEGMENT_ROW_COUNTS[index], seed, classes)
    rows = quantize_rows(market.schema.transform.project_rows(features))
    seller._table = arrange_honestly(rows, labels, class_count=CLASS_COUNT)
    seller._manifest, seller._opening = await asyncio.to_thread(
        commit_table,
        seller._table,
        seller_id=seller.seller_id,
        sequence_number=index + 1,
        schema_hash=market.schema.hash,
        random_bytes=create_random_bytes(seed),
        sample_noise=lambda _variance, count: np.zeros(count, int),
    )
    segment = await seller.enroll_segment(seller._manifest.encoded)
    await publish_segments(market, seller, [*seller.segments, segment])


async def publish_segments(market, seller, segments):
    """Replace the listing, and wait until the seller's heartbeat reports it."""
    if await seller.publish_segments(segments):
        await set_policy(market, seller, seller.policy)


async def set_policy(market, seller, policy):
    seller.policy = policy
    is_approved = policy.approved_buyer_ids is None
    await market.wait_for_reason(seller, None if is_approved else "buyer_not_approved")


async def set_tariff(market, cents_per_point):
    await market.nodes[0].directory.update_settings(SettingsUpdate(cents_per_point=cents_per_point))


async def run_pilots(market, seller, approved_purposes=("pilot",)):
    """Approve pilots. The logistic one learns the class means of all classes."""
    features, labels = generate_table(6_000, seed=2)
    rows = market.schema.transform.project_rows(features)
    means = np.array([rows[labels == label].mean(axis=0) for label in range(CLASS_COUNT)])
    weights = np.vstack([means.T / np.linalg.norm(means), np.zeros(CLASS_COUNT)])
    seller.logistic_step, node = weights.ravel(), market.nodes[0]
    seller.policy = messages.Policy(approved_purposes=approved_purposes)
    await wait_until(lambda: len(node.evidence.get_solo_pilot_ids(seller.commitment_id)) == 2)
    await wait_until(lambda: not node.presence.sellers[seller.seller_id].has_pilots_due)


class ScriptedBuyer:
    """Quotes and pays at the first node. A delivery starts only in `deliver_payment`.

    Attributes:
        included_evidence: By payment ID and seller ID, what the payment's model was built from.
    """

    def __init__(self, market, monkeypatch):
        self._market, self._node = market, market.nodes[0]
        self._failing_ids, self._sources = set(), []
        self._build_events = defaultdict(asyncio.Event)
        self.included_evidence = {}
        builder, build_model = self._node.model_builder, model_selection.build_delivered_model
        builder.build_model = functools.partial(self._build_model, builder.build_model)
        self._node.deliveries._build_queue.slot_count = 64

        def record_sources(context, data, task_fusion, fusion, quoted_gain=None, **options):
            self._sources += fusion.sources
            return build_model(context, data, task_fusion, fusion, quoted_gain, **options)

        monkeypatch.setattr(model_selection, "build_delivered_model", record_sources)

    async def create_task(self, train_seed=3, validation_row_count=3_000, **options):
        train = encode_dataset(*generate_table(36, train_seed))
        validation = encode_dataset(*generate_table(validation_row_count, seed=1_000))
        request = TaskRequest(**{"train": train, "validation": validation} | options)
        return await self._node.tasks.create_task(BUYER_ID, request)

    async def request_quote(self, task, *seller_ids, **options):
        await self._node.market_caches.get_cache().refresh_snapshot()
        request = QuoteRequest(task.task_id, list(seller_ids), **options)
        signed = await self._node.quote_service.create_quote(BUYER_ID, request)
        return decode_document(signed, Quote)

    async def hold_payment(self, quote):
        request = PaymentRequest(self._node.signer.sign_document(quote), secrets.token_hex(8))
        return await self._node.payments.create_payment(BUYER_ID, request)

    async def settle_quote(self, quote):
        payment = await self._market.wait_for_payment(await self.hold_payment(quote))
        assert payment.status == "settled", payment.void_reason
        return payment

    async def deliver_payment(self, payment, *, is_failing=False):
        """Return the `Delivery` of `payment`, and the cents that each paid seller has kept."""
        if is_failing:
            self._failing_ids.add(payment.payment_id)
        self._build_events[payment.payment_id].set()

        async def get_released_payment():
            current = await self._market.ledger.get_payment(payment.payment_id)
            self._node.deliveries.start_delivery(current)
            return current.is_released and current

        payment = await wait_until(get_released_payment)
        credits = {
            line.seller_id: cents
            for line in payment.lines
            if (cents := line.amount_cents - payment.refunds.get(line.seller_id, 0))
        }
        return await self._node.delivery_reader.get_delivery(payment), credits

    async def purchase_quote(self, quote):
        return await self.deliver_payment(await self.settle_quote(quote))

    async def purchase_sellers(self, task, *seller_ids):
        return await self.purchase_quote(await self.request_quote(task, *seller_ids))

    async def _build_model(self, build_model, purchase):
        payment_id = derive_payment_id(purchase.decode_quote().quote_id)
        await self._build_events[payment_id].wait()
        if payment_id in self._failing_ids:
            raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "injected build failure")
        self._sources = []
        result = await build_model(purchase)
        self.included_evidence[payment_id] = dict(map(_identify_source, self._sources))
        return result


def _identify_source(source):
    classes = set(np.flatnonzero(source.class_counts))
    (match,) = [
        (seller_id, IncludedEvidence(count, len(source.models) > 1))
        for seller_id, segments in SEGMENT_CLASSES.items()
        for count in (1, 2)
        if classes == set().union(*segments[:count])
    ]
    return match
