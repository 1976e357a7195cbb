"""What a buyer is offered, pays and receives over several purchases, on a running cluster."""

import asyncio
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

from lattice_exchange.client import InputError, PaymentError, RateLimitError
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.simulation.market_directory import write_table
from testing.cli import run_lattice
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    reissue_commitment,
)
from testing.waiting import wait_until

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
def buyer_id(cluster):
    return admit_new_buyer(cluster)


@pytest.fixture
def client(cluster, buyer_id):
    cluster.start()  # Waits until every node has seen the changes of earlier tests.
    with cluster.create_client(buyer_id) as client:
        yield client


@pytest.fixture
def task(cluster, client):
    return create_buyer_task(cluster, client)


def run_buyer_command(cluster, buyer_id, *arguments):
    environment = {
        "LATTICE_API_URLS": cluster.state.api_urls[0],
        "LATTICE_API_KEY": cluster.state.buyer_api_keys[buyer_id],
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


def test_a_small_budget_is_told_the_cheapest_price(cluster, client, buyer_id, task):
    quote = client.request_quote(task, [*SELLER_IDS, HARMFUL_ID], budget_cents=1)

    prices = [client.request_quote(task, [seller_id]).price_cents for seller_id in SELLER_IDS]
    assert (quote.no_sale_reason, quote.cheapest_price_cents) == ("over_budget", min(prices))
    assert [seller.reason for seller in quote.omitted] == ["over_budget"] * 3 + ["no_gain"]
    assert client.request_quote(task, budget_cents=min(prices)).lines
    output = run_buyer_command(cluster, buyer_id, "quote", task.task_id, "--budget-cents", 1).stdout
    assert f"cheapest offer, which costs {format_cents(min(prices))}" in output


def test_a_search_names_unsold_candidates_and_only_counts_the_whole_market(client, task):
    named = client.request_quote(task, SELLER_IDS, max_seller_count=1)
    unnamed = client.request_quote(task, max_seller_count=1)

    assert sorted(seller.seller_id for seller in [*named.lines, *named.omitted]) == SELLER_IDS
    assert named.omitted_counts == {"not_selected": 2}
    assert (unnamed.omitted, sum(unnamed.omitted_counts.values())) == ([], 3)


def test_concurrent_quotes_for_one_mix_are_paid_once(cluster, client, buyer_id, task):
    quotes = [client.request_quote(task, SELLER_IDS[:2]) for _ in range(6)]
    balance_cents = client.get_account().available_cents

    def settle_quote(index):
        with cluster.create_client(buyer_id, api_urls=cluster.state.api_urls[index % 2]) as other:
            try:
                return other.settle_quote(quotes[index])
            except PaymentError as error:
                return error

    with ThreadPoolExecutor(len(quotes)) as pool:
        results = list(pool.map(settle_quote, range(len(quotes))))

    errors = [result for result in results if isinstance(result, PaymentError)]
    (payment,) = [result for result in results if result not in errors]
    assert {error.code for error in errors} == {"quote_outdated"}
    paid_cents = payment.amount_cents - client.wait_for_delivery(payment).refunded_cents
    assert client.get_account().available_cents == balance_cents - paid_cents


def test_a_repeat_is_free_after_a_reissue_and_within_its_quota(cluster, client, buyer_id, task):
    first_quote, stale_quote = (client.request_quote(task, SELLER_IDS[:2]) for _ in range(2))
    first = client.wait_for_delivery(client.settle_quote(first_quote))
    assert (
        "quote_outdated" in run_buyer_command(cluster, buyer_id, "pay", stale_quote.quote_id).stderr
    )
    reissue_commitment(cluster, SELLER_IDS[0])
    with cluster.create_operator_client() as operator:
        operator.update_party(buyer_id, quota=Quota(free_deliveries_per_day=1))
    cluster.start()
    account, renamed = client.get_account(), create_buyer_task(cluster, client, name="again")

    quote = client.request_quote(renamed, SELLER_IDS[:2])
    repeat = client.wait_for_delivery(client.settle_quote(quote))

    assert (quote.price_cents, quote.list_price_cents) == (0, first_quote.price_cents)
    assert (repeat.realized_gain, client.get_account()) == (first.realized_gain, account)
    with pytest.raises(RateLimitError, match="free_deliveries_per_day=1"):
        client.settle_quote(client.request_quote(task, SELLER_IDS[:2]))


def test_a_growing_mix_costs_in_total_what_its_last_model_costs(cluster, client, buyer_id, task):
    # The weakest is first, because privacy noise can leave the others nothing to add to the best.
    seller_ids = sorted(SELLER_IDS, key=lambda key: client.request_quote(task, [key]).price_cents)
    at_once, first = (client.request_quote(task, seller_ids[:count]) for count in (2, 1))
    client.wait_for_delivery(client.settle_quote(first))
    free_search = client.request_quote(task, budget_cents=0)

    quote = client.request_quote(task, seller_ids[:2])
    payment = client.settle_quote(quote)

    assert (free_search.price_cents, free_search.credits[seller_ids[0]]) == (0, first.price_cents)
    assert first.price_cents + quote.price_cents == quote.list_price_cents == at_once.price_cents
    features, labels = read_rows(cluster.market.get_buyer_path("b0000", "validation"))
    reversed_columns = pd.DataFrame(features).add_prefix("f").iloc[:, ::-1]
    score = 100 * client.fetch_estimator(payment).score(reversed_columns, labels)
    assert score - quote.baseline_score >= at_once.deliverable_gain - 0.11
    credits = client.get_credits()
    assert (sorted(credits), sum(credits.values())) == (sorted(seller_ids[:2]), at_once.price_cents)
    assert json.loads(run_buyer_command(cluster, buyer_id, "credits", "--json").stdout) == [
        {"seller_id": key, "credit_cents": cents} for key, cents in credits.items()
    ]


def test_provenance_names_the_model_and_its_audits_and_verifies_offline(
    cluster, client, buyer_id, task, tmp_path
):
    payment = client.settle_quote(client.request_quote(task, SELLER_IDS[:2]))
    client.download_model(payment, model_path := tmp_path / "model.npz")

    provenance = client.get_provenance(payment)

    assert provenance.model_sha256 == hashlib.sha256(model_path.read_bytes()).hexdigest()
    assert provenance.encoder == client.get_schema().encoder
    for seller, line in zip(provenance.sellers, payment.lines, strict=True):
        with cluster.create_seller_client(line.seller_id) as clinic:
            (report,) = [x for x in clinic.iterate_audits() if x.audit_id == seller.audit_id]
        assert (report.outcome, seller.commitment_id) == ("passed", line.commitment_id)

    ring_file = tmp_path / "key-ring.json"
    ring_file.write_text(run_buyer_command(cluster, buyer_id, "key-ring").stdout)

    def verify_text(text):
        (path := tmp_path / "provenance.json").write_text(text)
        options = ("--public-key", client.get_public_key().hex(), "--model", model_path)
        return run_lattice("buyer", "verify", path, *options, "--key-ring", ring_file, check=False)

    saved = run_buyer_command(cluster, buyer_id, "provenance", payment.payment_id, "--json").stdout
    assert provenance.sellers[1].audit_id in verify_text(saved).stdout
    assert "invalid_signature" in verify_text(saved.replace(SELLER_IDS[0], HARMFUL_ID, 1)).stderr
    model_path.write_bytes(model_path.read_bytes() + b"0")
    assert "invalid_signature" in verify_text(saved).stderr
    client.download_model(payment, model_path, format="onnx")
    assert verify_text(saved).returncode == 0


def test_clinic_declines_quotes_below_its_minimum_price(cluster, buyer_id, task):
    seller_id, api_url = SELLER_IDS[0], cluster.state.api_urls[0]

    def set_min_price(cents, expected_line_count):
        config_file = cluster.state.get_process(seller_id).config_file
        run_lattice("seller", "set-min-price", cents, "--config", config_file)
        wait_until(
            lambda: len(client.request_quote(task, [seller_id]).lines) == expected_line_count,
            "the node has the minimum",
        )

    with cluster.create_client(buyer_id, api_urls=api_url) as client:
        expected = client.request_quote(task, [seller_id])
        set_min_price(expected.price_cents + 1, 0)
        quote, ranking = (
            client.request_quote(task, [seller_id]),
            client.rank_sellers(task, [seller_id]),
        )
        set_min_price(expected.price_cents, 1)
        assert client.request_quote(task, [seller_id]).lines == expected.lines
        set_min_price(0, 1)

    assert (quote.no_sale_reason, quote.status) == ("below_min_price", "complete")
    assert (quote.predicted_gain, ranking.sellers[0].price_cents) == (expected.predicted_gain, 0)


def test_target_quote_sells_a_point_of_the_curve_and_its_delivery_meets_it(cluster, client):
    features, labels = read_rows(cluster.market.get_buyer_path("b0000", "validation"))
    groups = np.resize(["north", "south"], len(labels))
    task = create_buyer_task(cluster, client, validation=(features, labels, groups))
    curve = client.request_price_curve(task)
    point = curve.find_point(curve.points[-1].price_cents - 1)
    requirements = {"target_score": point.delivered_score, "min_class_gain": 0, "min_group_gain": 1}

    quote = client.request_quote(task, budget_cents=point.price_cents, **requirements)

    assert (quote.price_cents, quote.delivered_score) == (point.price_cents, point.delivered_score)
    assert json.loads(quote.signed.payload).items() >= requirements.items()
    assert quote.build_simulation_request().min_group_gain == 1
    for other in (
        asyncio.run(client.request_quote_async(task, **requirements)),
        client.wait_for_job(client.submit_quote_job(task, **requirements)),
    ):
        assert (other.lines, other.min_class_gain, other.min_group_gain) == (quote.lines, 0, 1)
    assert asyncio.run(client.request_price_curve_async(task)) == curve
    assert client.wait_for_job(client.submit_price_curve_job(task)) == curve
    delivery = client.wait_for_delivery(client.settle_quote(quote))
    assert delivery.realized_score >= point.delivered_score
    assert min(figure.gain for figure in delivery.realized_group_gains.values()) >= 1
    assert client.request_price_curve(task).find_point(0).delivered_score >= point.delivered_score
    assert client.request_quote(task, **requirements).price_cents == 0


def test_command_line_says_why_requirements_are_not_met(cluster, buyer_id, task):
    def run_command(name, *options):
        return run_buyer_command(cluster, buyer_id, name, task.task_id, *options).stdout

    best = json.loads(run_command("price-curve", "--json"))["points"][-1]
    score, price = best["delivered_score"], format_cents(best["price_cents"])

    assert f"{score:g}" in run_command("price-curve").split()
    assert f"the best score is {score}%" in run_command("quote", "--target-score", 100)
    assert f"without them is {score}%" in run_command("quote", "--min-class-gain", 99)
    assert "needs no purchase" in run_command("quote", "--target-score", 30)
    assert f"costs {price}" in run_command("quote", "--target-score", score, "--budget-cents", 1)


def test_requirement_that_cannot_be_checked_is_never_ignored(cluster, client, buyer_id, task):
    features, labels = read_rows(cluster.market.get_buyer_path("b0000", "validation"))
    groups = np.where(np.arange(len(labels)) < 30, "small", "large")
    grouped_task = create_buyer_task(cluster, client, validation=(features, labels, groups))

    refused, sold = (
        client.request_quote(grouped_task, min_group_gain=0, allow_unchecked=allow_unchecked)
        for allow_unchecked in (False, True)
    )

    assert (refused.no_sale_reason, sold.no_sale_reason) == ("gain_withheld", None)
    assert all("withheld: subgroup small." in str(quote) for quote in (refused, sold))
    options = ("--min-group-gain", 0, "--allow-unchecked", "--json")
    process = run_buyer_command(cluster, buyer_id, "quote", grouped_task.task_id, *options)
    printed_quote = json.loads(process.stdout)
    assert (printed_quote["min_group_gain"], printed_quote["no_sale_reason"]) == (0, None)
    with pytest.raises(InputError, match="min_group_gain needs a validation set with subgroups"):
        client.request_quote(task, min_group_gain=0)
    with pytest.raises(InputError, match="target_score` is a percentage"):
        client.request_quote(task, target_score=0.9)
