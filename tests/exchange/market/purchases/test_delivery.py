"""Outcome audits, training jobs, delivered models and refunds.

The quotes state chosen gains. The tasks, the sketches and the scoring are real.
"""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from lattice_exchange.client import load_estimator
from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.settlement import delivery as delivery_module
from lattice_exchange.exchange.settlement import delivery_queue, model_building, purchases
from lattice_exchange.exchange.settlement.model_objects import write_model
from lattice_exchange.exchange.settlement.refunds import compute_refunds
from lattice_exchange.exchange.wiring import settlement as settlement_wiring
from lattice_exchange.exchange.workers import worker_pool, worker_process
from lattice_exchange.ledger.types import build_buyer_account_id, build_seller_account_id
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import PartyUpdate, Quota, SettingsUpdate
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pilots import planning as pilot_planning
from lattice_exchange.valuation.pilots import shortfall
from lattice_exchange.valuation.tasks import task as task_module
from lattice_exchange.valuation.tasks.free_alternative import select_free_models
from testing.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.audit.harness import generate_records
from tests.exchange.market import harness
from tests.exchange.market.harness import (
    BUYER_ID,
    DEPOSIT_CENTS,
    DIMENSION,
    LINE_CENTS,
    reply_with,
    run_with_market,
    wait_until,
)

ALL_FEATURES, ALL_LABELS = generate_records(2_004, dimension=DIMENSION)
FEATURES, LABELS = ALL_FEATURES[4:1_004], ALL_LABELS[4:1_004]
# The sketches say nothing about these labels, so only a job can learn them.
_RESIDUALS = FEATURES[:, 0] - np.array([FEATURES[x == LABELS, 0].mean() for x in (0, 1)])[LABELS]
# With equal classes a job improves both, as a delivery requires. The training labels need both too.
JOB_LABELS = np.array([1, 0, 0, 1, *(np.median(_RESIDUALS) < _RESIDUALS[4:])])
TRAINING_ONLY = messages.Policy(approved_purposes=("training",))
NOTHING_AT_RISK = {"deliverable_gain": -100.0, "priced_gain": 0.0}
NEEDS_A_JOB = NOTHING_AT_RISK | {"predicted_gain": 10.0}
RELIES_ON_PILOTS = {"surrogate_gain": 0.0}


@pytest.fixture(autouse=True)
def allow_jobs_and_audits_on_small_tables(monkeypatch):
    monkeypatch.setattr(pilot_planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)


@pytest.fixture(autouse=True)
def withhold_reference_set_from_free_models(monkeypatch):
    """The reference set has the sellers' distribution, and would leave them nothing to add."""

    def select_own_models(models):
        return select_free_models(model for model in models if not model.spec.has_reference)

    monkeypatch.setattr(task_module, "select_free_models", select_own_models)


async def create_task(market, labels=LABELS, **options):
    train, validation = (
        encode_dataset(ALL_FEATURES[:4], labels[:4]),
        encode_dataset(FEATURES, labels),
    )
    request = TaskRequest(train, validation, **options)
    return (await market.nodes[0].tasks.create_task(BUYER_ID, request)).task_id


def build_step(market, labels=LABELS):
    """Return logistic parameters that separate the class means under `labels`."""
    rows = market.schema.transform.project_rows(FEATURES)
    difference = rows[labels == 1].mean(axis=0) - rows[labels == 0].mean(axis=0)
    weights = np.append(0.1 * difference / np.linalg.norm(difference), 0.0)
    return np.stack([-weights, weights], axis=1).ravel()


@pytest.fixture
def build_errors(monkeypatch):
    """Return a list of error codes. Each model build raises the next one, while any remains."""
    error_codes, select_model = [], model_building.select_model

    def fail_or_select_model(*arguments):
        if error_codes:
            raise LatticeError(error_codes.pop(0), "injected build failure")
        return select_model(*arguments)

    monkeypatch.setattr(model_building, "select_model", fail_or_select_model)
    monkeypatch.setattr(delivery_queue, "_FAILURE_BACKOFF_SECONDS", 0.0)
    monkeypatch.setattr(settlement_wiring, "SWEEP_INTERVAL_SECONDS", 0.05)
    return error_codes


