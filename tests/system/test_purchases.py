"""What a buyer is offered, pays and receives over several purchases, on a running cluster."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import msgspec
import numpy as np
import pandas as pd
import pytest

from lattice_exchange.client import PaymentError
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.formatting import format_cents
from lattice_exchange.protocol.tls import create_anonymous_context
from lattice_exchange.simulation.market_directory import write_table
from testing.cli import run_lattice
from testing.clusters import (
    create_buyer_task,
    create_test_cluster,
    reissue_commitment,
    shift_training_set,
)

SELLER_IDS = ["s0000", "s0001", "s0002"]
HARMFUL_ID = "s0003"


def read_rows(path):
    with np.load(path) as table:
        return table["features"].astype(np.float32), table["labels"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = create_test_cluster(
        tmp_path_factory.mktemp("purchases"), seller_count=4, node_count=2, worker_count=1
    )
    path = cluster.market.get_seller_path(HARMFUL_ID)
    features, labels = read_rows(path)
    write_table(path, [(features, 1 - labels)], shape=features.shape, dtype="float16")
    with cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    cluster.start()  # Waits until every node has seen the changes of earlier tests.
    with cluster.create_client("b0000") as client:
        yield client


@pytest.fixture(scope="module")
def unused_train_sets(cluster):
    features, labels = read_rows(cluster.market.get_buyer_path("b0000", "train"))
    return ((shift_training_set(features, seed), labels) for seed in range(len(labels)))


@pytest.fixture
def train(unused_train_sets):
    """A training set whose lineage has no purchase."""
    return next(unused_train_sets)


@pytest.fixture
def task(cluster, client, train):
    return create_buyer_task(cluster, client, train=train)


def run_buyer_command(cluster, *arguments):
    environment = {
        "LATTICE_API_URLS": cluster.state.api_urls[0],
        "LATTICE_API_KEY": cluster.state.buyer_api_keys["b0000"],
        "LATTICE_CA_FILE": cluster.state.ca_file,
    }
    return run_lattice("buyer", *arguments, check=False, environment=environment)


def test_the_offered_gain_is_that_of_the_sellers_that_are_sold(client, task):
    alone = client.request_quote(task, SELLER_IDS[:1])

    quote = client.request_quote(task, [SELLER_IDS[0], HARMFUL_ID])

    assert quote.lines == alone.lines
    assert quote.get_offered_gain() == (alone.predicted_gain, alone.gain_interval)
    assert quote.predicted_gain < quote.offered_gain - 3
    assert quote.deliverable_interval[0] < quote.deliverable_gain < quote.deliverable_interval[1]
    assert quote.priced_gain <= quote.deliverable_gain - quote.free_alternative.gain + 0.11


def test_a_small_budget_is_told_the_cheapest_price(cluster, client, task):
    quote = client.request_quote(task, [*SELLER_IDS, HARMFUL_ID], budget_cents=1)

    prices = [client.request_quote(task, [seller_id]).price_cents for seller_id in SELLER_IDS]
    assert (quote.no_sale_reason, quote.cheapest_price_cents) == ("over_budget", min(prices))
    assert [seller.reason for seller in quote.omitted] == ["over_budget"] * 3 + ["no_gain"]
    assert client.request_quote(task, budget_cents=min(prices)).lines
    output = run_buyer_command(cluster, "quote", task.task_id, "--budget-cents", 1).stdout
    assert f"cheapest offer, which costs {format_cents(min(prices))}" in output


def test_a_search_names_unsold_candidates_and_only_counts_the_whole_market(client, task):
    named = client.request_quote(task, SELLER_IDS, max_seller_count=1)
    unnamed = client.request_quote(task, max_seller_count=1)

    assert sorted(seller.seller_id for seller in [*named.lines, *named.omitted]) == SELLER_IDS
    assert named.omitted_counts == {"not_selected": 2}
    assert (unnamed.omitted, sum(unnamed.omitted_counts.values())) == ([], 3)


def test_concurrent_quotes_for_one_mix_are_paid_once(cluster, client, task):
    quotes = [client.request_quote(task, SELLER_IDS[:2]) for _ in range(6)]
    balance_cents = client.get_account().available_cents

    def settle_quote(index):
        with cluster.create_client("b0000", api_urls=cluster.state.api_urls[index % 2]) as other:
            try:
                return other.settle_quote(quotes[index])
            except PaymentError as error:
                return error

    with ThreadPoolExecutor(len(quotes)) as pool:
        results = list(pool.map(settle_quote, range(len(quotes))))

    errors = [result for result in results if isinstance(result, PaymentError)]
    (payment,) = [result for result in results if result not in errors]
    assert {(x.code, x.payment_id) for x in errors} == {("already_purchased", payment.payment_id)}
    paid_cents = payment.amount_cents - client.wait_for_delivery(payment).refunded_cents
    assert client.get_account().available_cents == balance_cents - paid_cents


def test_a_repeat_is_refused_after_a_reissue_and_for_a_renamed_task(cluster, client, task, train):
    reordered = tuple(array[::-1] for array in train)
    renamed = create_buyer_task(cluster, client, train=reordered, name="again")
    stale_quote = client.request_quote(renamed, SELLER_IDS[:1])
    payment = client.settle_quote(client.request_quote(task, SELLER_IDS[:1]))
    delivery = client.wait_for_delivery(payment)
    reissue_commitment(cluster, SELLER_IDS[0])
    cluster.start()

    quote = client.request_quote(renamed, SELLER_IDS[:1])

    assert (quote.price_cents, quote.no_sale_reason) == (0, "already_purchased")
    assert quote.free_alternative.payment_id == payment.payment_id
    assert quote.free_alternative.gain == pytest.approx(delivery.realized_gain, abs=0.11)
    assert payment.payment_id in run_buyer_command(cluster, "pay", quote.quote_id).stderr
    response = httpx.post(
        f"{cluster.state.api_urls[0]}/v1/payments",
        json=msgspec.to_builtins(PaymentRequest(stale_quote.signed, "repeat")),
        headers={"Authorization": f"Bearer {cluster.state.buyer_api_keys['b0000']}"},
        verify=create_anonymous_context(cluster.state.ca_file),
        trust_env=False,
        timeout=None,
    )
    error = response.json()
    assert (response.status_code, error["code"]) == (409, "already_purchased")
    assert (error["seller_id"], error["payment_id"]) == (SELLER_IDS[0], payment.payment_id)
    assert client.request_quote(task, SELLER_IDS[:1], ignore_purchases=True).lines


def sort_sellers(client, task):
    """Return the weakest first. Privacy noise can leave the others nothing to add to the best."""
    return sorted(SELLER_IDS, key=lambda key: client.request_quote(task, [key]).deliverable_gain)


def test_a_later_task_pays_the_marginal_gain_for_a_model_from_all_purchases(
    cluster, client, task, unused_train_sets
):
    seller_ids = sort_sellers(client, task)
    first_quote = client.request_quote(task, seller_ids[:1])
    first = client.wait_for_delivery(client.settle_quote(first_quote))
    later_task = create_buyer_task(cluster, client, train=next(unused_train_sets), builds_on=task)
    at_once = client.request_quote(later_task, seller_ids[:2], ignore_purchases=True)

    quote = client.request_quote(later_task, seller_ids[1:2])
    payment = client.settle_quote(quote)

    assert [(x.seller_id, x.payment_id) for x in quote.purchased_sellers] == [
        (seller_ids[0], first.payment_id)
    ]
    assert (quote.offered_gain, quote.deliverable_gain) == (
        at_once.offered_gain,
        at_once.deliverable_gain,
    )
    # The tasks have different baselines.
    first_gain = first.realized_gain + first_quote.baseline_score - quote.baseline_score
    assert 1 < quote.priced_gain <= at_once.deliverable_gain - first_gain + 1
    features, labels = read_rows(cluster.market.get_buyer_path("b0000", "validation"))
    reversed_columns = pd.DataFrame(features).add_prefix("f").iloc[:, ::-1]
    score = 100 * client.fetch_estimator(payment).score(reversed_columns, labels)
    assert score - quote.baseline_score >= at_once.deliverable_gain - 0.11


def test_quotes_that_ignore_each_other_cost_together_only_their_joint_gain(
    cluster, client, task, train
):
    # The second seller added 2.6 points or more in 75 draws of privacy noise. The third adds less.
    seller_ids = sort_sellers(client, task)[:2]
    quotes = [client.request_quote(task, mix) for mix in (seller_ids[:1], seller_ids)]
    quoted_cents = {line.seller_id: line.amount_cents for line in quotes[1].lines}[seller_ids[1]]

    payments = list(map(client.settle_quote, quotes))
    first, second = map(client.wait_for_delivery, payments)

    with cluster.create_client("b0001") as other:
        same_task = create_buyer_task(cluster, other, train=train)
        other.wait_for_delivery(other.settle_quote(other.request_quote(same_task, seller_ids[:1])))
        sequential = other.request_quote(same_task, seller_ids)
    assert second.free_gain == first.realized_gain
    assert second.realized_gain >= quotes[1].deliverable_gain - 0.11
    expected_cents = min(sequential.price_cents, quoted_cents)
    assert payments[1].amount_cents - second.refunded_cents == expected_cents
    # A training job can add to the realized gain, and is not priced.
    assert 1 < sequential.priced_gain <= second.realized_gain - first.realized_gain + 0.11
    # The price cap, which the buyer does not see, was 10.6 points or more in 35 draws.
    margin = sequential.deliverable_gain - sequential.free_gain
    assert sequential.priced_gain > min(margin - 0.31, 7)
    assert second.refunded_cents > 0
