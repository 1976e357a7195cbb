"""Killed and paused processes cost availability, and nothing that was confirmed."""

import signal

import pytest

from lattice_exchange.client import UnavailableError
from lattice_exchange.protocol.api_operator import SettingsUpdate
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    get_balances,
    get_seller_status,
)
from testing.waiting import wait_until

SELLER_IDS = ["s0000", "s0001"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_test_cluster(
        tmp_path_factory.mktemp("process-faults"),
        seller_count=2,
        exchange_settings={"market": {"audit_timeout_seconds": 300.0}},
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    cluster.start()
    with cluster.create_client(admit_new_buyer(cluster), retry_seconds=120.0) as client:
        yield client


def read_seller_records(cluster):
    statuses = [get_seller_status(cluster, seller_id) for seller_id in SELLER_IDS]
    return [(s.commitment_id, s.completed_pilot_count, s.remaining_budget) for s in statuses]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_unavailable_seller_gives_a_partial_quote(cluster, client, signal_number):
    task = create_buyer_task(cluster, client)
    healthy_quote = client.request_quote(task, ["s0000"])

    def request_partial_quote():
        # The seller stays down throughout, so a quote that waited for it would never return.
        quote = client.request_quote(task, SELLER_IDS)
        return quote if quote.status == "partial" else None

    cluster.signal_process("s0001", signal_number)
    try:
        quote = wait_until(request_partial_quote, "the seller is omitted")
        with pytest.raises(UnavailableError) as error:
            client.request_quote(task, SELLER_IDS, require_all=True)
    finally:
        cluster.signal_process("s0001", signal.SIGCONT)

    assert error.value.code == "seller_unavailable"
    assert [seller.seller_id for seller in quote.omitted] == ["s0001"]
    assert quote.omitted[0].reason in ("offline", "presence_unconfirmed", "unresponsive")
    assert error.value.message.endswith(("(offline)", "(unresponsive)"))  # After the SDK's retries.
    assert (quote.lines, quote.predicted_gain) == (
        healthy_quote.lines,
        healthy_quote.predicted_gain,
    )
    cluster.start()
    assert client.request_quote(task, SELLER_IDS).status == "complete"


@pytest.mark.parametrize("process_ids", [["exchange-0"], SELLER_IDS, ["exchange-0", *SELLER_IDS]])
def test_kill_and_restart_loses_no_payment_commitment_or_spent_budget(cluster, client, process_ids):
    task = create_buyer_task(cluster, client)
    payment = client.settle_quote(client.request_quote(task, SELLER_IDS))
    assert payment.status == "settled"
    delivery = client.wait_for_delivery(payment)
    payment = client.get_payment(payment)
    with cluster.create_operator_client() as operator:  # Credit would cover the same price.
        cents_per_point = 2 * operator.get_settings().cents_per_point
        operator.update_settings(SettingsUpdate(cents_per_point=cents_per_point))
    unpaid_quote = client.request_quote(task, SELLER_IDS)
    assert min(payment.amount_cents, unpaid_quote.price_cents) > 0
    balances, seller_records = get_balances(cluster), read_seller_records(cluster)
    assert all(budget["spent_epsilon"] > 0 for _, _, budget in seller_records)

    for process_id in process_ids:
        cluster.kill_process(process_id)
    cluster.start()

    assert client.get_payment(payment) == payment
    assert client.get_delivery(payment) == delivery
    assert get_balances(cluster) == balances
    assert read_seller_records(cluster) == seller_records
    later_payment = client.settle_quote(unpaid_quote)
    assert later_payment.status == "settled"
    client.wait_for_delivery(later_payment)


def test_payment_held_when_the_exchange_is_killed_settles_once_after_restart(cluster, client):
    quote = client.request_quote(create_buyer_task(cluster, client), ["s0000"])
    assert quote.price_cents > 0
    available_cents = client.get_account().available_cents
    cluster.signal_process("s0000", signal.SIGSTOP)
    try:
        held_payment = client.submit_payment(quote, "interrupted")
        cluster.kill_process("exchange-0")
    finally:
        cluster.signal_process("s0000", signal.SIGCONT)
    cluster.start()

    payment = wait_until(
        lambda: (found := client.get_payment(held_payment)).status != "held" and found,
        "the restarted node finishes the payment without a retry",
    )

    assert (held_payment.status, payment.status) == ("held", "settled")
    refunded_cents = client.wait_for_delivery(payment).refunded_cents
    account = client.get_account()
    assert account.available_cents == available_cents - quote.price_cents + refunded_cents
    assert account.held_cents == 0
