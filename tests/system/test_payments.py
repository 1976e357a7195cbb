"""Payments through real exchange and seller processes."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lattice_exchange.client import PaymentError, verify_receipt
from lattice_exchange.simulation.tampering import change_committed_record
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    get_balances,
    get_seller_status,
    reissue_commitment,
)
from testing.waiting import wait_until

MIX = ["s0000", "s0001"]
TAMPERING_SELLER_ID = "s0002"
RETRY_COUNT = 12


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # A paused seller keeps a payment in escrow for as long as a test needs.
    market_settings = {"audit_timeout_seconds": 300.0, "random_audit_interval_seconds": 1e9}
    with create_test_cluster(
        tmp_path_factory.mktemp("payments"),
        seller_count=3,
        node_count=2,
        worker_count=1,
        exchange_settings={"market": market_settings},
    ) as cluster:
        yield cluster


@pytest.fixture
def buyer_id(cluster):
    return admit_new_buyer(cluster)


@pytest.fixture
def client(cluster, buyer_id):
    cluster.start()  # Waits until every node has seen the changes of earlier tests.
    with cluster.create_client(buyer_id) as client:
        yield client


def request_complete_quote(cluster, client, seller_ids):
    quote = client.request_quote(create_buyer_task(cluster, client), seller_ids, require_all=True)
    assert [line.seller_id for line in sorted(quote.lines, key=str)] == seller_ids
    assert all(line.amount_cents > 0 for line in quote.lines)
    return quote


@pytest.mark.parametrize("distinct_key_count", [1, RETRY_COUNT])
def test_concurrent_retries_debit_once_and_the_debit_equals_the_credits(
    cluster, client, buyer_id, distinct_key_count
):
    quote = request_complete_quote(cluster, client, MIX)
    balances_before = get_balances(cluster)

    def settle_quote(index):
        api_url = cluster.state.api_urls[index % 2]
        with cluster.create_client(buyer_id, api_urls=api_url) as retrying_client:
            key = f"{quote.quote_id}-{index // 2 % distinct_key_count}"
            return retrying_client.settle_quote(quote, idempotency_key=key)

    with ThreadPoolExecutor(RETRY_COUNT) as pool:
        payments = list(pool.map(settle_quote, range(RETRY_COUNT)))

    assert {(p.payment_id, p.status, p.amount_cents) for p in payments} == {
        (payments[0].payment_id, "settled", quote.price_cents)
    }
    assert sum(line.amount_cents for line in quote.lines) == quote.price_cents
    receipt = verify_receipt(payments[0].receipt, client.get_public_key(), client.get_key_ring())
    assert (receipt.quote_id, receipt.amount_cents) == (quote.quote_id, quote.price_cents)

    refunded_cents = client.wait_for_delivery(payments[0]).refunded_cents
    changes = {id_: cents - balances_before[id_] for id_, cents in get_balances(cluster).items()}
    assert changes[buyer_id] == refunded_cents - quote.price_cents
    assert sum(changes[seller_id] for seller_id in MIX) == -changes[buyer_id]
    assert sum(changes.values()) == 0
    assert client.get_account().held_cents == 0


def test_commitment_replaced_before_the_hold_is_refused(cluster, client):
    quote = request_complete_quote(cluster, client, MIX)
    balances_before = get_balances(cluster)

    new_commitment_id = reissue_commitment(cluster, MIX[0])

    with pytest.raises(PaymentError) as error:
        client.settle_quote(quote, idempotency_key="replaced-before-hold")
    assert (error.value.code, error.value.seller_id) == ("commitment_replaced", MIX[0])
    assert get_balances(cluster) == balances_before
    assert client.get_account().held_cents == 0
    cluster.start()
    new_quote = request_complete_quote(cluster, client, MIX[:1])
    assert new_quote.lines[0].commitment_id == new_commitment_id


def test_commitment_replaced_between_hold_and_payout_voids_the_payment(cluster, client):
    quote = request_complete_quote(cluster, client, MIX)
    account_before, balances_before = client.get_account(), get_balances(cluster)

    cluster.signal_process(MIX[1], signal.SIGSTOP)
    try:
        assert client.submit_payment(quote, "replaced-after-hold").status == "held"
        assert client.get_account().held_cents == quote.price_cents
        reissue_commitment(cluster, MIX[0])
    finally:
        cluster.signal_process(MIX[1], signal.SIGCONT)
    payment = client.settle_quote(quote, "replaced-after-hold")

    assert (payment.status, payment.void_reason) == ("voided", "commitment_replaced")
    assert payment.void_seller_id == MIX[0]
    assert client.get_account() == account_before
    assert get_balances(cluster) == balances_before


def test_changed_record_voids_the_payment_and_no_seller_is_credited(cluster, client):
    quote = request_complete_quote(cluster, client, [MIX[0], TAMPERING_SELLER_ID])
    account_before, balances_before = client.get_account(), get_balances(cluster)

    change_committed_record(Path(cluster.state.get_process(TAMPERING_SELLER_ID).data_directory))
    payment = client.settle_quote(quote, "changed-record")

    assert (payment.status, payment.void_reason) == ("voided", "audit_failed")
    assert (payment.void_seller_id, payment.task_id) == (TAMPERING_SELLER_ID, quote.task_id)
    assert f"{TAMPERING_SELLER_ID} failed its possession audit" in payment.void_message
    assert client.get_account() == account_before
    assert get_balances(cluster) == balances_before
    assert get_seller_status(cluster, TAMPERING_SELLER_ID).state == "delisted"
    assert get_seller_status(cluster, MIX[0]).state == "listed"


def test_random_audit_delists_a_changed_record_without_any_payment(tmp_path):
    settings = {"market": {"random_audit_interval_seconds": 1.0}}
    with (
        create_test_cluster(
            tmp_path, seller_count=2, wait_for_pilots=False, exchange_settings=settings
        ) as cluster,
        cluster.create_operator_client() as operator,
        cluster.create_seller_client("s0001") as honest_seller,
    ):
        change_committed_record(Path(cluster.state.get_process("s0000").data_directory))

        (report,) = wait_until(lambda: list(operator.iterate_failed_audits()), "an audit fails")
        honest_reports = wait_until(
            lambda: [r for r in honest_seller.iterate_audits() if r.kind == report.kind],
            "the honest seller is audited too",
        )

        assert (report.seller_id, report.payment_id) == ("s0000", None)
        assert get_seller_status(cluster, "s0000").state == "delisted"
        assert {report.outcome for report in honest_reports} == {"passed"}
        assert honest_seller.get_status().state == "listed"
