"""Holds, possession audits and payouts, with sellers and nodes that fail."""

import asyncio
import subprocess
import sys
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.possession import PossessionProof
from lattice_exchange.exchange.audits import challenges, possession, reports
from lattice_exchange.exchange.settlement import suspensions
from lattice_exchange.ledger.types import build_seller_account_id
from lattice_exchange.protocol.api_operator import PartyUpdate, SettingsUpdate
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from tests.exchange.market.harness import (
    BUYER_ID,
    DEPOSIT_CENTS,
    LINE_CENTS,
    reply_with,
    run_with_market,
    wait_until,
)

Challenge = messages.PossessionChallenge


async def assert_paid(market, sellers, payment_count):
    buyers = [x for x in await market.ledger.list_accounts() if x.account_id.startswith("buyer:")]
    spent_cents = sum(DEPOSIT_CENTS - buyer.available_cents for buyer in buyers)
    assert spent_cents == LINE_CENTS * len(sellers) * payment_count
    assert not any(buyer.held_cents for buyer in buyers)
    for seller in sellers:
        account = await market.ledger.get_account(build_seller_account_id(seller.seller_id))
        assert account.available_cents + account.pending_cents == LINE_CENTS * payment_count


@run_with_market()
async def test_no_job_of_an_enrollment_or_a_payment_makes_its_worker_import_a_module(market):
    def record_job(function, *arguments):
        job_modules.add(function.__module__)
        return asyncio.to_thread(function, *arguments)

    job_modules, workers = set(), market.nodes[0].workers
    workers.run_job = workers.run_urgent = record_job
    program = "import sys, lattice_exchange.exchange.worker_setup; print(*sys.modules)"

    payment = await market.pay_quote([await market.add_listed_seller()])
    output = await asyncio.to_thread(subprocess.check_output, [sys.executable, "-c", program])

    loaded_modules = set(output.decode().split())
    assert payment.status == "settled"
    assert "lattice_exchange.exchange.audits.audit_jobs" in job_modules
    assert job_modules <= loaded_modules
    assert loaded_modules.isdisjoint({"pymongo", "websockets"})


@run_with_market(node_count=2)
async def test_one_audit_covers_only_the_payments_held_before_its_seed(market):
    seller = await market.add_listed_seller(node_index=0)
    answer_allowed = seller.block_requests(Challenge)
    payments = [await market.hold_payment([seller], node_index=1)]
    await wait_until(lambda: seller.list_requests(Challenge))
    payments += [await market.hold_payment([seller], node_index=0) for _ in range(5)]

    answer_allowed.set()

    assert {(await market.wait_for_payment(p)).status for p in payments} == {"settled"}
    assert len({challenge.seed for challenge in seller.list_requests(Challenge)}) == 2
    await assert_paid(market, [seller], len(payments))


@pytest.mark.parametrize(
    "reply",
    [
        messages.PossessionAnswer((bytes(8_257),)),
        messages.PossessionAnswer((encode_message(PossessionProof(b"", b"", version=2)),)),
        messages.Refusal(messages.RefusalCode.SELF_CHECK_FAILED),
        messages.Acknowledgement(),
    ],
    ids=["invalid proof", "unsupported version", "refusal", "wrong reply type"],
)
@run_with_market(node_count=2)
async def test_failed_audit_voids_the_payment_and_delists_only_that_seller(market, reply):
    honest, dishonest = await market.add_listed_seller(0), await market.add_listed_seller(1)
    dishonest.overrides[Challenge] = reply_with(reply)

    payment = await market.pay_quote([honest, dishonest])

    assert (payment.status, payment.void_reason) == ("voided", "audit_failed")
    await assert_paid(market, [honest, dishonest], 0)
    assert list((await market.ledger.get_catalogue()).listings) == [honest.seller_id]
    assert await reports.count_failures(market.nodes[0].store, dishonest.seller_id) == 1


@run_with_market()
async def test_replayed_proof_fails(market):
    seller = await market.add_listed_seller()
    assert (await market.pay_quote([seller])).status == "settled"
    old_proof = await seller.answer_honestly(seller.list_requests(Challenge)[0])
    seller.overrides[Challenge] = reply_with(old_proof)

    assert (await market.pay_quote([seller])).void_reason == "audit_failed"


