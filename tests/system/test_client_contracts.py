"""Documented details of the SDK, the command line and the console, on one small cluster."""

import json
import math
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pytest
from playwright.sync_api import sync_playwright

from lattice_exchange import ErrorCode, ModelSpec
from lattice_exchange.client import AccessError, InputError, PaymentError
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.tls import create_anonymous_context
from testing.cli import run_lattice, run_lattice_json
from testing.clusters import create_buyer_task, create_test_cluster, get_seller_status
from testing.waiting import wait_until


def expect_failure(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"market": {"audit_timeout_seconds": 500.0}}
    directory = tmp_path_factory.mktemp("contracts")
    with create_test_cluster(directory, seller_count=4, exchange_settings=settings) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.create_client("b0000") as client:
        yield client


@pytest.fixture(scope="module")
def operator(cluster):
    with cluster.create_operator_client() as operator:
        yield operator


@pytest.fixture(scope="module")
def task(cluster, client):
    return create_buyer_task(cluster, client)


@pytest.fixture
def quote(client, task):
    return client.request_quote(task, ["s0000"], ignore_purchases=True)


@pytest.fixture
def page(cluster):
    """A browser tab in which the buyer is signed in."""
    with sync_playwright() as playwright:
        executable_path = shutil.which("chromium")
        browser = playwright.chromium.launch(executable_path=executable_path, env=os.environ)
        page = browser.new_page(base_url=cluster.state.api_urls[0], ignore_https_errors=True)
        page.set_default_timeout(300_000)
        page.goto("/console")
        page.get_by_label("API key").fill(cluster.state.buyer_api_keys["b0000"])
        page.get_by_role("button", name="Sign in").click()
        page.get_by_role("button", name="Sign out").wait_for()
        yield page


def test_unusual_arguments_succeed_or_raise_an_input_error(client, quote, tmp_path):
    with pytest.raises(InputError, match="Unicode"):
        client.settle_quote(quote, "caf\udce9")

    payment = client.settle_quote(quote, "k" * 255, timeout_seconds=math.inf)

    assert payment.status == "settled"
    with pytest.raises(InputError, match="directory"):
        client.download_model(payment, tmp_path)


def test_payment_during_a_pause_is_a_final_refusal(client, operator, quote):
    operator.update_settings(SettingsUpdate(settlement_paused=True))
    try:
        with pytest.raises(PaymentError, match="settlement_paused"):
            client.settle_quote(quote)
    finally:
        operator.update_settings(SettingsUpdate(settlement_paused=False))


def test_saved_files_verify_unless_a_readable_field_was_edited(cluster, quote, tmp_path):
    environment = {
        "LATTICE_API_URLS": cluster.state.api_urls[0],
        "LATTICE_API_KEY": cluster.state.buyer_api_keys["b0000"],
        "LATTICE_CA_FILE": cluster.state.ca_file,
    }
    public_key = run_lattice_json("buyer", "public-key", environment=environment)["public_key"]

    def verify_fields(fields):
        (tmp_path / "saved.json").write_text(json.dumps(fields))
        arguments = tmp_path / "saved.json", "--public-key", public_key
        return run_lattice("buyer", "verify", *arguments, check=False).returncode

    for command, name in (("show-quote", "price_cents"), ("pay", "amount_cents")):
        fields = run_lattice_json("buyer", command, quote.quote_id, environment=environment)
        assert (verify_fields(fields), verify_fields(fields | {name: 1})) == (0, 1)


@expect_failure("a receipt has only replica_count")
def test_receipt_names_the_quorum_size(client, quote):
    assert "quorum_size" in json.loads(client.settle_quote(quote).receipt.payload)


