"""Work resumes or moves when a node lacks memory, disk space or workers."""

import asyncio
import errno

import pytest

from lattice_exchange.exchange.audits import outcome
from lattice_exchange.exchange.errors import WorkerOutOfMemoryError
from lattice_exchange.exchange.gateway import gateway
from lattice_exchange.exchange.http import readiness
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.workers import worker_pool
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import (
    GatewayNotice,
    ManifestOffer,
    hash_manifest,
)
from tests.exchange.market.harness import run_with_market, wait_until
from tests.exchange.market.purchases.test_audit_verdicts import (  # noqa: F401
    add_piloted_seller,
    allow_jobs_and_audits_on_small_tables,
)
from tests.exchange.market.purchases.test_delivery import (
    RELIES_ON_PILOTS,
    build_step,
    create_task,
    wait_for_delivery,
    wait_for_solo_pilots,
    withhold_reference_set_from_free_models,  # noqa: F401
)

SHORTAGES = {
    "memory": lambda: WorkerOutOfMemoryError("the job exhausted a worker's memory"),
    "disk": lambda: OSError(errno.ENOSPC, "No space left on device"),
    "workers": lambda: LatticeError(ErrorCode.UNAVAILABLE, "no worker can start"),
}
BACKGROUND_FUNCTION_NAMES = {"verify_answer", "initialize_pilot", "compare_pilots", "select_model"}


def fail_jobs(node, create_error, should_fail):
    async def run_job(function, *arguments):
        if should_fail(function):
            raise create_error()
        return await asyncio.to_thread(function, *arguments)

    node.workers.run_job = node.workers.run_urgent = run_job


def remove_workers(node):
    node.workers._failed_start_counts[:] = [worker_pool._MAX_FAILED_START_COUNT]


def is_advised_to_fail_over(seller):
    return any(notice.is_isolated for notice in seller.list_requests(GatewayNotice)[-1:])


@pytest.mark.parametrize("shortage", SHORTAGES)
@run_with_market(outcome_audit_share=1.0)
async def test_enrollment_pilots_audit_and_delivery_each_outlast_a_shortage(market, shortage):
    remaining_names = set(BACKGROUND_FUNCTION_NAMES)

    def should_fail(function):
        is_first_call = function.__name__ in remaining_names
        remaining_names.discard(function.__name__)
        return is_first_call

    fail_jobs(market.nodes[0], SHORTAGES[shortage], should_fail)

    seller, task_id = await market.add_seller(), await create_task(market)
    manifest = seller.commit_table()
    await seller.send_request(ManifestOffer(manifest))
    session = market.nodes[0].router.sessions[seller.seller_id]
    await wait_until(lambda: hash_manifest(manifest) not in session.tasks)
    await seller.enroll_table(manifest)  # A clinic repeats an offer that has no verdict.
    await market.wait_for_reason(seller, None)
    seller.logistic_step = 30 * build_step(market)
    await wait_for_solo_pilots(market, seller)
    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    assert payment.status == "settled"
    await wait_for_delivery(market, payment)

    purchase = await PurchaseStore(market.nodes[0].store).get_purchase(payment.payment_id)
    assert (purchase.build_failure_count, remaining_names) == (0, set())
    assert set(seller.computed_rounds.values()) == {1}


@pytest.mark.parametrize("shortage", SHORTAGES)
@run_with_market(outcome_audit_share=1.0)
async def test_peer_settles_a_payment_that_the_sweeping_node_cannot_audit(market, shortage):
    seller, quote_fields = await add_piloted_seller(market)
    impaired = market.nodes[0]
    await wait_until(lambda: impaired.store.get_document("lease/payments"))
    await market.start_node()
    await market.wait_for_reason(seller, None)
    fail_jobs(impaired, SHORTAGES[shortage], lambda function: function is outcome.compare_pilots)

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.status == "settled"


@run_with_market(node_count=2)
async def test_gateway_without_workers_advises_a_failover_only_to_a_healthy_peer(
    market, monkeypatch
):
    monkeypatch.setattr(gateway, "_FAILOVER_SHORTAGE_SECONDS", 0.0)
    seller = await market.add_listed_seller(node_index=0)

    remove_workers(market.nodes[0])
    await wait_until(lambda: is_advised_to_fail_over(seller))
    remove_workers(market.nodes[1])
    await wait_until(lambda: not is_advised_to_fail_over(seller))

    await seller.connect_to_gateway(1)
    await market.wait_for_reason(seller, None)


@run_with_market()
async def test_full_disk_is_announced_until_it_has_space(market, monkeypatch):
    presence = market.nodes[0].presence

    with monkeypatch.context() as patch:
        patch.setattr(readiness, "MIN_FREE_BYTES", 2**62)
        await market.nodes[0].announce_shortage()
        assert presence.build_announcements().has_shortage
    await market.nodes[0].announce_shortage()

    assert not presence.build_announcements().has_shortage