@run_with_market(node_count=2)
async def test_silence_voids_the_payment_is_not_fraud_and_buys_no_second_seed(market):
    seller = await market.add_listed_seller(node_index=0)
    market.configure_nodes(audit_timeout_seconds=0.3)
    answer_allowed = seller.block_requests(Challenge)

    payment = await market.pay_quote([seller], node_index=1)

    assert (payment.status, payment.void_reason) == ("voided", "audit_timeout")
    await market.wait_for_reason(seller, "audit_overdue")
    market.configure_nodes(audit_timeout_seconds=300.0)
    await seller.connect_to_gateway(node_index=1)
    await market.wait_for_reason(seller, "audit_overdue")

    listed_id, seller.commitment_id = seller.commitment_id, "not-listed"
    await asyncio.sleep(2 * possession.SCHEDULE_INTERVAL_SECONDS)
    assert market.nodes[1].presence.sellers[seller.seller_id].is_audit_overdue
    seller.commitment_id = listed_id

    answer_allowed.set()
    await market.wait_for_reason(seller, None)
    assert len(seller.list_requests(Challenge)) > 1
    assert len(set(seller.list_requests(Challenge))) == 1
    assert (await market.get_status(seller)).state == "listed"
    assert await reports.count_failures(market.nodes[0].store, seller.seller_id) == 0
    await assert_paid(market, [seller], 0)


@run_with_market()
async def test_reissue_during_an_audit_voids_the_held_payments(market):
    seller = await market.add_listed_seller()
    answer_allowed = seller.block_requests(Challenge)
    await market.hold_payment([seller])
    await wait_until(lambda: seller.list_requests(Challenge))
    queued_payment = await market.hold_payment([seller])
    await seller.publish_segments(seller.segments)

    answer_allowed.set()

    assert (await market.wait_for_payment(queued_payment)).void_reason == "commitment_replaced"


@run_with_market()
async def test_answer_to_an_older_seed_does_not_cover_a_later_hold(market):
    seller = await market.add_listed_seller()
    market.configure_nodes(audit_timeout_seconds=0.3)
    seller.block_requests(Challenge)
    assert (await market.pay_quote([seller])).void_reason == "audit_timeout"
    await seller.close_connection()
    market.configure_nodes(audit_timeout_seconds=300.0)
    payment = await market.hold_payment([seller])

    seller.overrides.clear()
    await seller.connect_to_gateway()

    assert (await market.wait_for_payment(payment)).status == "settled"
    assert len(set(seller.list_requests(Challenge))) == 2


@run_with_market(random_audit_interval_seconds=1.0)
async def test_random_audit_delists_without_a_payment(market):
    seller = await market.add_listed_seller()
    seller.overrides[Challenge] = reply_with(messages.PossessionAnswer(()))

    async def get_failures():
        return (await reports.list_failed_reports(market.nodes[0].store, None, 10)).items

    (report,) = await wait_until(get_failures)

    assert (report.kind, report.commitment_id) == ("random", seller.commitment_id)
    status = await market.get_status(seller)
    assert (status.state, status.reason) == ("delisted", "audit_failed")


@pytest.mark.parametrize(
    ("component", "method"),
    [("ledger", "get_listing"), ("payments", "retain_quote"), ("ledger", "settle_payment")],
)
@run_with_market(node_count=2)
async def test_payment_is_resumed_when_its_node_crashes_before_a_step(market, component, method):
    sellers = [await market.add_listed_seller(0), await market.add_listed_seller(1)]
    step_reached = asyncio.Event()

    async def stall_forever(*_):
        step_reached.set()
        await asyncio.Future()

    setattr(getattr(market.nodes[0], component), method, stall_forever)
    payment = await market.hold_payment(sellers, node_index=0)
    await step_reached.wait()

    await market.crash_node(0)
    await sellers[0].connect_to_gateway(node_index=1)

    assert (await market.wait_for_payment(payment)).status == "settled"
    await assert_paid(market, sellers, 1)


@run_with_market(node_count=2)
async def test_node_that_wakes_after_a_void_does_not_pay(market):
    seller = await market.add_listed_seller(node_index=1)
    ledger, is_paused, may_wake = market.nodes[0].ledger, asyncio.Event(), asyncio.Event()
    settle_payment, results = ledger.settle_payment, []

    async def settle_after_pause(*arguments):
        is_paused.set()
        await may_wake.wait()
        results.append(await settle_payment(*arguments))
        return results[-1]

    ledger.settle_payment = market.nodes[1].ledger.settle_payment = settle_after_pause
    payment = await market.hold_payment([seller], node_index=0)
    await is_paused.wait()
    await market.ledger.void_payment(payment.payment_id, "hold_expired")

    may_wake.set()

    await wait_until(lambda: results)
    assert results[0].status == "voided"
    await assert_paid(market, [seller], 0)


