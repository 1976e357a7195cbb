"""Documented details of the SDK, the command line and the console, on one small cluster."""

import asyncio
import json
import math
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

import httpx
import numpy as np
import onnxruntime
import pandas as pd
import pytest
from playwright.sync_api import sync_playwright

from lattice_exchange import ErrorCode, ModelSpec
from lattice_exchange.client import AccessError, InputError, PaymentError
from lattice_exchange.exchange.audits.reports import build_report_puts
from lattice_exchange.protocol.api_operator import AuditReport, Quota, SettingsUpdate
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.store.config import load_store_config, open_store
from testing.cli import run_lattice, run_lattice_json
from testing.clusters import (
    create_buyer_task,
    create_test_cluster,
    get_seller_status,
    reissue_commitment,
    shift_training_set,
)
from testing.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"market": {"audit_timeout_seconds": 500.0}}
    directory = tmp_path_factory.mktemp("contracts")
    settings["max_task_bytes"] = 2**28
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
    return client.request_quote(task, ["s0000"])


@pytest.fixture
def page(cluster):
    """A browser tab in which the buyer is signed in."""
    with sync_playwright() as playwright:
        executable_path = shutil.which("chromium")
        browser = playwright.chromium.launch(executable_path=executable_path, env=os.environ)
        page = browser.new_page(base_url=cluster.state.api_urls[0], ignore_https_errors=True)
        page.set_default_timeout(300_000)
        sign_in(page, cluster.state.buyer_api_keys["b0000"])
        yield page


def sign_in(page, api_key):
    page.goto("/console/sign-in")
    page.get_by_label("API key").fill(api_key)
    page.get_by_role("button", name="Sign in").click()
    page.get_by_role("button", name="Sign out").wait_for()


def submit_form(page, button_name):
    """Return the text of the page that the button leads to."""
    with page.expect_navigation():
        page.get_by_role("button", name=button_name).click()
    return page.get_by_role("main").inner_text()


def test_unusual_arguments_succeed_or_raise_an_input_error(client, quote, tmp_path):
    with pytest.raises(InputError, match="Unicode"):
        client.settle_quote(quote, "caf\udce9")

    payment = client.settle_quote(quote, "k" * 255, timeout_seconds=math.inf)

    assert payment.status == "settled"
    with pytest.raises(InputError, match="directory"):
        client.download_model(payment, tmp_path)
    with pytest.raises(InputError, match="format must be"):
        client.download_model(payment, tmp_path / "model", format="pickle")
    client.download_model(payment, tmp_path / "model.ONNX")
    estimator = client.fetch_estimator(payment)
    features = np.eye(estimator[-1].n_features_in_, dtype=np.float32)
    session = onnxruntime.InferenceSession(tmp_path / "model.ONNX")
    (probabilities,) = session.run(None, {"features": features})
    assert probabilities == pytest.approx(estimator.predict_proba(features), abs=1e-6)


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
        return run_lattice(
            "buyer", "verify", *arguments, check=False, environment=environment
        ).returncode

    for command, name in (("show-quote", "price_cents"), ("pay", "amount_cents")):
        fields = run_lattice_json("buyer", command, quote.quote_id, environment=environment)
        assert (verify_fields(fields), verify_fields(fields | {name: 1})) == (0, 1)


def test_receipt_names_the_quorum_size(client, quote):
    receipt = json.loads(client.settle_quote(quote).receipt.payload)

    assert (receipt["replica_count"], receipt["quorum_size"]) == (1, 1)


@pytest.mark.parametrize(
    "labels",
    [
        ["Benign", "Malignant"],
        ["false", "true"],
        [False, True],
        ["00", "01"],
        ["False", "True"],
        [2**62, 2**62 + 1],
        [0.5, 1.0],
    ],
)
def test_estimator_predicts_the_spelling_of_the_uploaded_labels(cluster, client, labels):
    tables = {}
    for split in ("train", "validation"):
        with np.load(cluster.market.get_buyer_path("b0000", split)) as table:
            tables[split] = table["features"], np.array(labels)[table["labels"]]
    label_groups = {str(label).lower(): [index] for index, label in enumerate(labels)}
    task = client.create_task(**tables, label_groups=label_groups)

    payment = client.settle_quote(client.request_quote(task, ["s0000"]))

    assert client.fetch_estimator(payment).classes_.tolist() == labels


def test_label_type_follows_the_latest_upload_and_changes_no_id(cluster, client):
    def upload_labels(label_type):
        tables = {}
        for split in ("train", "validation"):
            with np.load(cluster.market.get_buyer_path("b0000", split)) as table:
                tables[split] = table["features"], table["labels"].astype(label_type)
        task = client.create_task(**tables, name="label types")
        payment = client.settle_quote(client.request_quote(task, ["s0000"]))
        return task.task_id, client.fetch_estimator(payment).classes_.tolist()

    identifiers, labels = zip(*map(upload_labels, (int, str, int)), strict=True)

    assert len(set(identifiers)) == 1
    assert labels == ([0, 1], ["0", "1"], [0, 1])


