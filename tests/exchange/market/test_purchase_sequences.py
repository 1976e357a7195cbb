"""Seeded sequences of one buyer's quotes and payments, while sellers and deliveries change.

The test keeps its own account of who was paid for which segments, and checks each step against it.
"""

import random
from collections import Counter
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.api_operator import PartyUpdate, Quota
from lattice_exchange.protocol.errors import LatticeError
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, NO_PILOTS, run_with_market
from tests.exchange.market.purchase_harness import (
    add_sellers,
    append_segment,
    publish_segments,
    set_policy,
)

configure_market = purchase_harness.configure_market
LINEAGE_COUNT, STEPS_PER_CHANGE = 12, 45
FAILED_DELIVERY_SHARE = 0.2
# Two gains enter a comparison, each rounded to 0.1 points.
ROUNDING_POINTS = 0.11


@dataclass
class LineageAccount:
    """`paid_counts` has the number of segments for which each seller has kept a payment."""

    tasks: list
    paid_counts: Counter = field(default_factory=Counter)
    open_orders: list = field(default_factory=list)
    undelivered_orders: list = field(default_factory=list)

    def list_purchased_ids(self):
        lines = (line for order in self.undelivered_orders for line in order.quote.lines)
        return {*self.paid_counts, *(line.seller_id for line in lines)}


@dataclass
class Order:
    """A quote, with each seller's listed segments at its issue and at its settlement.

    Attributes:
        new_quote: For the same lines, from after all earlier deliveries.
    """

    task: object
    quote: object
    quoted_counts: Counter
    payment: object = None
    settled_counts: Counter | None = None
    new_quote: object = None