@run_with_market(hold_seconds=0.1)
async def test_expired_hold_is_voided(market):
    seller = await market.add_listed_seller()
    seller.block_requests(Challenge)

    assert (await market.pay_quote([seller])).void_reason == "hold_expired"
    await assert_paid(market, [seller], 0)


@run_with_market()
async def test_payment_held_during_a_pause_settles_after_it(market):
    async def set_paused(is_paused):
        # The periodic reconciliation would undo a pause that only the ledger has.
        await market.nodes[0].directory.update_settings(SettingsUpdate(settlement_paused=is_paused))
        await market.nodes[0].suspensions.apply_settlement_pause()

    seller = await market.add_listed_seller()
    answer_allowed = seller.block_requests(Challenge)
    payment = await market.hold_payment([seller])
    await set_paused(True)
    answer_allowed.set()
    payments = market.nodes[0].payments
    assert (await payments.wait_until_final(payment, wait_seconds=1.0)).status == "held"

    await set_paused(False)

    assert (await market.wait_for_payment(payment)).status == "settled"


@run_with_market()
async def test_suspension_voids_only_the_held_payments_of_that_party(market):
    sellers = [await market.add_listed_seller() for _ in range(2)]
    for seller in sellers:
        seller.block_requests(Challenge)
    payments = [await market.hold_payment([seller]) for seller in sellers]

    await market.nodes[0].directory.update_party(sellers[0].seller_id, PartyUpdate("suspended"))
    await market.nodes[0].suspensions.apply_party_status(sellers[0].seller_id)

    suspended, other = [await market.ledger.get_payment(p.payment_id) for p in payments]
    assert (suspended.void_reason, other.status) == ("account_suspended", "held")


@run_with_market()
async def test_status_change_that_reached_only_the_directory_is_completed(market):
    seller, directory = await market.add_listed_seller(), market.nodes[0].directory
    account_id = build_seller_account_id(seller.seller_id)

    for status in ("suspended", "active", "revoked"):
        await directory.update_party(seller.seller_id, PartyUpdate(status))

        async def has_status(is_suspended=status != "active"):
            return (await market.ledger.get_account(account_id)).is_suspended == is_suspended

        await wait_until(has_status)

    with pytest.raises(LatticeError, match="account_suspended"):
        await market.hold_payment([seller])


@run_with_market()
async def test_payment_is_voided_before_the_ledger_has_its_buyers_revocation(market, monkeypatch):
    monkeypatch.setattr(suspensions.SuspensionService, "apply_party_status", AsyncMock())
    seller = await market.add_listed_seller()
    await market.nodes[0].directory.update_party(BUYER_ID, PartyUpdate("revoked"))

    assert (await market.pay_quote([seller])).void_reason == "account_suspended"
    await assert_paid(market, [seller], 0)


@run_with_market()
async def test_approval_withdrawn_after_the_quote_voids_the_payment(market):
    seller = await market.add_listed_seller()
    seller.policy = messages.Policy(approved_buyer_ids=(), approved_purposes=())
    await market.wait_for_reason(seller, "buyer_not_approved")

    assert (await market.pay_quote([seller])).void_reason == "buyer_not_approved"
    await assert_paid(market, [seller], 0)


@run_with_market()
async def test_refused_quotes_change_nothing(market):
    seller = await market.add_listed_seller()
    valid = market.build_payment_request([seller])
    cheaper = msgspec.structs.replace(valid.quote, payload=valid.quote.payload.replace("700", "1"))

    for request, code in [
        (msgspec.structs.replace(valid, quote=cheaper), "invalid_signature"),
        (market.build_payment_request([seller], buyer_id="another-buyer"), "forbidden"),
        (market.build_payment_request([seller], expires_at=1.0), "quote_expired"),
        (market.build_payment_request([]), "invalid_request"),
    ]:
        with pytest.raises(LatticeError, match=code):
            await market.nodes[0].payments.create_payment(BUYER_ID, request)

    await assert_paid(market, [seller], 0)
    assert not seller.list_requests(Challenge)


@run_with_market()
async def test_pending_audit_of_an_unknown_version_is_refused_and_kept(market):
    node, key = market.nodes[0], challenges._build_pending_key("seller")
    challenger = market.nodes[0].challenger
    audit = await challenger.store_seed("seller", "commitment", "payment")
    record = msgspec.msgpack.encode(msgspec.structs.replace(audit.pending, format_version=2))
    await node.store.put_document(key, record)

    with pytest.raises(LatticeError, match="unsupported_version"):
        await challenger.store_seed("seller", "another commitment", "payment")

    assert (await node.store.get_document(key)).value == record