def read_buyer_frame(cluster, split):
    with np.load(cluster.market.get_buyer_path("b0000", split)) as table:
        frame = pd.DataFrame(table["features"].astype(float)).assign(label=table["labels"])
    return frame.rename(columns=lambda name: name if name == "label" else f"emb_{name + 1:02}")


def test_estimator_selects_the_uploaded_columns_by_name(cluster, client):
    train, validation = (read_buyer_frame(cluster, split) for split in ("train", "validation"))
    task = client.create_task(train=train, validation=validation, name="named columns")

    payment = client.settle_quote(client.request_quote(task, ["s0000"]))

    estimator = client.fetch_estimator(payment)
    expected = estimator.predict_proba(validation.drop(columns="label").to_numpy())
    np.testing.assert_allclose(estimator.predict_proba(validation.iloc[:, ::-1]), expected)


def test_exchange_refuses_a_validation_set_that_repeats_training_rows(cluster, client):
    train, validation = (read_buyer_frame(cluster, split) for split in ("train", "validation"))

    with pytest.raises(InputError, match=f"40 of the {len(validation) + 40} validation rows"):
        client.create_task(train=train, validation=pd.concat([validation, train[:40]]))


def test_arguments_of_another_model_kind_or_role_are_refused(cluster, client, operator):
    with pytest.raises(InputError, match="hidden_units is 64"):
        create_buyer_task(cluster, client, model=ModelSpec(hidden_units=64))
    with pytest.raises(InputError, match="keep_seller_key"):
        operator.admit_party("new-buyer", "buyer", keep_seller_key=True)


def test_arguments_that_would_be_dropped_are_refused(cluster, client, task):
    with pytest.raises(InputError, match="there is no seller 'S0000'"):
        client.request_quote(task, max_seller_count=1, excluded_seller_ids=["S0000"])
    with pytest.raises(InputError, match="got a mapping"):
        client.request_quote(task, {"s0000": 0.3})
    with pytest.raises(InputError, match="spell the same label"):
        create_buyer_task(cluster, client, label_groups={"a": [0], "a ": [1], "b": "*"})


def test_mlp_ranking_offers_the_gain_of_the_quote(cluster, client):
    task = create_buyer_task(cluster, client, model=ModelSpec("mlp", 16))
    sellers = client.rank_sellers(task).sellers

    quotes = [client.request_quote(task, [seller.seller_id]) for seller in sellers]

    assert [seller.offered_gain for seller in sellers] == [quote.offered_gain for quote in quotes]


def test_quote_whose_sellers_were_bought_since_is_not_shown_as_open(client, task, page):
    first_quote, paid_quote = (client.request_quote(task, ["s0001"]) for _ in range(2))
    client.wait_for_delivery(client.settle_quote(paid_quote))

    page.goto(f"/console/quotes/{first_quote.quote_id}")

    assert "outdated" in page.get_by_role("heading", level=1).inner_text()
    assert page.get_by_role("button", name="Pay").count() == 0


def test_quote_is_blocked_only_while_its_sellers_are_in_escrow(cluster, client, operator, page):
    with np.load(cluster.market.get_buyer_path("b0000", "train")) as table:
        train = shift_training_set(table["features"], seed=0), table["labels"]
    task = create_buyer_task(cluster, client, train=train)
    first_quote, held_quote = (client.request_quote(task, ["s0000"]) for _ in range(2))
    page.goto(f"/console/quotes/{first_quote.quote_id}")
    cluster.stop_process("s0000")
    wait_until(lambda: not get_seller_status(cluster, "s0000").quotable, "s0000 is offline")
    payment = client.submit_payment(held_quote, "held")

    text = submit_form(page, "Pay")

    assert "can be bought afterwards" in text
    assert "can no longer be bought" not in text
    operator.update_party("b0000", status="suspended")
    wait_until(lambda: operator.get_payment(payment.payment_id).status == "voided", "the void")
    operator.update_party("b0000", status="active")
    cluster.start_process("s0000")
    wait_until(lambda: get_seller_status(cluster, "s0000").quotable, "s0000 is quotable")
    page.goto(f"/console/quotes/{first_quote.quote_id}")
    assert "open" in page.get_by_role("heading", level=1).inner_text()