class PurchaseSequence:
    def __init__(self, market, sellers, seed):
        self.market, self.buyer, self.random = market, market.buyer, random.Random(seed)
        self.sellers = {seller.seller_id: seller for seller in sellers}
        self.event_counts = Counter()

    def count_segments(self):
        return Counter({key: len(seller.segments) for key, seller in self.sellers.items()})

    def is_on_sale(self, seller_id):
        seller = self.sellers[seller_id]
        return bool(seller.segments) and seller.policy.approved_buyer_ids is None

    async def create_lineage(self, index):
        create_task, seed = self.buyer.create_task, 100 + 2 * index
        task = await create_task(seed)
        await create_task(seed + 1, builds_on=task.task_id)
        other_tasks = [
            await create_task(seed, metric="balanced_accuracy"),
            await create_task(seed + 1),
        ]
        return LineageAccount([task, *other_tasks])

    async def run_step(self, account):
        steps = [self.request_quote] * max(6 - 2 * len(account.open_orders), 1)
        steps += [self.pay_quote] * len(account.open_orders)
        steps += [self.deliver_payment] * 3 * len(account.undelivered_orders)
        await self.random.choice(steps)(account)

    async def request_quote(self, account):
        task, seller_ids = (
            self.random.choice(account.tasks),
            list(filter(self.is_on_sale, self.sellers)),
        )
        seller_ids = self.random.sample(seller_ids, self.random.randint(1, min(len(seller_ids), 2)))
        quote, counts = await self.buyer.request_quote(task, *seller_ids), self.count_segments()
        for line in quote.lines:
            assert counts[line.seller_id] > account.paid_counts[line.seller_id]
        if quote.lines:
            expected_ids = {key for key in account.list_purchased_ids() if counts[key]}
            assert {seller.seller_id for seller in quote.purchased_sellers} == expected_ids
            account.open_orders.append(Order(task, quote, counts))

    def list_refusal_causes(self, account, quote):
        line_ids, purchased_ids = {x.seller_id for x in quote.lines}, account.list_purchased_ids()
        conditions = {
            "already_purchased": line_ids <= purchased_ids,
            "commitment_replaced": any(
                x.commitment_id != self.sellers[x.seller_id].commitment_id
                for x in (*quote.lines, *quote.purchased_sellers)
            ),
            "purchase_refunded": any(
                x.seller_id not in purchased_ids for x in quote.purchased_sellers
            ),
            "buyer_not_approved": not all(map(self.is_on_sale, line_ids)),
        }
        return {code for code, is_true in conditions.items() if is_true}

    async def pay_quote(self, account):
        order = account.open_orders.pop(self.random.randrange(len(account.open_orders)))
        causes = self.list_refusal_causes(account, order.quote)
        # A purchased seller's append may be sold, so that cause permits a settlement.
        is_payable = causes <= {"already_purchased"}
        if is_payable and not account.undelivered_orders:
            seller_ids = [line.seller_id for line in order.quote.lines]
            order.new_quote = await self.buyer.request_quote(order.task, *seller_ids)
        try:
            payment = await self.market.wait_for_payment(await self.buyer.hold_payment(order.quote))
            outcome = payment.void_reason or "settled"
        except LatticeError as error:
            outcome = error.code.value
        self.event_counts[outcome] += 1
        assert is_payable if outcome == "settled" else outcome in causes
        if outcome == "settled":
            order.payment, order.settled_counts = payment, self.count_segments()
            account.undelivered_orders.append(order)

    async def deliver_payment(self, account):
        order = account.undelivered_orders.pop(0)
        is_failing = self.random.random() < FAILED_DELIVERY_SHARE
        delivery, credits = await self.buyer.deliver_payment(order.payment, is_failing=is_failing)
        self.event_counts[delivery.status] += 1
        if is_failing:
            assert (delivery.status, credits) == ("failed", {})
            return
        is_base_owned = all(
            account.paid_counts[seller.seller_id] >= order.quoted_counts[seller.seller_id]
            for seller in order.quote.purchased_sellers
        )
        if is_base_owned:
            assert delivery.realized_gain >= order.quote.deliverable_gain - ROUNDING_POINTS
        included = self.buyer.included_evidence[delivery.payment_id]
        included_counts = Counter({key: item.segment_count for key, item in included.items()})
        for key in credits:
            assert included_counts[key] == order.quoted_counts[key] > account.paid_counts[key]
            account.paid_counts[key] = order.quoted_counts[key]
        assert included_counts <= account.paid_counts & order.settled_counts
        if order.new_quote is not None and order.settled_counts == self.count_segments():
            self.check_credits(order, credits)

    def check_credits(self, order, credits):
        quote, new_quote = order.quote, order.new_quote
        max_cents = {line.seller_id: line.amount_cents for line in quote.lines}
        expected = {
            x.seller_id: min(x.amount_cents, max_cents[x.seller_id]) for x in new_quote.lines
        }
        reserves = [sum(line.reserve_cents for line in x.lines) for x in (new_quote, quote)]
        if new_quote.priced_gain > quote.priced_gain or reserves[0] > reserves[1]:
            return  # The signed quote caps both.
        new_gain = max(new_quote.deliverable_gain, new_quote.free_gain)
        if quote.deliverable_gain > new_gain + ROUNDING_POINTS:
            credits = {key: credits.get(key) for key in expected}  # The quoted model needs others.
        assert credits == pytest.approx(expected, abs=2)


@pytest.mark.parametrize("seed", [1])
@run_with_market()
async def test_each_segment_is_paid_for_once_and_delivered_only_if_paid(market, seed):
    sellers = await add_sellers(market, 3)
    await market.nodes[0].directory.update_party(
        BUYER_ID, PartyUpdate(quota=Quota(tasks_per_day=100))
    )
    sequence = PurchaseSequence(market, sellers, seed)
    accounts = [await sequence.create_lineage(index) for index in range(LINEAGE_COUNT)]
    first, second, third = sequence.random.sample(sellers, len(sellers))
    changes = [
        lambda: set_policy(market, first, replace(NO_PILOTS, approved_buyer_ids=())),
        lambda: append_segment(market, first, row_count=20_000),
        lambda: append_segment(market, second, row_count=20_000),
        lambda: set_policy(market, first, NO_PILOTS),
        lambda: publish_segments(market, second, second.segments[:1]),
        lambda: publish_segments(market, third, []),
        lambda: publish_segments(market, first, []),
    ]

    for index, change_market in enumerate(changes):
        for _ in range(STEPS_PER_CHANGE):
            await sequence.run_step(sequence.random.choice(accounts[: 2 * index + 2]))
        await change_market()
    for account in accounts:
        while account.undelivered_orders:
            await sequence.deliver_payment(account)

    assert sequence.event_counts["delivered"] >= LINEAGE_COUNT
