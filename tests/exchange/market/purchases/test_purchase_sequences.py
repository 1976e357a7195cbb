"""Seeded sequences of one buyer's quotes and payments, while sellers and deliveries change.

The test keeps its own account of what each seller was paid. It takes list prices from the quotes
of another buyer that never pays, and checks each price and each refusal against both.
"""

import asyncio
import copy
import random
from collections import Counter
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from lattice_exchange.ledger.types import build_buyer_account_id, build_seller_account_id
from lattice_exchange.protocol.api_operator import AdmissionRequest, PartyUpdate, Quota
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.recovery.ledger_verification import verify_store
from testing.cli import run_lattice
from testing.faults.checker.credits import has_correct_price
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, NO_PILOTS, load_inline_request, run_with_market
from tests.exchange.market.purchase_harness import (
    ScriptedBuyer,
    add_sellers,
    append_segment,
    publish_segments,
    set_policy,
    set_tariff,
)

configure_market = purchase_harness.configure_market
OBSERVER_ID = "observer"
DEPOSIT_CENTS = 10**9
STEPS_PER_CHANGE = 30


@dataclass
class ExpectedAccount:
    """What the buyer has paid each seller, and its settled payments that await delivery."""

    paid_cents: Counter = field(default_factory=Counter)
    undelivered: list = field(default_factory=list)


class PurchaseSequence:
    def __init__(self, market, tasks, seed):
        self.market, self.tasks, self.random = market, tasks, random.Random(seed)
        self.sellers = {seller.seller_id: seller for seller in market.sellers}
        self.account, self.open_quotes, self.event_counts = ExpectedAccount(), [], Counter()
        self.cents_per_point = 10_000

    def is_on_sale(self, seller_id):
        seller = self.sellers[seller_id]
        return bool(seller.segments) and seller.policy.approved_buyer_ids is None

    async def run_step(self):
        steps = [self.pay_quotes] * 4 if self.open_quotes else [self.request_quotes] * 4
        steps += [self.raise_tariff] + [self.deliver_payment] * 5 * len(self.account.undelivered)
        await self.random.choice(steps)()
        await self.check_ledger()
        for task_id in {payment.task_id for payment in self.account.undelivered}:
            with pytest.raises(LatticeError, match="task_in_use"):
                await self.market.nodes[0].tasks.delete_task(BUYER_ID, task_id)

    async def check_ledger(self):
        ledger, paid_cents = self.market.ledger, self.account.paid_cents
        assert (await ledger.get_credit(BUYER_ID)).cents_by_seller == dict(+paid_cents)
        buyer = await ledger.get_account(build_buyer_account_id(BUYER_ID))
        assert buyer.available_cents == DEPOSIT_CENTS - paid_cents.total()
        for seller_id in self.sellers:
            seller = await ledger.get_account(build_seller_account_id(seller_id))
            assert seller.available_cents + seller.pending_cents == paid_cents[seller_id]

    async def raise_tariff(self):
        self.cents_per_point += self.random.randrange(5_000)
        await set_tariff(self.market, self.cents_per_point)

    async def request_list_quote(self, task, seller_ids):
        request = QuoteRequest(task.task_id, list(seller_ids))
        signed = await self.market.nodes[0].quote_service.create_quote(OBSERVER_ID, request)
        return decode_document(signed, Quote)

    async def request_quotes(self):
        for _ in range(self.random.randint(1, 3)):
            task, seller_ids = (
                self.random.choice(self.tasks),
                [*filter(self.is_on_sale, self.sellers)],
            )
            seller_ids = self.random.sample(seller_ids, self.random.randint(1, len(seller_ids)))
            if (quote := await self.market.buyer.request_quote(task, *seller_ids)).lines:
                await self.check_price(task, seller_ids, quote)
                self.open_quotes.append(quote)

    async def check_price(self, task, seller_ids, quote):
        list_lines = (await self.request_list_quote(task, seller_ids)).lines
        assert [(x.seller_id, x.list_cents, x.credit_cents) for x in quote.lines] == [
            (x.seller_id, x.amount_cents, self.account.paid_cents[x.seller_id]) for x in list_lines
        ]
        for subset in quote.subset_prices:
            expected_cents = (await self.request_list_quote(task, subset.seller_ids)).price_cents
            assert subset.list_price_cents == expected_cents
        assert has_correct_price(quote)
        assert quote.discount_cents <= sum(quote.credits.values())
        self.event_counts["free quote"] += quote.price_cents == 0
        self.event_counts["limited credit"] += quote.price_cents > 0 and quote.discount_cents < sum(
            quote.credits.values()
        )

    def predict_outcome(self, quote):
        """Return the outcome of a payment for `quote` that no other payment overlaps."""
        undelivered_ids = {
            key for payment in self.account.undelivered for key in payment.seller_ids
        }
        if any(x.commitment_id != self.sellers[x.seller_id].commitment_id for x in quote.lines):
            return "commitment_replaced"
        if any(
            key in undelivered_ids or cents != self.account.paid_cents[key]
            for key, cents in quote.credits.items()
        ):
            return "quote_outdated"
        return "settled" if all(map(self.is_on_sale, quote.credits)) else "buyer_not_approved"

    async def pay_quote(self, quote):
        try:
            payment = await self.market.wait_for_payment(
                await self.market.buyer.hold_payment(quote)
            )
        except LatticeError as error:
            return error.code.value, None
        return payment.void_reason or "settled", payment

    async def pay_quotes(self):
        """Pay up to two quotes at once. Some overstate their gain, which causes a refund."""
        self.random.shuffle(self.open_quotes)
        quotes, self.open_quotes = self.open_quotes[:2], self.open_quotes[2:]
        quotes = [
            replace(x, priced_gain=x.priced_gain * self.random.choice((1, 1, 2))) for x in quotes
        ]
        expected = list(map(self.predict_outcome, quotes))

        results = await asyncio.gather(*map(self.pay_quote, quotes))

        outcomes = [outcome for outcome, _ in results]
        can_both_hold = len(quotes) == 2 and set(expected) <= {"settled", "buyer_not_approved"}
        if can_both_hold and quotes[0].credits.keys() & quotes[1].credits.keys():
            self.event_counts["race"] += 1
            allowed = [[expected[0], "quote_outdated"], ["quote_outdated", expected[1]]]
            assert outcomes in allowed + [expected] * ("buyer_not_approved" in expected)
        else:
            assert outcomes == expected
        self.event_counts.update(outcomes)
        for payment in (payment for outcome, payment in results if outcome == "settled"):
            self.account.paid_cents.update({x.seller_id: x.amount_cents for x in payment.lines})
            self.account.undelivered.append(payment)

    async def deliver_payment(self):
        payment = self.account.undelivered.pop(self.random.randrange(len(self.account.undelivered)))
        buyer, is_failing = self.market.buyer, self.random.random() < 0.25

        delivery, kept_cents = await buyer.deliver_payment(payment, is_failing=is_failing)

        self.account.paid_cents.subtract({x.seller_id: x.amount_cents for x in payment.lines})
        self.account.paid_cents.update(kept_cents)
        self.event_counts[delivery.status] += 1
        self.event_counts["partial refund"] += 0 < delivery.refunded_cents < payment.amount_cents
        if is_failing:
            assert kept_cents == {}
        else:
            assert buyer.included_evidence[payment.payment_id].keys() == set(payment.seller_ids)

    async def change_seller(self, seller, apply_change):
        """Pay a quote for `seller` directly after `apply_change`."""
        while self.account.undelivered:
            await self.deliver_payment()
        quote = await self.market.buyer.request_quote(self.tasks[0], seller.seller_id)
        await apply_change()
        earlier_quotes, self.open_quotes = self.open_quotes, [quote]
        await self.pay_quotes()
        self.open_quotes = earlier_quotes

    async def delete_and_upload_task(self):
        """The deletion keeps the credit, and the upload makes the task's open quotes payable."""
        while self.account.undelivered:
            await self.deliver_payment()
        node, task = self.market.nodes[0], self.tasks[0]
        request = await load_inline_request(node, task)
        quote = await self.market.buyer.request_quote(task, *filter(self.is_on_sale, self.sellers))

        await node.tasks.delete_task(BUYER_ID, task.task_id)

        assert await self.pay_quote(quote) == ("not_found", None)
        await node.tasks.create_task(BUYER_ID, request)
        self.open_quotes.append(quote)

    async def run_ledger_command(self, *arguments):
        config_file = self.market.directory / "node-0" / "config.toml"
        await asyncio.to_thread(run_lattice, "ledger", *arguments, "--config", config_file)

    async def write_backup(self):
        await self.run_ledger_command("backup", "--output", self.market.directory / "backup")
        self.saved_account = copy.deepcopy(self.account)

    async def restore_backup(self, monkeypatch):
        """The open quotes outlive the restore."""
        market = self.market
        await market.close()
        market.nodes.clear()
        market.destroy_store()
        await self.run_ledger_command("restore", market.directory / "backup")
        await market.start_node()
        market.buyer = ScriptedBuyer(market, monkeypatch)
        for seller in market.sellers:
            await seller.connect_to_gateway()
            await set_policy(market, seller, seller.policy)
        self.event_counts["lost payment"] += (
            self.account.paid_cents != self.saved_account.paid_cents
        )
        self.account = self.saved_account