def test_pages_say_which_sellers_and_estimate_a_gain_describes(task, quote, page):
    page.goto(f"/console/quotes/{quote.quote_id}")
    assert "sold or not" in page.locator("section", has_text="Pooled recall gain").inner_text()

    page.goto(f"/console/tasks/{task.task_id}?rank=true")
    assert page.get_by_role("columnheader", name="Predicted gain").count() == 1
    assert page.get_by_role("columnheader", name="Model you receive").count() == 1


def test_refusal_shows_prices_and_a_transfer_links_only_to_parties(
    cluster, client, operator, task, page
):
    quote = client.request_quote(task, ["s0002"])
    amount_cents = operator.get_account("b0000").available_cents - 1
    operator.record_withdrawal("b0000", amount_cents, idempotency_key="withdrawal")
    page.goto(f"/console/quotes/{quote.quote_id}")
    text = submit_form(page, "Pay")
    operator.record_deposit("b0000", amount_cents, idempotency_key="deposit")

    assert f"The price of {format_cents(quote.price_cents)} exceeds the available balance" in text
    sign_in(page, cluster.state.operator_api_key)
    page.goto("/console/ledger")
    assert page.get_by_role("cell", name="external").count() >= 2
    assert page.get_by_role("link", name="external").count() == 0


def test_settings_are_not_attributed_to_a_party_named_market(cluster, operator, page):
    operator.admit_party("market", "buyer", "Market Labs")
    operator.update_settings(SettingsUpdate(settlement_paused=False))
    sign_in(page, cluster.state.operator_api_key)

    page.goto("/console/actions")

    assert "Market Labs" not in page.get_by_role("row", name="update settings").first.inner_text()


def test_upload_errors_name_only_what_the_form_and_the_schema_have(cluster, page, tmp_path):
    with np.load(cluster.market.get_buyer_path("b0000", "train")) as table:
        np.savez(tmp_path / "unknown.npz", features=table["features"], labels=table["labels"] + 7)
    (tmp_path / "ambiguous.csv").write_text("a,label,labels\n1,0,0\n")
    texts = []
    for name in ("unknown.npz", "ambiguous.csv"):
        page.goto("/console/tasks/new")
        page.get_by_label("Label groups").fill("benign=0\nmalignant=1")
        for label in ("Training set", "Validation set"):
            page.get_by_label(label).set_input_files(tmp_path / name)
        texts.append(submit_form(page, "Create task"))

    assert "4 accepted labels" in texts[0]
    assert 'could both be the label: rename one, or name it in "Excluded columns".' in texts[1]


def test_oversized_upload_keeps_the_form(cluster, page):
    url, (cookie,) = httpx.URL(cluster.state.api_urls[0]), page.context.cookies()
    headers = {
        "Content-Length": str(2**30),
        "Content-Type": "multipart/form-data; boundary=b",
        "Cookie": f"{cookie['name']}={cookie['value']}",
        "Origin": cluster.state.api_urls[0],
    }
    body = b'--b\r\nContent-Disposition: form-data; name="name"\r\n\r\nLesions\r\n--b\r\n'
    context = create_anonymous_context(cluster.state.ca_file)
    with closing(HTTPSConnection(url.host, url.port, context=context, timeout=300)) as connection:
        connection.request("POST", "/console/tasks", body, headers)
        response = connection.getresponse()

        assert (response.status, b"Lesions" in response.read()) == (413, True)


def test_browser_keeps_every_field_of_an_oversized_upload(page, tmp_path):
    with (path := tmp_path / "table.npz").open("wb") as file:
        file.truncate(2**27)
    page.goto("/console/tasks/new")
    page.get_by_label("Specificity").fill("0.85")
    for label in ("Training set", "Validation set"):
        page.get_by_label(label).set_input_files(path)

    assert "exceeds" in submit_form(page, "Create task")
    assert page.get_by_label("Specificity").input_value() == "0.85"


def test_pause_and_quota_are_refused_for_the_other_role(operator):
    with pytest.raises(InputError, match="is a buyer"):
        operator.update_party("b0000", paused=True)
    with pytest.raises(InputError, match="is a seller"):
        operator.update_party("s0000", quota=Quota())


def test_download_to_a_path_with_a_nul_raises_an_input_error(client, quote, tmp_path):
    with pytest.raises(InputError, match="null"):
        client.download_model(client.settle_quote(quote), f"{tmp_path}/model\0.npz")


