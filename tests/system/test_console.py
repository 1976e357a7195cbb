"""The web console in headless Chromium, against a real cluster."""

import re
from concurrent import futures
from contextlib import suppress
from pathlib import Path

import numpy as np
import pandas as pd
import psutil
import pytest
from playwright.sync_api import expect

from lattice_exchange.client import load_estimator
from lattice_exchange.exchange.console.context import SESSION_COOKIE_NAME
from lattice_exchange.protocol.api_operator import Quota, SettingsUpdate
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.simulation.tampering import change_committed_record
from testing.browsers import (
    browser,
    get_csrf_field,
    open_http_session,
    page,
    sign_in,
)
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    reissue_commitment,
    write_buyer_files,
)

__all__ = ["browser", "page"]

MARKUP = '<img src="x" id="injected">'
OPERATOR_PATHS = [
    "/sellers",
    "/audits",
    "/ledger",
    "/actions",
    "/approvals",
    "/parties/s0000",
    "/search?text=s00",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("console")
    with create_test_cluster(directory, seller_count=3, node_count=2, worker_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def purchase(cluster):
    with cluster.create_client("b0000") as client:
        task = create_buyer_task(cluster, client, name="Purchased")
        payment = client.settle_quote(client.request_quote(task, ["s0000"]))
        client.wait_for_delivery(payment)
    return task, payment


def read_hidden_fields(session, path):
    return dict(re.findall(r'type="hidden" name="(\w+)" value="(\w*)"', session.get(path).text))


def test_buyer_creates_a_task_pays_for_a_quote_and_downloads_the_model(cluster, page, tmp_path):
    write_buyer_files(cluster.market, tmp_path)
    with cluster.create_operator_client() as operator:
        operator.update_party("s0002", paused=True)
    sign_in(page, cluster.state.buyer_api_keys["b0000"])

    page.get_by_role("main").get_by_role("link", name="New task").click()
    page.get_by_label("Name").fill(MARKUP)
    page.get_by_label("Training set").set_input_files(tmp_path / "train.npz")
    page.get_by_label("Validation set").set_input_files(tmp_path / "validation.csv")
    pd.read_csv(tmp_path / "validation.csv")["label"].to_csv(tmp_path / "predictions.csv")
    page.get_by_label("Current scores").set_input_files(tmp_path / "predictions.csv")
    page.get_by_role("button", name="Create task").click()
    page.get_by_role("button", name="Rank all sellers").click()
    expect(page.get_by_role("columnheader", name="Predicted gain")).to_be_visible()
    for seller_id in ("s0000", "s0001", "s0002"):
        page.get_by_label(seller_id).check()
    page.get_by_role("button", name="Quote the selected sellers").click()

    expect(page.get_by_role("heading", level=1)).to_contain_text(f"{MARKUP} open partial")
    assert page.locator("#injected").count() == 0
    with cluster.create_client("b0000") as client, cluster.create_operator_client() as operator:
        quote = client.get_quote(page.url.rpartition("/")[2])
        operator.update_party("s0002", paused=False)
    text = page.get_by_role("main").inner_text()
    assert f"{quote.gain_interval[0]:+.1f} to {quote.gain_interval[1]:+.1f}" in text
    assert page.locator(".tile strong").all_inner_texts() == [
        "100.0%",
        f"{quote.free_score}%",
        f"{quote.delivered_score}%",
        format_cents(quote.price_cents),
    ]
    expect(page.get_by_role("note")).to_contain_text("no better than your model now")
    gains = page.get_by_role("table", name="Recall by class").locator("b").all_inner_texts()
    assert gains == [f"{x.gain:+.0f}" for x in quote.delivered_class_gains.values()]
    assert all(format_cents(line.amount_cents) in text for line in quote.lines)
    assert page.locator("dd").all_inner_texts() == ["s0002"]
    points = page.get_by_role("img", name="Learning curve").locator("circle")
    assert points.count() == len(quote.learning_curve) > 1
    table = page.get_by_role("table").filter(has_text="Pooled recall gain")
    expect(table.get_by_role("row").filter(has_text=" to ")).to_have_count(2)

    page.get_by_role("button", name=f"Pay {format_cents(quote.price_cents)}").click()
    with page.expect_download() as download:
        page.get_by_role("link", name="Download the model").click()
    assert load_estimator(download.value.path()).n_features_in_ == 32
    expect(page.get_by_role("heading", level=1)).to_contain_text("settled")


def test_buyer_simulates_a_quote_and_cancels_a_simulation(cluster, page):
    buyer_id = admit_new_buyer(cluster)
    with cluster.create_client(buyer_id) as client:
        fast = client.request_quote(create_buyer_task(cluster, client), ["s0001"])
        sign_in(page, cluster.state.buyer_api_keys[buyer_id])
        page.goto(f"/console/quotes/{fast.quote_id}")

        page.get_by_role("button", name="Simulate training").click()

        expect(page.get_by_role("main")).to_contain_text("the simulated gain is")
        quote = client.get_quote(page.url.rpartition("/")[2])
    assert quote.estimate == "simulated"
    expect(page.get_by_role("main")).to_contain_text(f"gain is {quote.predicted_gain:+.1f}")
    expect(page.get_by_role("button", name=f"Pay {format_cents(fast.price_cents)}")).to_be_visible()
    points = page.get_by_role("img", name="Learning curve").locator("circle")
    assert points.count() == len(quote.learning_curve) > 1

    page.goto("/console/tasks/new")
    page.locator("[name=kind]").select_option("mlp")
    page.get_by_label("Hidden units").fill("16, 1024, 1024")
    for label, split in [("Training set", "train"), ("Validation set", "validation")]:
        page.get_by_label(label).set_input_files(cluster.market.get_buyer_path("b0000", split))
    page.get_by_role("button", name="Create task").click()
    expect(page.get_by_role("main")).to_contain_text("MLP with 16 + 1024 + 1024 units")
    page.get_by_role("button", name="Rank all sellers").click()
    expect(page.get_by_role("main")).to_contain_text("not for yours")
    page.get_by_label("s0001").check()
    page.get_by_role("button", name="Quote the selected sellers").click()
    expect(page.get_by_role("progressbar")).to_have_attribute("value", re.compile(r"0\.\d+"))
    page.get_by_role("button", name="Cancel").click()
    expect(page.get_by_role("heading", level=1)).to_contain_text("cancelled")


def test_buyer_quotes_a_point_of_the_price_curve_and_an_unreachable_target(cluster, page):
    buyer_id = admit_new_buyer(cluster)
    with cluster.create_client(buyer_id) as client:
        task = create_buyer_task(cluster, client)
        points = client.request_price_curve(task, ["s0000", "s0001"]).points
    sign_in(page, cluster.state.buyer_api_keys[buyer_id])
    page.goto(f"/console/tasks/{task.task_id}?seller_ids=s0000&seller_ids=s0001")

    page.get_by_role("button", name="Plot the price curve").click()

    expect(page.get_by_role("img", name="Price curve").locator("circle")).to_have_count(len(points))
    score, price = points[-1].delivered_score, format_cents(points[-1].price_cents)
    page.get_by_role("button", name=f"Quote {score}%").click()
    expect(page.get_by_role("main")).to_contain_text(f"a score of at least {score:g}%")
    assert page.locator(".tile strong").all_inner_texts()[2:] == [f"{score}%", price]
    page.get_by_role("link", name="Request another quote").click()
    page.get_by_label("Target score").fill("100")
    page.get_by_label("Min class gain").fill("0")
    page.get_by_label("Allow unchecked").check()
    page.get_by_role("button", name="Search for the best mix").click()
    expect(page.locator(".tile.primary")).to_contain_text("reaches 100% with the minimum gains")


def test_invalid_upload_shows_its_cause_and_keeps_the_form(cluster, page, tmp_path):
    write_buyer_files(cluster.market, tmp_path)
    (tmp_path / "narrow.csv").write_text("a,b,label\n1,2,0\n3,4,1\n")
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    page.goto("/console/tasks/new")

    page.get_by_label("Name").fill(MARKUP)
    page.get_by_label("L2 penalty").fill(".5")
    page.get_by_label("Metric").select_option("auroc")
    page.get_by_label("Training set").set_input_files(tmp_path / "narrow.csv")
    page.get_by_label("Validation set").set_input_files(tmp_path / "validation.npz")
    page.get_by_role("button", name="Create task").click()

    expect(page.get_by_role("alert")).to_contain_text("Wrong width")
    expect(page.get_by_role("alert")).to_contain_text("Training set")
    for label, value in [("Name", MARKUP), ("L2 penalty", ".5"), ("Metric", "auroc")]:
        expect(page.get_by_label(label)).to_have_value(value)


@pytest.mark.parametrize(
    ("columns", "expected_text"),
    [
        ({"age": 61}, "remove 'age', or use \"Excluded columns\""),
        ({"group": "g" * 230}, "Validation set: the group of data row 1 must have at most 200"),
    ],
)
def test_upload_error_uses_the_terms_of_the_form(cluster, page, tmp_path, columns, expected_text):
    write_buyer_files(cluster.market, tmp_path)
    path = tmp_path / "validation.csv"
    pd.read_csv(path).assign(**columns).to_csv(path, index=False)
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    page.goto("/console/tasks/new")

    page.get_by_label("Training set").set_input_files(tmp_path / "train.npz")
    page.get_by_label("Validation set").set_input_files(path)
    page.get_by_role("button", name="Create task").click()

    expect(page.get_by_role("alert")).to_contain_text(expected_text)


def test_scores_whose_ids_have_another_order_are_refused(cluster, page, tmp_path):
    write_buyer_files(cluster.market, tmp_path)
    frame = pd.read_csv(path := tmp_path / "validation.csv").rename_axis("scan_id")
    frame.to_csv(path)
    frame["label"].rename("prediction")[::-1].to_csv(tmp_path / "predictions.csv")
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    page.goto("/console/tasks/new")

    page.get_by_label("Training set").set_input_files(tmp_path / "train.npz")
    page.get_by_label("Validation set").set_input_files(path)
    page.get_by_label("Current scores").set_input_files(tmp_path / "predictions.csv")
    page.get_by_role("button", name="Create task").click()

    expect(page.get_by_role("alert")).to_contain_text("order the rows as in the validation set")


def test_operator_logs_show_display_names(cluster, page):
    with cluster.create_operator_client() as operator:
        operator.admit_party("named", "buyer", display_name="Acme")
        operator.record_deposit("named", 100, idempotency_key="wire")
        operator.update_party("named", status="suspended")
    sign_in(page, cluster.state.operator_api_key)

    for path, event in [
        ("ledger", "deposit"),
        ("ledger", "suspension"),
        ("actions", "admit party"),
    ]:
        page.goto(f"/console/{path}")
        expect(page.get_by_role("row", name=event).first).to_contain_text("Acme (named)")


def test_quote_form_takes_a_budget_in_units_and_never_guesses_the_mode(cluster, page):
    with cluster.create_client("b0001") as client:
        task = create_buyer_task(cluster, client, "b0001", name="Compared")
        price_cents = client.request_quote(task, ["s0000"]).price_cents
    sign_in(page, cluster.state.buyer_api_keys["b0001"])
    page.goto(f"/console/tasks/{task.task_id}")

    page.get_by_label("s0000").check()
    page.get_by_label("Budget").fill(format_cents(price_cents))
    page.get_by_role("button", name="Quote the selected sellers").click()
    expect(page.get_by_role("alert")).to_contain_text("apply only to a search")
    page.get_by_role("button", name="Search for the best mix").click()
    expect(page.get_by_role("row", name="s0000")).to_be_visible()

    page.get_by_role("link", name="Overview").click()
    for row in page.locator("#quote_cursor").get_by_role("row", name="Compared").all():
        row.get_by_role("checkbox").check()
    page.get_by_role("button", name="Compare the selected quotes").click()
    cells = page.get_by_role("row", name=re.compile("^Sellers")).get_by_role("cell")
    expect(cells).to_have_text(["s0000"] * 2)


def test_comparison_shows_the_pooled_gain_of_an_unsold_seller(cluster, page):
    with cluster.create_client("b0001") as client:
        with np.load(cluster.market.get_buyer_path("b0001", "validation")) as arrays:
            features, labels = arrays["features"], 1 - arrays["labels"]
        task = client.create_task(
            train=(features[:1_000], labels[:1_000]), validation=(features[1_000:], labels[1_000:])
        )
        quotes = [client.request_quote(task, [seller_id]) for seller_id in ("s0000", "s0001")]
    sign_in(page, cluster.state.buyer_api_keys["b0001"])

    page.goto("/console/comparison?" + "&".join(f"quote_ids={x.quote_id}" for x in quotes))

    assert max(quote.predicted_gain for quote in quotes) < -5
    cells = page.get_by_role("row", name="every named seller").get_by_role("cell")
    expect(cells).to_contain_text([f"{quote.predicted_gain:+.1f}" for quote in quotes])


def test_refused_payment_names_the_seller_and_offers_a_new_quote(cluster, page):
    with cluster.create_client("b0001") as client:
        quote = client.request_quote(create_buyer_task(cluster, client, "b0001"), ["s0000"])
    sign_in(page, cluster.state.buyer_api_keys["b0001"])
    page.goto(f"/console/quotes/{quote.quote_id}")
    reissue_commitment(cluster, "s0000")

    page.get_by_role("button", name="Pay").click()

    expect(page.get_by_role("alert")).to_contain_text("no money moved")
    expect(page.get_by_role("heading", level=1)).to_contain_text("replaced")
    expect(page.get_by_text("s0000 has changed or withdrawn its table")).to_be_visible()
    page.get_by_role("link", name="Request a new quote").click()
    expect(page.get_by_label("s0000")).to_be_checked()


def test_outdated_quote_is_refused_and_its_replacement_is_free(cluster, page):
    cluster.start()
    with cluster.create_client("b0001") as client:
        train_path = cluster.market.get_buyer_path("b0000", "train")
        task = create_buyer_task(cluster, client, "b0001", train=train_path, name="First")
        paid, repeated = (client.request_quote(task, ["s0001"]) for _ in range(2))
        sign_in(page, cluster.state.buyer_api_keys["b0001"])
        page.goto(f"/console/quotes/{repeated.quote_id}")
        client.wait_for_delivery(client.settle_quote(paid))

    page.get_by_role("button", name="Pay").click()
    expect(page.get_by_role("alert")).to_contain_text("has changed from 0.00")

    page.get_by_role("link", name="Request a new quote").click()
    page.get_by_role("button", name="Quote the selected sellers").click()
    expect(page.get_by_role("button", name="Pay 0.00")).to_be_visible()

    page.get_by_role("link", name="Request another quote").click()
    page.get_by_label("s0000").check()
    page.get_by_label("Budget").fill("0.01")
    page.get_by_role("button", name="Search for the best mix").click()
    expect(page.get_by_role("main")).to_contain_text("The budget is below the cheapest offer")
    expect(page.get_by_role("main")).not_to_contain_text("Pooled training")


def test_lists_name_the_task_and_fit_a_phone(cluster, page, purchase):
    page.set_viewport_size({"width": 360, "height": 700})
    sign_in(page, cluster.state.buyer_api_keys["b0000"])

    expect(page.locator("#quote_cursor tr", has_text="Purchased")).to_contain_text("paid")
    amount = format_cents(purchase[1].amount_cents)
    expect(page.locator("#payment_cursor tr", has_text="Purchased")).to_contain_text(amount)
    for path in ("", "/statement", f"/quotes/{purchase[1].quote_id}"):
        page.goto(f"/console{path}")
        boxes = [cell.bounding_box() for cell in page.locator("td.number:visible").all()]
        assert max(box["x"] + box["width"] for box in boxes) <= 360


def test_operator_looks_up_a_payment_and_a_seller(cluster, page, purchase):
    payment = purchase[1]
    with cluster.create_operator_client() as operator:
        for is_paused in (True, False):
            operator.update_settings(SettingsUpdate(settlement_paused=is_paused))
        balance = format_cents(operator.get_account("s0000").available_cents)
    sign_in(page, cluster.state.operator_api_key)

    page.get_by_label("Search").fill(f" {payment.quote_id} ")
    page.keyboard.press("Enter")
    expect(page.get_by_role("row", name="s0000")).to_contain_text(
        format_cents(payment.amount_cents)
    )
    page.get_by_label("Search").fill("S0000")
    page.keyboard.press("Enter")
    expect(page.locator(".tile.primary")).to_contain_text(balance)
    page.get_by_role("link", name="Ledger").click()

    entries = page.locator("#journal_cursor tr")
    expect(entries.filter(has_text="resume").first).to_be_visible()
    settlement = entries.filter(has_text=payment.payment_id).filter(has_text="settlement")
    expect(settlement).to_contain_text(format_cents(payment.amount_cents))


def test_paging_one_list_keeps_the_position_in_the_others(cluster, page):
    with cluster.create_client("b0001") as client:
        task = create_buyer_task(cluster, client, "b0001")
        for _ in range(13):
            client.request_quote(task, ["s0001"])
    sign_in(page, cluster.state.buyer_api_keys["b0001"])
    page.goto("/console?cursor=0")

    page.locator("#quote_cursor").get_by_role("link", name="Next page").click()

    expect(page).to_have_url(re.compile(r"\?cursor=0&quote_cursor=\w+#quote_cursor"))


def test_upload_counts_as_a_pending_request_while_it_is_parsed(cluster):
    with cluster.create_operator_client() as operator:
        api_key = operator.admit_party("uploader", "buyer").api_key
        operator.update_party("uploader", quota=Quota(pending_valuation_count=1))
    session = open_http_session(cluster, api_key)
    files = {"train": ("train.csv", b"no table"), "validation": ("validation.csv", b"no table")}
    workers = psutil.Process(cluster.state.get_process("exchange-0").pid).children(recursive=True)

    def upload_files():
        return session.post("/tasks", data=get_csrf_field(session), files=files).status_code

    with futures.ThreadPoolExecutor() as pool:
        for worker in workers:
            worker.suspend()
        try:
            uploads = [pool.submit(upload_files) for _ in range(2)]
            futures.wait(uploads, timeout=60, return_when=futures.FIRST_COMPLETED)
        finally:
            for worker in workers:
                with suppress(psutil.NoSuchProcess):  # The node replaces a stopped process.
                    worker.resume()

    assert sorted(upload.result() for upload in uploads) == [400, 429]


def test_clinic_sees_its_budget_and_earnings(cluster, page, purchase):
    with cluster.create_seller_client("s0000") as seller:
        available_cents = seller.get_account().available_cents

    sign_in(page, cluster.state.seller_api_keys["s0000"])

    assert available_cents > 0
    expect(page.locator(".tile.primary")).to_contain_text(format_cents(available_cents))
    expect(page.get_by_text("lifetime ceiling of 10")).to_be_visible()
    page.get_by_role("link", name="Statement").click()
    with page.expect_download() as download:
        page.get_by_role("link", name="Download CSV").click()
    assert purchase[1].payment_id in Path(download.value.path()).read_text()


def test_operator_sees_the_cluster_and_reviews_a_failed_audit(cluster, page):
    cluster.start()
    with cluster.create_client("b0001") as client:
        quote = client.request_quote(create_buyer_task(cluster, client, "b0001"), ["s0002"])
        change_committed_record(Path(cluster.state.get_process("s0002").data_directory))
        payment = client.settle_quote(quote)

    sign_in(page, cluster.state.operator_api_key)

    expect(page.get_by_role("row", name="exchange-1")).to_contain_text(cluster.state.api_urls[1])
    page.get_by_role("link", name="Sellers").click()
    expect(page.get_by_role("row", name="s0002")).to_contain_text("delisted")
    for action in ("Pause", "Resume"):
        page.get_by_role("row", name="s0001").get_by_role("button", name=action).click()
    page.get_by_role("link", name="Ledger").click()
    expect(page.get_by_role("row", name=payment.payment_id).first).to_contain_text("audit failed")
    page.get_by_role("link", name="Audits").click()
    expect(page.get_by_role("row", name="s0002")).to_contain_text("still holds the table")
    expect(page.get_by_role("row", name="s0002")).to_contain_text(payment.payment_id)
    session = open_http_session(cluster, cluster.state.operator_api_key)
    delayed_form = read_hidden_fields(session, "/audits") | {"decision": "reinstate"}
    page.get_by_role("row", name="s0002").get_by_role("button", name="Uphold").click()
    expect(page.get_by_role("button", name="Uphold")).to_have_count(0)
    with cluster.create_operator_client() as operator:
        (audit,) = operator.iterate_failed_audits()
        assert session.post(f"/audits/{audit.audit_id}", data=delayed_form).status_code == 409
        assert operator.get_failed_audit(audit.audit_id).review_decision == "uphold"
        assert operator.review_audit(audit.audit_id, "uphold", "again").review_count == 2
    page.get_by_role("link", name="Actions").click()
    expect(page.get_by_role("row", name="review audit").first).to_contain_text("uphold")
    expect(page.get_by_role("row", name="update party s0001")).to_have_count(2)
    page.get_by_role("link", name="Audits").click()
    page.get_by_role("button", name="Reinstate").click()
    expect(page.get_by_role("row", name="s0002")).to_contain_text("reinstated")

    page.get_by_role("button", name="Sign out").click()
    sign_in(page, cluster.state.buyer_api_keys["b0001"])
    page.goto(f"/console/payments/{payment.payment_id}")
    expect(page.locator(".alert")).to_contain_text(
        "s0002 failed its possession audit. The escrow was returned"
    )
    expect(page.get_by_role("link", name="Request a new quote")).to_be_visible()


def test_wrong_key_is_refused(page):
    sign_in(page, "lxk_wrong")

    expect(page.get_by_role("alert")).to_contain_text("unknown or revoked")
    assert page.context.cookies() == []


def test_pages_of_another_party_or_role_are_refused(cluster, purchase):
    task, payment = purchase
    buyer_paths = [
        f"/tasks/{task.task_id}",
        f"/quotes/{payment.quote_id}",
        f"/payments/{payment.payment_id}",
        f"/payments/{payment.payment_id}/model",
    ]
    state = cluster.state
    for api_key, buyer_status, operator_status in [
        (state.buyer_api_keys["b0000"], 200, 403),
        (state.buyer_api_keys["b0001"], 404, 403),
        (state.seller_api_keys["s0000"], 403, 403),
        (state.operator_api_key, 403, 200),
    ]:
        session = open_http_session(cluster, api_key)
        assert {session.get(path).status_code for path in buyer_paths} == {buyer_status}
        assert {session.get(path).status_code for path in OPERATOR_PATHS} == {operator_status}
    session.cookies.clear()
    locations = {session.get(path).headers["location"] for path in buyer_paths + OPERATOR_PATHS}
    assert locations == {"/console/sign-in"}


def test_form_needs_the_sessions_token_and_the_consoles_origin(cluster):
    session = open_http_session(cluster, cluster.state.operator_api_key)
    other_session = open_http_session(cluster, cluster.state.operator_api_key)
    form = read_hidden_fields(session, "/") | {"settlement_paused": "true", "csrf_token": ""}
    other_origin = {"Origin": "https://localhost:1"}

    responses = [
        session.post("/settings", data=form),
        session.post("/settings", data=form | get_csrf_field(other_session)),
        session.post("/settings", data=form | get_csrf_field(session), headers=other_origin),
        session.post(
            "/sign-in", data={"api_key": cluster.state.operator_api_key}, headers=other_origin
        ),
    ]

    assert [response.status_code for response in responses] == [403] * 4
    with cluster.create_operator_client() as operator:
        assert not operator.get_settings().settlement_paused
        for is_paused in (True, False):
            form = read_hidden_fields(session, "/") | {"settlement_paused": is_paused}
            session.post("/settings", data=form)
            assert operator.get_settings().settlement_paused is is_paused


@pytest.mark.parametrize(
    ("page_path", "form_path", "field_name"),
    [("/", "/settings", "settlement_paused"), ("/sellers", "/sellers/s0000", "paused")],
)
def test_delayed_form_does_not_undo_a_later_one(cluster, page_path, form_path, field_name):
    session = open_http_session(cluster, cluster.state.operator_api_key)
    form = read_hidden_fields(session, page_path)

    later, delayed = (
        session.post(form_path, data=form | {field_name: is_paused}) for is_paused in (False, True)
    )

    assert (later.status_code, delayed.status_code) == (303, 409)
    repeated = session.post(f"{form_path}?cursor=r", data=form | {field_name: False})
    assert repeated.headers["location"] in ("/console", "/console/sellers?cursor=r#s0000")
    assert "Resume" not in session.get(page_path).text


def test_session_works_on_every_node_until_sign_out_or_revocation(cluster):
    with cluster.create_operator_client() as operator:
        api_key = operator.admit_party("temporary", "buyer").api_key
        signed_out, revoked = (open_http_session(cluster, api_key) for _ in range(2))
        cookie = {"Cookie": f"{SESSION_COOKIE_NAME}={signed_out.cookies[SESSION_COOKIE_NAME]}"}
        other_node_url = f"{cluster.state.api_urls[1]}/console"
        assert signed_out.get(other_node_url, headers=cookie).status_code == 200

        signed_out.post("/sign-out", data=get_csrf_field(signed_out))
        assert signed_out.get(other_node_url, headers=cookie).status_code == 303
        assert revoked.get(other_node_url).status_code == 200

        operator.update_party("temporary", status="revoked")
        assert revoked.get(other_node_url).status_code == 303


def test_suspended_party_signs_out_and_unknown_addresses_are_pages(cluster, page):
    with cluster.create_operator_client() as operator:
        sign_in(page, operator.admit_party("suspended", "buyer").api_key)
        assert page.goto("/console/no/such/page").status == 404
        expect(page.get_by_role("alert")).to_contain_text("no page at this address")
        operator.update_party("suspended", status="suspended")

    page.goto("/console")
    page.get_by_role("button", name="Sign out").click()

    expect(page.get_by_label("API key")).to_be_visible()
    assert page.context.cookies() == []