def block_deliveries(market):
    """Drop every delivery until the returned event is set. Then only the sweep can find them."""
    event, queue = asyncio.Event(), market.nodes[0].deliveries._build_queue
    add_payments = queue.add_payments
    queue.add_payments = lambda payments: add_payments(payments if event.is_set() else [])
    return event


async def wait_for_release(market, payment):
    async def get_released_payment():
        current = await market.ledger.get_payment(payment.payment_id)
        return current.is_released and current

    return await wait_until(get_released_payment)


async def wait_for_delivery(market, payment):
    payment, reader = await wait_for_release(market, payment), market.nodes[-1].delivery_reader
    estimator = load_estimator(await reader.export_model(payment))
    return await reader.get_delivery(payment), estimator


async def wait_for_solo_pilots(market, seller):
    seller.policy = messages.Policy()
    evidence = market.nodes[0].evidence
    await wait_until(lambda: len(evidence.get_solo_pilot_ids(seller.commitment_id)) == 2)


@run_with_market()
async def test_model_is_delivered_after_its_seller_has_retired_and_left(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    build_allowed = block_deliveries(market)
    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    account_id = build_seller_account_id(seller.seller_id)
    with pytest.raises(LatticeError, match="insufficient_funds"):
        await market.ledger.record_withdrawal(account_id, 1, idempotency_key="before delivery")
    with pytest.raises(LatticeError, match="not delivered"):
        await market.nodes[0].delivery_reader.export_model(payment)
    await seller.publish_segments([])
    await seller.close_connection()

    build_allowed.set()
    delivery, estimator = await wait_for_delivery(market, payment)

    assert (delivery.model_source, delivery.refunded_cents) == ("surrogate", 0)
    assert estimator.score(FEATURES, LABELS) > 0.65
    assert (await market.nodes[0].tasks.get_task(BUYER_ID, task_id)).expires_at is None
    await market.ledger.record_withdrawal(account_id, LINE_CENTS, idempotency_key="after delivery")


@run_with_market()
async def test_reissue_before_delivery_does_not_change_the_model(market):
    seller = await market.add_listed_seller()
    task_id = await create_task(market, model=ModelSpec("mlp", hidden_units=16))
    await wait_for_solo_pilots(market, seller)
    payment = await market.pay_quote([seller], task_id=task_id)
    _, expected_estimator = await wait_for_delivery(market, payment)
    build_allowed = block_deliveries(market)
    payment = await market.pay_quote([seller], task_id=task_id)

    await seller.publish_segments(seller.segments)
    await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    build_allowed.set()

    _, estimator = await wait_for_delivery(market, payment)
    np.testing.assert_array_equal(estimator[-1].coefs_[0], expected_estimator[-1].coefs_[0])


@run_with_market()
async def test_undelivered_gain_is_refunded_by_a_balanced_entry(market):
    # The quote's own reserve applies, whatever the tariff is at delivery.
    raised_tariff = SettingsUpdate(cents_per_point=10**6, reserve_share=1.0)
    await market.nodes[0].directory.update_settings(raised_tariff)
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    gains = dict.fromkeys(
        ["predicted_gain", "deliverable_gain", "priced_gain", "surrogate_gain"], 100.0
    )

    payment = await market.pay_quote([seller], task_id=task_id, **gains)
    delivery, _ = await wait_for_delivery(market, payment)

    kept_cents = LINE_CENTS - delivery.refunded_cents
    assert kept_cents == pytest.approx(LINE_CENTS * delivery.realized_gain / 100, abs=1)
    assert 0 < kept_cents < LINE_CENTS
    buyer = await market.ledger.get_account(build_buyer_account_id(BUYER_ID))
    account = await market.ledger.get_account(build_seller_account_id(seller.seller_id))
    assert buyer.available_cents == DEPOSIT_CENTS - kept_cents
    assert (account.available_cents, account.pending_cents) == (kept_cents, 0)


@run_with_market()
async def test_delivery_is_measured_against_the_baseline_that_its_quote_states(market):
    # Release 0.4.0 understated the baseline of a ranking metric, and its quotes stay payable.
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    gains = dict.fromkeys(
        ["predicted_gain", "deliverable_gain", "priced_gain", "surrogate_gain"], 50.0
    )

    payment = await market.pay_quote([seller], task_id=task_id, baseline_score=10.0, **gains)
    delivery, estimator = await wait_for_delivery(market, payment)

    score = 100 * estimator.score(FEATURES, LABELS)
    assert (delivery.realized_score, delivery.refunded_cents) == (pytest.approx(score, abs=0.11), 0)


@run_with_market()
async def test_model_that_loses_to_the_free_alternative_is_replaced_and_refunded(market):
    # The buyer's labels are opposite to the seller's, and so easy that no noise can improve them.
    offsets = 20 * FEATURES.std() * LABELS[:, None]
    train, validation = ALL_FEATURES[-1_000:] + offsets, FEATURES + offsets
    datasets = [encode_dataset(rows, 1 - LABELS) for rows in (train, validation)]
    task = await market.nodes[0].tasks.create_task(BUYER_ID, TaskRequest(*datasets))

    payment = await market.pay_quote([await market.add_listed_seller()], task_id=task.task_id)
    delivery, estimator = await wait_for_delivery(market, payment)

    assert (delivery.model_source, delivery.refunded_cents) == ("free_alternative", LINE_CENTS)
    assert delivery.realized_gain >= 0
    assert estimator.score(validation, 1 - LABELS) == 1


@run_with_market()
async def test_repeated_build_failure_is_final_and_refunds_the_whole_payment(market, build_errors):
    build_errors += [ErrorCode.NUMERICAL_FAILURE] * purchases.MAX_BUILD_FAILURE_COUNT
    seller, task_id = await market.add_listed_seller(), await create_task(market)

    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    payment = await wait_for_release(market, payment)
    # A node that lost its lease during a build must not add a model to a refunded payment.
    await purchases.PurchaseStore(market.nodes[0].store).record_delivery(
        payment.payment_id,
        purchases.DeliveryResult("surrogate", 1.0, {}),
        await write_model(market.nodes[0].groups, BUYER_ID, b"model file"),
    )

    reader = market.nodes[0].delivery_reader
    delivery = await reader.get_delivery(payment)
    assert (delivery.status, delivery.refunded_cents) == ("failed", LINE_CENTS)
    assert (delivery.realized_gain, build_errors) == (None, [])
    with pytest.raises(LatticeError, match="could not be built"):
        await reader.export_model(payment)
    buyer = await market.ledger.get_account(build_buyer_account_id(BUYER_ID))
    account = await market.ledger.get_account(build_seller_account_id(seller.seller_id))
    assert buyer.available_cents == DEPOSIT_CENTS
    assert (account.available_cents, account.pending_cents) == (0, 0)


@run_with_market()
async def test_outages_do_not_count_as_build_failures(market, build_errors):
    build_errors += [ErrorCode.INTERNAL_ERROR] * (purchases.MAX_BUILD_FAILURE_COUNT - 1)
    build_errors += [ErrorCode.UNAVAILABLE] * purchases.MAX_BUILD_FAILURE_COUNT
    seller, task_id = await market.add_listed_seller(), await create_task(market)

    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    delivery, _ = await wait_for_delivery(market, payment)

    assert (delivery.status, delivery.refunded_cents, build_errors) == ("delivered", 0, [])


@run_with_market()
async def test_outage_that_never_ends_becomes_a_refund(market, build_errors, monkeypatch):
    monkeypatch.setattr(delivery_module, "_MAX_OUTAGE_SECONDS", 0.0)
    build_errors += [ErrorCode.UNAVAILABLE] * purchases.MAX_BUILD_FAILURE_COUNT
    seller, task_id = await market.add_listed_seller(), await create_task(market)

    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)

    assert (await wait_for_release(market, payment)).refunded_cents == LINE_CENTS