def test_reinstating_keeps_the_note_and_clears_earlier_failures(cluster, operator, page):
    reports = [
        AuditReport(
            audit_id=f"aud_{index}",
            seller_id="s0003",
            commitment_id="c",
            kind="possession",
            outcome="failed",
            reason="",
            created_at=float(index),
        )
        for index in range(2)
    ]

    async def store_reports():
        config_file = Path(cluster.state.get_process("exchange-0").config_file)
        store = await open_store(load_store_config(config_file))
        await store.write_documents([put for x in reports for put in build_report_puts(x)])
        await store.close()

    with ThreadPoolExecutor() as pool:  # Playwright runs an event loop in this thread.
        pool.submit(asyncio.run, store_reports()).result()
    operator.review_audit("aud_1", "uphold", "disk replaced")
    sign_in(page, cluster.state.operator_api_key)
    page.goto("/console/audits")
    assert page.get_by_role("button", name="Uphold").count() == 1

    page.get_by_role("row", name="disk replaced").get_by_role("button", name="Reinstate").click()
    page.get_by_text("reinstated", exact=True).wait_for()
    page.wait_for_load_state()

    assert operator.get_failed_audit("aud_1").review_note == "disk replaced"
    assert page.get_by_role("button", name="Uphold").count() == 0


def test_new_quote_keeps_the_limits_of_a_search(cluster, client, task, page):
    options = {"budget_cents": 90_000_050, "max_seller_count": 2}
    sdk_quote = client.request_quote(task, ["s0000"], **options)
    page.goto(f"/console/tasks/{task.task_id}")
    page.get_by_label("Budget").fill("900,000")
    page.get_by_label("s0000").check()
    submit_form(page, "Search for the best mix")
    reissue_commitment(cluster, "s0000")
    submit_form(page, "Pay")

    page.get_by_role("link", name="Request a new quote").click()

    assert page.get_by_label("Budget").input_value() == "900,000"
    page.goto(f"/console/quotes/{sdk_quote.quote_id}")
    page.get_by_role("link", name="Request a new quote").click()
    assert page.get_by_label("Budget").input_value() == "900,000.50"
    assert page.get_by_label("Most sellers").input_value() == "2"


def test_ranking_keeps_the_budget_in_the_form(task, page):
    page.goto(f"/console/tasks/{task.task_id}")
    page.get_by_label("Budget").fill("500")
    assert "apply only to a search" in submit_form(page, "Quote the selected sellers")

    page.get_by_text("Rank all sellers").click()
    page.get_by_role("columnheader", name="Predicted gain").wait_for()

    assert page.get_by_label("Budget").input_value() == "500"


def test_clinic_sees_its_listing_buyers_reserve_and_who_paused_it(cluster, page):
    config_option = "--config", cluster.state.get_process("s0001").config_file
    run_lattice("seller", "approve", "--buyer", "b0000", *config_option)
    run_lattice("seller", "pause", *config_option)
    try:
        wait_until(lambda: get_seller_status(cluster, "s0001").paused, "the exchange has the pause")
        sign_in(page, cluster.state.seller_api_keys["s0001"])
        page.goto("/console")
        text = page.get_by_role("main").inner_text()
    finally:
        run_lattice("seller", "resume", *config_option)
        run_lattice("seller", "approve", "--all-buyers", *config_option)

    assert "Paused by the clinic." in text
    assert get_seller_status(cluster, "s0001").commitment_id in text
    assert page.locator("dt:text('Approved buyers') + dd").inner_text() == "b0000"
    assert "0.441" in page.get_by_role("row", name="Reserve for a change").inner_text()


def test_spent_epsilon_does_not_fall_when_a_batch_is_erased(cluster, page):
    epsilon = get_seller_status(cluster, "s0003").remaining_budget["spent_epsilon"]
    config_option = "--config", cluster.state.get_process("s0003").config_file

    (batch,) = run_lattice_json("seller", "budget", *config_option)
    run_lattice("seller", "erase", "--batch", batch["batch_id"], *config_option)
    run_lattice("seller", "ceiling", 11, *config_option)

    def get_new_budget():
        budget = get_seller_status(cluster, "s0003").remaining_budget
        return budget.get("ceiling_epsilon") == 11 and budget

    assert wait_until(get_new_budget, "a later heartbeat arrives")["spent_epsilon"] >= epsilon > 0
    wait_until(lambda: get_seller_status(cluster, "s0003").state == "delisted", "the delisting")
    epsilon = get_new_budget()["spent_epsilon"]
    sign_in(page, cluster.state.seller_api_keys["s0003"])
    page.goto("/console")
    assert f"Epsilon {epsilon:.2f} of" in page.get_by_role("main").inner_text()
    (batch,) = run_lattice_json("seller", "budget", *config_option)
    assert f"{batch['pilot_rho']:.3f}" in page.get_by_role("row", name="Pilots").inner_text()
    assert page.locator(".tile", has_text="Audited rows").locator("strong").inner_text() == "0"


def test_held_payment_survives_a_shutdown_and_its_void_outlives_the_quote(
    cluster, client, operator, task, monkeypatch
):
    quote = client.request_quote(task, ["s0002"])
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
