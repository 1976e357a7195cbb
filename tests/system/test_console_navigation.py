"""Repeated clicks, the Back button, scopes and error texts of the console, in headless Chromium."""

import signal
from contextlib import ExitStack, closing, suppress
from functools import partial

import msgspec
import psutil
import pytest
from playwright.sync_api import expect

from lattice_exchange import ModelSpec
from lattice_exchange.client import SignedDocument, verify_deletion_receipt
from lattice_exchange.protocol.api_operator import SettingsUpdate
from testing.browsers import browser, open_http_session, page, sign_in
from testing.cli import run_lattice
from testing.clusters import create_buyer_task, create_test_cluster
from testing.waiting import wait_until

__all__ = ["browser", "page"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("console")
    with create_test_cluster(
        directory,
        seller_count=2,
        worker_count=1,
        exchange_settings={"market": {"audit_timeout_seconds": 500}},
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.create_client("b0000") as client:
        yield client


@pytest.fixture(scope="module")
def task(cluster, client):
    return create_buyer_task(cluster, client)


@pytest.fixture
def task_page(cluster, page, task):
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    page.goto(f"/console/tasks/{task.task_id}?seller_ids=s0000")
    return page


def capture_form(cluster, page, button_name):
    """Return a function that sends the form as it is now, and returns its redirect."""
    url, body = page.get_by_role("button", name=button_name).evaluate(
        "x => [x.form.action, new URLSearchParams(new FormData(x.form, x)).toString()]"
    )
    headers = {
        "Origin": cluster.state.api_urls[0],
        "Content-Type": "application/x-www-form-urlencoded",
    }
    send_form = partial(page.request.post, url, data=body, headers=headers, max_redirects=0)
    return lambda: send_form().headers["location"]


def submit_twice(cluster, page, button_name):
    """Send one form twice, as a double click does on a slow link. Return both redirects."""
    submit_form = capture_form(cluster, page, button_name)
    return [submit_form(), submit_form()]


def test_double_click_starts_one_simulation(cluster, client, task_page):
    task_page.get_by_label("Estimate").select_option("simulated")

    first, second = submit_twice(cluster, task_page, "Quote the selected sellers")
    task_page.reload()
    task_page.get_by_label("Estimate").select_option("simulated")
    third, _ = submit_twice(cluster, task_page, "Quote the selected sellers")

    for path in (first, second, third):
        client.cancel_job(path.rpartition("/")[2])
    assert first == second != third


def test_double_click_issues_one_fast_quote(cluster, client, task_page):
    earlier_ids = {quote.quote_id for quote in client.iterate_quotes()}

    first, second = submit_twice(cluster, task_page, "Quote the selected sellers")

    assert first == second
    quotes = [x for x in client.iterate_quotes() if x.quote_id not in earlier_ids]
    assert [x.quote_id for x in quotes if x.estimate == "fast"] == [first.rpartition("/")[2]]


@pytest.mark.parametrize("estimate", ["fast", "simulated"])
def test_form_that_the_back_button_restores_starts_a_new_job(cluster, client, task_page, estimate):
    task_page.get_by_label("Estimate").select_option(estimate)
    submit_form, paths = capture_form(cluster, task_page, "Quote the selected sellers"), []

    for _ in range(2):
        paths.append(submit_form())
        if estimate == "simulated":
            client.cancel_job(paths[-1].rpartition("/")[2])
        task_page.goto(paths[-1])

    assert paths[0] != paths[1]


@pytest.mark.parametrize(
    ("button_name", "expected_text"),
    [("Rank all sellers", "Predicted gain"), ("Plot the price curve", "Best free model")],
)
def test_back_button_returns_to_a_ranking_or_a_curve(task_page, button_name, expected_text):
    with task_page.expect_navigation() as navigation:
        task_page.get_by_role("button", name=button_name).click()
    assert navigation.value.request.method == "GET"
    task_page.goto("/console")

    task_page.go_back()

    expect(task_page.get_by_role("main")).to_contain_text(expected_text)


@pytest.fixture
def pending_job(cluster, client):
    """A long simulation whose workers are suspended. A cancellation kills its worker."""
    model = ModelSpec(kind="mlp", hidden_layer_sizes=(16, 1024, 1024))
    task = create_buyer_task(cluster, client, model=model)
    job = client.submit_quote_job(task, ["s0000"], estimate="simulated")
    workers = psutil.Process(cluster.state.get_process("exchange-0").pid).children(recursive=True)

    def signal_workers(signal_number):
        for worker in workers:
            with suppress(psutil.NoSuchProcess):
                worker.send_signal(signal_number)

    signal_workers(signal.SIGSTOP)
    yield job
    signal_workers(signal.SIGCONT)
    client.cancel_job(job)


def test_progress_of_a_simulation_keeps_the_keyboard_focus(cluster, page, pending_job):
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    urls, path = [], f"/console/simulations/{pending_job.job_id}"

    def count_page_loads():
        return sum(url.endswith(path) for url in urls)

    page.get_by_role("button", name="Sign out").wait_for()
    page.on("request", lambda request: urls.append(request.url))
    page.goto(path, wait_until="commit")
    page.get_by_role("button", name="Cancel").focus()

    wait_until(
        lambda: page.locator("progress").count() > 3 or count_page_loads() > 1,
        "the page has been updated",
    )

    assert count_page_loads() == 1
    assert page.evaluate("document.activeElement.textContent") == "Cancel"
    assert page.get_by_role("progressbar").count() == 1
    page.keyboard.press("Enter")
    expect(page.get_by_role("heading", level=1)).to_contain_text("cancelled")


def test_first_page_of_a_simulation_is_reloaded_only_once(cluster, page, pending_job):
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    urls, path = [], f"/console/simulations/{pending_job.job_id}"

    def count_page_loads():
        return sum(url.endswith(path) for url in urls)

    page.get_by_role("button", name="Sign out").wait_for()
    page.on("request", lambda request: urls.append(request.url))
    page.evaluate("path => { location.href = path }", path)  # Unlike `goto`, it sends a Referer.

    page.locator("progress").nth(3).wait_for(state="attached")

    assert count_page_loads() == 2


def test_first_page_of_a_simulation_is_complete_for_a_buffering_proxy(cluster, pending_job):
    path = f"/simulations/{pending_job.job_id}"
    with closing(open_http_session(cluster, cluster.state.buyer_api_keys["b0000"])) as session:

        def is_streamed(referring_path):
            headers = {"Referer": f"{cluster.state.api_urls[0]}/console{referring_path}"}
            with session.stream("GET", path, headers=headers) as response:
                return "Content-Length" not in response.raise_for_status().headers

        assert not is_streamed("/tasks")
        assert is_streamed(path)


def test_link_does_not_select_an_unavailable_seller(cluster, task, task_page):
    with cluster.create_operator_client() as operator:
        operator.update_party("s0001", paused=True)
        task_page.goto(f"/console/tasks/{task.task_id}?seller_ids=s0000&seller_ids=s0001")
        operator.update_party("s0001", paused=False)

    assert [task_page.get_by_label(x).is_checked() for x in ("s0000", "s0001")] == [True, False]


def test_reading_keys_see_no_button_that_they_cannot_use(cluster, client, page, task):
    quote = client.request_quote(task, ["s0000"])
    with cluster.create_operator_client() as operator:
        operator_key = operator.create_api_key("reader", ["read"]).api_key
    paths_by_key = {
        client.create_api_key("reader", ["read"]).api_key: [
            f"/tasks/{task.task_id}",
            f"/quotes/{quote.quote_id}",
        ],
        operator_key: ["", "/sellers"],
    }

    for api_key, paths in paths_by_key.items():
        sign_in(page, api_key)
        for path in paths:
            assert page.goto(f"/console{path}").ok
            assert page.get_by_role("main").get_by_role("button").count() == 0, path
        page.get_by_role("button", name="Sign out").click()


def test_errors_of_the_key_form_state_the_rule_in_its_units(client, page):
    key = client.create_api_key("lead", ["read", "pay", "manage_keys"], monthly_limit_cents=5_000)
    sign_in(page, key.api_key)

    for name, expected_text in [
        ("alice@clinic.org", "letters, digits, underscores, dots and hyphens"),
        ("alice", "monthly limit of 60.00 exceeds 50.00"),
    ]:
        page.goto("/console/keys")
        page.locator("[name=name]").fill(name)
        page.locator("[name=limit]").fill("60")
        page.locator("[name=scopes][value=pay]").check()
        with page.expect_navigation():
            page.get_by_role("button", name="Create key").click()
        assert expected_text in page.get_by_role("alert").inner_text()


def test_pages_name_who_has_paused(cluster, client, page, task):
    quote = client.request_quote(task, ["s0000"])
    config_option = "--config", cluster.state.get_process("s0001").config_file
    with cluster.create_operator_client() as operator, ExitStack() as cleanup:
        sign_in(page, operator.create_api_key("observer", ["read"]).api_key)
        run_lattice("seller", "pause", *config_option)
        cleanup.callback(run_lattice, "seller", "resume", *config_option)
        wait_until(lambda: operator.get_cluster_status().sellers[1].paused, "s0001 is paused")
        page.goto("/console/sellers")
        assert "by the clinic itself" in page.get_by_role("row", name="s0001").inner_text()

        cluster.signal_process("s0000", signal.SIGSTOP)
        cleanup.callback(cluster.signal_process, "s0000", signal.SIGCONT)
        payment = client.submit_payment(quote)
        operator.update_settings(SettingsUpdate(settlement_paused=True))
        cleanup.callback(operator.update_settings, SettingsUpdate(settlement_paused=False))
        page.goto(f"/console/ledger/payments/{payment.payment_id}")
        assert "while settlement is paused" in page.get_by_role("main").inner_text()


def test_task_is_deleted_after_a_confirmation_and_its_quote_stays_readable(cluster, client, page):
    task = create_buyer_task(cluster, client, name="<b>replaced</b>")
    quote = client.request_quote(task, ["s0000"])
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    page.goto(f"/console/tasks/{task.task_id}")

    page.get_by_role("link", name="Delete").click()
    expect(page.get_by_role("heading", name="Delete <b>replaced</b>?")).to_be_visible()
    assert client.get_task(task.task_id) == task
    page.get_by_role("button", name="Delete the task").click()
    with page.expect_download() as download:
        page.get_by_role("button", name="Download the signed receipt").click()

    files = msgspec.json.decode(download.value.path().read_bytes(), type=dict[str, SignedDocument])
    receipt = verify_deletion_receipt(files["signed"], client.get_public_key(), None)
    assert receipt.task_id == task.task_id
    assert task not in list(client.iterate_tasks())
    page.goto(f"/console/quotes/{quote.quote_id}")
    expect(page.get_by_role("heading", name="Quote for a deleted task")).to_be_visible()
    expect(page.get_by_role("heading", name="Quote for a deleted task")).to_contain_text(
        "task deleted"
    )
    assert quote.lines
    expect(page.get_by_role("button", name="from escrow")).to_have_count(0)