@pytest.mark.parametrize("error", [KeyError(), WorkerCrashError("injected")], ids=repr)
@run_with_market()
async def test_exception_or_worker_crash_is_a_build_failure(
    market, build_errors, monkeypatch, error
):
    monkeypatch.setattr(model_building.ModelBuilder, "build_model", AsyncMock(side_effect=error))

    payment = await market.pay_quote([await market.add_listed_seller()])

    assert (await wait_for_release(market, payment)).refunded_cents == LINE_CENTS


@run_with_market(node_count=3)
async def test_every_node_takes_part_in_a_backlog(market, monkeypatch):
    seller, node_ids = await market.add_listed_seller(), set()

    async def stall_build(builder, *_arguments):
        node_ids.add(builder.jobs.presence.node_id)
        await asyncio.Future()

    monkeypatch.setattr(model_building.ModelBuilder, "build_model", stall_build)
    slot_count = market.nodes[0].deliveries._build_queue.slot_count
    payments = [await market.hold_payment([seller]) for _ in range(3 * slot_count)]

    await wait_until(lambda: len(node_ids) == len(market.nodes))
    assert not any([(await market.wait_for_payment(item)).is_released for item in payments])


@run_with_market()
async def test_full_backlog_refuses_new_payments_but_not_repeated_ones(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    update = PartyUpdate(quota=Quota(pending_valuation_count=1))
    await market.nodes[0].directory.update_party(BUYER_ID, update)
    payments, deliveries = market.nodes[0].payments, market.nodes[0].deliveries
    build_allowed = block_deliveries(market)
    first, second = [
        market.build_payment_request([x], task_id=task_id, **NOTHING_AT_RISK)
        for x in (seller, await market.add_listed_seller())
    ]
    payment = await market.wait_for_payment(await payments.create_payment(BUYER_ID, first))
    await wait_until(lambda: deliveries._undelivered_counts)

    with pytest.raises(LatticeError, match="rate_limited"):
        await payments.create_payment(BUYER_ID, second)
    assert await payments.create_payment(BUYER_ID, first) == payment

    build_allowed.set()
    await wait_until(lambda: not deliveries._undelivered_counts)
    assert (await payments.create_payment(BUYER_ID, second)).status == "held"


@run_with_market(node_count=2)
async def test_deliveries_of_a_dead_node_overtake_the_newer_ones_of_their_buyer(
    market, monkeypatch
):
    sellers, quote_ids = [await market.add_listed_seller(1) for _ in range(4)], []
    survivor_queue = market.nodes[1].deliveries._build_queue
    survivor_queue.slot_count = 0

    async def record_build(_builder, purchase):
        quote_ids.append(purchase.decode_quote().quote_id)
        raise LatticeError(ErrorCode.UNAVAILABLE, "injected outage")

    monkeypatch.setattr(model_building.ModelBuilder, "build_model", record_build)
    block_deliveries(market)
    payments = [await market.pay_quote([seller], 0) for seller in sellers[:2]]
    await market.crash_node(0)
    payments += [await market.pay_quote([seller], 1) for seller in sellers[2:]]
    await wait_until(lambda: all(item.payment_id in survivor_queue for item in payments))
    survivor_queue.slot_count = 1

    await wait_until(lambda: len(quote_ids) >= len(payments))
    assert quote_ids[: len(payments)] == [payment.quote_id for payment in payments]


def build_payments(buyer_ids):
    return [
        SimpleNamespace(payment_id=str(sequence), buyer_id=buyer_id, hold_sequence=sequence)
        for sequence, buyer_id in enumerate(buyer_ids)
    ]


def list_turns(buyer_ids, *, foreign_sequences=()):
    """Return the order in which one slot delivers. Other nodes run `foreign_sequences`."""
    payments, turns = build_payments(buyer_ids), []

    async def record_turn(payment):
        turns.append(payment.hold_sequence)
        return payment.hold_sequence not in foreign_sequences

    async def drain_queue():
        queue = delivery_queue.DeliveryQueue("test", 1, record_turn)
        queue.add_payments(reversed(payments))
        await wait_until(lambda: len(turns) == len(payments))

    asyncio.run(drain_queue())
    return turns


def test_backlog_of_one_buyer_delays_another_by_one_turn():
    assert list_turns("aaaabb") == [0, 4, 1, 5, 2, 3]


def test_delivery_that_another_node_runs_does_not_use_the_turn_of_its_buyer():
    assert list_turns("aaaabb", foreign_sequences={0, 1}) == [0, 1, 2, 4, 3, 5]


def test_slow_job_leaves_its_slot_without_being_interrupted():
    async def run_slow_jobs():
        started_ids, is_finished = [], asyncio.Event()

        async def run_job(payment):
            started_ids.append(payment.payment_id)
            return await is_finished.wait()

        queue = delivery_queue.DeliveryQueue("test", 1, run_job, max_hold_seconds=0.01)
        queue.add_payments(build_payments("aa"))
        await asyncio.wait_for(wait_until(lambda: len(started_ids) == 2), DEFAULT_TIMEOUT_SECONDS)
        return "0" in queue

    assert asyncio.run(run_slow_jobs())


@pytest.mark.parametrize("void_reason", ["audit_timeout", "hold_expired", "account_suspended"])
@run_with_market()
async def test_hold_reserves_the_job_and_each_void_cancels_it(market, void_reason):
    seller, node = await market.add_listed_seller(policy=TRAINING_ONLY), market.nodes[0]
    seller.block_requests(messages.PossessionChallenge)
    settings = {"audit_timeout": "audit_timeout_seconds", "hold_expired": "hold_seconds"}
    market.configure_nodes(**({settings[void_reason]: 0.3} if void_reason in settings else {}))

    payment = await market.hold_payment([seller], task_id=await create_task(market), **NEEDS_A_JOB)
    (pilot_id,) = await wait_until(lambda: seller.opened_sessions)
    if void_reason == "account_suspended":
        await node.directory.update_party(BUYER_ID, PartyUpdate("suspended"))

    assert (await market.wait_for_payment(payment)).void_reason == void_reason
    closings = await wait_until(lambda: seller.list_requests(CloseTraining))
    assert closings[0].pilot_id == pilot_id
    assert not seller.list_requests(TrainingRound)


@pytest.mark.parametrize("expected_source", ["training_job", "surrogate"])
@run_with_market()
async def test_buyer_gets_the_better_of_the_job_and_the_surrogate(market, expected_source):
    labels = JOB_LABELS if expected_source == "training_job" else LABELS
    seller = await market.add_listed_seller(policy=TRAINING_ONLY)
    seller.logistic_step = build_step(market, JOB_LABELS)

    payment = await market.pay_quote(
        [seller], task_id=await create_task(market, labels), **NEEDS_A_JOB
    )

    (session,) = seller.opened_sessions.values()
    assert (session.purpose, session.buyer_id) == ("training", BUYER_ID)
    delivery, estimator = await wait_for_delivery(market, payment)
    assert delivery.model_source == expected_source
    assert estimator.score(FEATURES, labels) > 0.65
    jobs = market.nodes[0].evidence.list_training_jobs([seller.commitment_id])
    assert [job.pilot_id for job in jobs] == [session.pilot_id]
    # The start comes from the seller's own sketch, whichever labels the buyer's task has.
    start = np.frombuffer(seller.list_requests(TrainingRound)[0].parameters, "<f4")
    assert start @ build_step(market, LABELS) > 0


@run_with_market()
async def test_later_purchase_reuses_a_finished_job(market):
    seller = await market.add_listed_seller(policy=TRAINING_ONLY)
    seller.logistic_step = build_step(market, JOB_LABELS)
    task_id = await create_task(market, JOB_LABELS)

    for _ in range(2):
        payment = await market.pay_quote([seller], task_id=task_id, **NEEDS_A_JOB)
        delivery, _ = await wait_for_delivery(market, payment)
        assert delivery.model_source == "training_job"

    assert len(seller.opened_sessions) == 1


def list_charged_pilot_ids(seller):
    """A seller charges a job at its first round."""
    return sorted({pilot_id for pilot_id, _ in seller.computed_rounds})


async def pay_concurrently(market, sellers, node_indices):
    """Settle one purchase at each node while the sellers withhold every round."""
    task_id, events = await create_task(market, JOB_LABELS), []
    for seller in sellers:
        seller.logistic_step = build_step(market, JOB_LABELS)
        events.append(seller.block_requests(TrainingRound))
    payments = [
        await market.pay_quote(sellers, node_index, task_id=task_id, **NEEDS_A_JOB)
        for node_index in node_indices
    ]
    await wait_until(lambda: all(x.list_requests(TrainingRound) for x in sellers))
    return payments, events


@pytest.mark.parametrize("does_node_crash", [False, True])
@run_with_market(node_count=2)
async def test_concurrent_purchases_of_one_mix_share_one_job(market, does_node_crash):
    seller = await market.add_listed_seller(1, TRAINING_ONLY)
    payments, (rounds_allowed,) = await pay_concurrently(market, [seller], [0, 1, 1])
    if does_node_crash:
        await market.crash_node(0)

    rounds_allowed.set()
    deliveries = [(await wait_for_delivery(market, payment))[0] for payment in payments]

    assert [delivery.model_source for delivery in deliveries] == ["training_job"] * 3
    (charged_id,) = list_charged_pilot_ids(seller)
    closed_ids = {request.pilot_id for request in seller.list_requests(CloseTraining)}
    assert len(seller.opened_sessions) == 3
    assert closed_ids >= seller.opened_sessions.keys() - {charged_id}


@run_with_market()
async def test_job_that_lost_a_seller_is_not_repeated_while_that_seller_is_offline(market):
    lost, remaining = [await market.add_listed_seller(0, TRAINING_ONLY) for _ in range(2)]
    payments, (_, rounds_allowed) = await pay_concurrently(market, [lost, remaining], [0, 0])
    await lost.close_connection()

    rounds_allowed.set()
    for payment in payments:
        await wait_for_release(market, payment)

    assert len(list_charged_pilot_ids(remaining)) == 1


@run_with_market(node_count=2)
async def test_job_outlives_its_node_and_one_of_its_sellers(market):
    lost = await market.add_listed_seller(0, TRAINING_ONLY)
    remaining = await market.add_listed_seller(1, TRAINING_ONLY)
    lost.logistic_step = remaining.logistic_step = build_step(market, JOB_LABELS)
    round_reached = asyncio.Event()

    async def stall_third_round(request):
        if request.round_index == 2:
            round_reached.set()
            await asyncio.Future()

    lost.overrides[TrainingRound] = stall_third_round
    task_id = await create_task(market, JOB_LABELS)
    payment = await market.pay_quote([lost, remaining], task_id=task_id, **NEEDS_A_JOB)
    await round_reached.wait()

    await market.crash_node(0)
    delivery, _ = await wait_for_delivery(market, payment)

    assert delivery.model_source == "training_job"
    assert list(remaining.computed_rounds.values()) == [1] * delivery.round_count
    (result,) = await market.nodes[1].evidence.get_pilot_results(list(remaining.opened_sessions))
    assert result.missing_seller_ids == (lost.seller_id,)


@run_with_market(outcome_audit_share=1.0)
async def test_outcome_audit_passes_a_consistent_seller_and_is_reused(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    seller.logistic_step = build_step(market)
    await wait_for_solo_pilots(market, seller)

    payments = [
        await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS) for _ in range(2)
    ]
    payments.append(await market.pay_quote([seller], task_id=task_id))

    assert {payment.status for payment in payments} == {"settled"}
    assert len(seller.opened_sessions) == 3
    page = await reports.list_seller_reports(market.nodes[0].store, seller.seller_id, None, 100)
    audited_ids = {report.payment_id for report in page.items if report.kind == "outcome"}
    assert audited_ids == {payment.payment_id for payment in payments[:2]}


@run_with_market(outcome_audit_share=1.0)
async def test_truncated_outcome_pilot_leaves_no_mark_and_is_not_reused(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    seller.logistic_step = step = 30 * build_step(market)
    await wait_for_solo_pilots(market, seller)

    async def refuse_late_rounds(request):
        is_late = request.round_index >= 5
        return messages.Refusal(messages.RefusalCode.BUDGET_EXCEEDED) if is_late else None

    seller.logistic_step, seller.overrides[TrainingRound] = -step, refuse_late_rounds
    truncated = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    seller.logistic_step, seller.overrides = step, {}
    repeated = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert (truncated.status, repeated.status) == ("voided", "settled")
    assert len(seller.opened_sessions) == 4
    assert await reports.count_failures(market.nodes[0].store, seller.seller_id) == 0


async def wait_for_heartbeat(market, seller):
    """Wait until the node has the seller's current policy and the harness's current budget."""
    expected = messages.Heartbeat(seller.commitment_id, seller.policy, harness.BUDGET)
    await wait_until(
        lambda: market.nodes[0].presence.sellers[seller.seller_id].heartbeat == expected
    )


@run_with_market(outcome_audit_share=1.0)
async def test_withheld_approval_voids_an_audited_payment_until_it_is_given(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    seller.logistic_step = build_step(market)
    await wait_for_solo_pilots(market, seller)

    void_reasons = []
    for policy in (TRAINING_ONLY, messages.Policy(), TRAINING_ONLY):
        seller.policy = policy
        await wait_for_heartbeat(market, seller)
        payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
        void_reasons.append(payment.void_reason)

    assert void_reasons == ["purpose_not_approved", None, "purpose_not_approved"]
    assert await reports.count_failures(market.nodes[0].store, seller.seller_id) == 0


@pytest.mark.parametrize("has_stored_shortfall", [True, False])
@run_with_market(outcome_audit_share=1.0)
async def test_reported_empty_budget_waives_no_audit(market, monkeypatch, has_stored_shortfall):
    seller, task_id = await market.add_listed_seller(), await create_task(market, 1 - LABELS)
    seller.logistic_step = 30 * build_step(market, 1 - LABELS)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = -seller.logistic_step
    if has_stored_shortfall:
        await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    spent = msgspec.structs.replace(harness.BUDGET, pilot_rho=0.0, fresh_pilot_rho=0.0)
    monkeypatch.setattr(harness, "BUDGET", spent)
    await wait_for_heartbeat(market, seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == "outcome_audit_failed"
    assert len(seller.opened_sessions) == 2 + has_stored_shortfall


@pytest.mark.parametrize(
    ("fault", "expected_failure_count", "expected_state"),
    [("both_tasks", 1, "locked"), ("buyer_task", 0, "listed"), ("refusal", 0, "listed")],
)
@run_with_market(outcome_audit_share=1.0)
async def test_failed_outcome_audit_voids_the_payment_and_only_the_operator_task_marks_the_seller(
    market, fault, expected_failure_count, expected_state
):
    # With inverted labels, the buyer's task prefers the pilot that the operator's task rejects.
    labels = 1 - LABELS if fault == "buyer_task" else LABELS
    seller, task_id = await market.add_listed_seller(), await create_task(market, labels)
    seller.logistic_step = 30 * build_step(market, labels)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = -seller.logistic_step
    if fault == "refusal":
        refusal = messages.Refusal(messages.RefusalCode.BUDGET_EXCEEDED)
        seller.overrides[OpenTraining] = reply_with(refusal)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert (payment.status, payment.void_reason) == ("voided", "outcome_audit_failed")
    store = market.nodes[0].store
    (report,) = (await reports.list_failed_reports(store, None, 100)).items
    assert (report.kind, report.payment_id) == ("outcome", payment.payment_id)
    assert await reports.count_failures(store, seller.seller_id) == expected_failure_count
    assert (await market.get_status(seller)).state == expected_state


@pytest.mark.parametrize(
    ("realized_gain", "expected_refunds"),
    [
        (9.0, {}),
        (5.95, {}),
        (5.0, {"a": 75, "b": 25}),
        (2.0, {"a": 300, "b": 60}),
        (-3.0, {"a": 300, "b": 60}),
    ],
)
def test_refund_is_the_undelivered_share_above_the_reserve(realized_gain, expected_refunds):
    lines = [
        SimpleNamespace(seller_id="a", amount_cents=300, reserve_cents=0),
        SimpleNamespace(seller_id="b", amount_cents=100, reserve_cents=40),
    ]
    quote = SimpleNamespace(priced_gain=4.0, lines=lines, price_cents=400, list_price_cents=400)

    assert compute_refunds(quote, realized_gain - 2.0) == expected_refunds


@pytest.mark.parametrize(("marginal_gain", "expected_cents"), [(11.0, 10), (10.0, 20), (5.0, 20)])
def test_shortfall_after_credit_is_refunded_at_the_tariff(marginal_gain, expected_cents):
    lines = [SimpleNamespace(seller_id="a", amount_cents=20, reserve_cents=0)]
    quote = SimpleNamespace(priced_gain=12.0, lines=lines, price_cents=20, list_price_cents=120)

    assert compute_refunds(quote, marginal_gain) == {"a": expected_cents}


@pytest.mark.parametrize(
    "error",
    [
        worker_pool._build_crash_error(worker_process.WorkerMemoryError(), abs, 1),
        worker_pool._build_crash_error(worker_process.WorkerExitedError(), abs, 2),
        MemoryError(),
    ],
    ids=["failed_allocation", "killed_workers", "node_process"],
)
@run_with_market()
async def test_memory_shortage_is_no_build_failure(market, build_errors, monkeypatch, error):
    errors = [error] * (purchases.MAX_BUILD_FAILURE_COUNT + 1)
    build_model = model_building.ModelBuilder.build_model

    async def fail_or_build_model(*arguments):
        if errors:
            raise errors.pop()
        return await build_model(*arguments)

    monkeypatch.setattr(model_building.ModelBuilder, "build_model", fail_or_build_model)
    seller, task_id = await market.add_listed_seller(), await create_task(market)

    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)

    await wait_for_release(market, payment)
    purchase = await purchases.PurchaseStore(market.nodes[0].store).get_purchase(payment.payment_id)
    assert (errors, purchase.build_failure_count, purchase.is_failed) == ([], 0, False)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="any exit counts as a shortage")
@pytest.mark.usefixtures("build_errors")
@run_with_market()
async def test_build_that_always_crashes_its_worker_is_refunded_after_five_attempts(
    market, monkeypatch
):
    pool = worker_pool.WorkerPool(worker_count=1, max_queue_seconds=60.0, metrics=NodeMetrics())
    program = "import resource as r, signal; r.setrlimit(r.RLIMIT_CORE, (0, 0)); "
    async with pool.start_workers():
        with pytest.raises(WorkerCrashError) as crash:
            await pool.run_job(exec, program + "signal.raise_signal(signal.SIGSEGV)", {})
    build_model = AsyncMock(side_effect=crash.value)
    monkeypatch.setattr(model_building.ModelBuilder, "build_model", build_model)

    payment = await market.pay_quote([await market.add_listed_seller()])

    async def get_refunded_cents():
        return (await market.ledger.get_payment(payment.payment_id)).refunded_cents

    async def has_ended():
        has_extra_attempt = build_model.call_count > purchases.MAX_BUILD_FAILURE_COUNT
        return has_extra_attempt or await get_refunded_cents()

    await wait_until(has_ended)
    assert await get_refunded_cents() == LINE_CENTS