@pytest.mark.parametrize(("seed", "rare_events"), [(1, []), (5, ["limited credit"])])
@run_with_market()
async def test_prices_and_refusals_follow_from_what_was_paid(
    market, monkeypatch, seed, rare_events
):
    first, second, third = await add_sellers(market, 3)
    node, buyer = market.nodes[0], market.buyer
    await node.directory.update_party(
        BUYER_ID, PartyUpdate(quota=Quota(free_deliveries_per_day=999))
    )
    await node.directory.admit_party(AdmissionRequest(OBSERVER_ID, "buyer"))
    tasks = [await buyer.create_task(), await buyer.create_task(4, metric="auroc")]
    for task in tasks:
        request = await load_inline_request(node, task)
        await node.tasks.create_task(OBSERVER_ID, request)
    sequence, exclusion = (
        PurchaseSequence(market, tasks, seed),
        replace(NO_PILOTS, approved_buyer_ids=()),
    )
    changes = [
        lambda: sequence.change_seller(first, lambda: set_policy(market, first, exclusion)),
        lambda: sequence.change_seller(second, lambda: append_segment(market, second)),
        lambda: set_policy(market, first, NO_PILOTS),
        sequence.write_backup,
        sequence.raise_tariff,
        lambda: sequence.restore_backup(monkeypatch),
        lambda: sequence.change_seller(third, lambda: publish_segments(market, third, [])),
        sequence.delete_and_upload_task,
    ]

    for apply_change in changes:
        await apply_change()
        for _ in range(STEPS_PER_CHANGE):
            await sequence.run_step()

    assert (await verify_store(market.nodes[0].store)).problems == []
    assert set(+sequence.event_counts) - ({"limited credit"} - {*rare_events}) == {
        *("settled", "quote_outdated", "commitment_replaced", "buyer_not_approved", "race"),
        *("delivered", "failed", "partial refund", "free quote", "lost payment", *rare_events),
    }