def test_estimator_predicts_the_spelling_of_the_uploaded_labels(cluster, client):
    tables = {}
    for split in ("train", "validation"):
        with np.load(cluster.market.get_buyer_path("b0000", split)) as table:
            tables[split] = table["features"], np.array(["Benign", "Malignant"])[table["labels"]]
    task = client.create_task(**tables, label_groups={"benign": [0], "malignant": [1]})

    payment = client.settle_quote(client.request_quote(task, ["s0000"], ignore_purchases=True))

    assert client.fetch_estimator(payment).classes_.tolist() == ["Benign", "Malignant"]


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="rankings use a coarser estimate")
def test_mlp_ranking_offers_the_gain_of_the_quote(cluster, client):
    task = create_buyer_task(cluster, client, model=ModelSpec("mlp", 16))
    sellers = client.rank_sellers(task).sellers

    quotes = [client.request_quote(task, [seller.seller_id]) for seller in sellers]

    assert [seller.offered_gain for seller in sellers] == [quote.offered_gain for quote in quotes]


@expect_failure("the page reads no earlier purchases")
def test_quote_whose_sellers_were_bought_since_is_not_shown_as_open(client, task, page):
    first_quote = client.request_quote(task, ["s0000"])
    client.wait_for_delivery(client.settle_quote(client.request_quote(task, ["s0000", "s0001"])))

    page.goto(f"/console/quotes/{first_quote.quote_id}")

    assert "open" not in page.get_by_role("heading", level=1).inner_text()


@expect_failure("the link discards the form")
def test_ranking_keeps_the_budget_in_the_form(task, page):
    page.goto(f"/console/tasks/{task.task_id}")
    page.get_by_label("Budget").fill("500")

    page.get_by_text("Rank all sellers").click()
    page.get_by_role("columnheader", name="Predicted gain").wait_for()

    assert page.get_by_label("Budget").input_value() == "500"


def test_spent_epsilon_does_not_fall_when_a_batch_is_erased(cluster):
    epsilon = get_seller_status(cluster, "s0003").remaining_budget["spent_epsilon"]
    config_option = "--config", cluster.state.get_process("s0003").config_file

    run_lattice("seller", "erase", "--batch", 1, *config_option)
    run_lattice("seller", "ceiling", 11, *config_option)

    def get_new_budget():
        budget = get_seller_status(cluster, "s0003").remaining_budget
        return budget.get("ceiling_epsilon") == 11 and budget

    assert wait_until(get_new_budget, "a later heartbeat arrives")["spent_epsilon"] > 0.9 * epsilon


def test_held_payment_survives_a_shutdown_and_its_void_outlives_the_quote(
    cluster, client, operator, task, monkeypatch
):
    quote = client.request_quote(task, ["s0002"], ignore_purchases=True)
    cluster.stop_process("s0002")
    payment = client.submit_payment(quote, "voided")
    context = create_anonymous_context(cluster.state.ca_file)
    url = f"{cluster.state.api_urls[0]}/v1/payments/{payment.payment_id}?wait_seconds=30"
    headers = {"Authorization": f"Bearer {cluster.state.buyer_api_keys['b0000']}"}

    def stop_node(event_name, _details):
        if event_name == "http11.receive_response_headers.started":
            client.get_account()
            pool.submit(cluster.stop_process, "exchange-0")

    with (
        ThreadPoolExecutor() as pool,
        httpx.Client(verify=context, timeout=300) as http,
        pytest.raises((httpx.ReadError, httpx.RemoteProtocolError)),
    ):
        http.get(url, headers=headers, extensions={"trace": stop_node})

    cluster.start_process("exchange-0")
    with cluster.create_operator_client(retry_seconds=300) as retrying_operator:
        retrying_operator.update_party("b0000", status="suspended")
    operator.update_party("b0000", status="active")
    wait_until(lambda: client.get_payment(payment).status == "voided", "the payment is voided")

    def get_purged_quote(_quote_id):
        raise AccessError(ErrorCode.NOT_FOUND, "the quote is purged")

    monkeypatch.setattr(client, "get_quote", get_purged_quote)
    assert client.settle_quote(quote.quote_id, "voided").status == "voided"
