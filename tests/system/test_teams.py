"""Named keys, approvals and events on two nodes, through every kind of client."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from itertools import takewhile

import httpx
import psutil
import pytest
from litestar import Router
from playwright.sync_api import expect
from websockets.sync.client import connect

from lattice_exchange import LatticeError
from lattice_exchange.client import AccessError, PaymentError, SettingsUpdate
from lattice_exchange.exchange.console.router import build_console_router
from lattice_exchange.exchange.http.app import ENDPOINTS
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_access import SCOPES_BY_ROLE
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.protocol.quote_stream import QUOTE_STREAM_PATH
from testing.browsers import browser, get_csrf_field, open_http_session, page, sign_in
from testing.cli import call_lattice, run_lattice_json
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    reissue_commitment,
)
from testing.guides import build_environment, run_guide

__all__ = ["browser", "page"]

SELLER_IDS = ["s0000", "s0001", "s0002"]
THRESHOLD_CENTS = 10_000
PUBLIC_PATHS = {"/health", "/ready", "/v1/signing-key"}
PUBLIC_CONSOLE_PATHS = {"/console/console.css", "/console/sign-in", "/console/sign-out"}
ROLE_SCOPES = [(role, scope) for role, scopes in SCOPES_BY_ROLE.items() for scope in scopes]
ACCESS_REFUSAL_PATTERN = re.compile("lacks the scope|requires the role")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("teams")
    with create_test_cluster(directory, seller_count=3, node_count=2, worker_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def operator(cluster):
    with cluster.create_operator_client() as client:
        yield client


@pytest.fixture(scope="module")
def scoped_keys(cluster, operator):
    """A secret for each role and single scope."""
    with cluster.create_client("b0001") as buyer, cluster.create_seller_client("s0000") as seller:
        clients = {"buyer": buyer, "seller": seller, "operator": operator}
        return {
            (role, scope): clients[role].create_api_key(f"only-{scope}", [scope]).api_key
            for role, scope in ROLE_SCOPES
        }


@pytest.fixture(scope="module")
def staff_keys(operator, scoped_keys):
    """The secrets of two people who can approve, after which the threshold is set."""
    keys = {
        name: operator.create_api_key(name, SCOPES_BY_ROLE["operator"]).api_key
        for name in ("alice", "bob")
    }
    operator.update_settings(SettingsUpdate(approval_threshold_cents=THRESHOLD_CENTS))
    return keys


@pytest.fixture
def admit_buyer(cluster, staff):
    """Admits a buyer, whose deposit Bob approves."""
    return lambda: admit_new_buyer(cluster, staff[1])


@pytest.fixture(scope="module")
def staff(cluster, staff_keys):
    """Alice's client at one node, and Bob's at the other."""
    with ExitStack() as stack:
        yield [
            stack.enter_context(cluster.create_operator_client(api_key=api_key, api_urls=api_url))
            for api_key, api_url in zip(staff_keys.values(), cluster.state.api_urls, strict=True)
        ]


def list_console_handlers():
    router = Router("/", route_handlers=[build_console_router(1)])
    return [
        (method, route.path, handler)
        for route in router.routes
        for handler in route.route_handlers
        for method in handler.http_methods - {"OPTIONS"}
    ]


def fill_path(path):
    return re.sub(r"{.*?}", "absent", path)


def call_command(cluster, api_key, group, *arguments):
    state = cluster.state
    options = ["--api-url", state.api_urls[0], "--ca-file", state.ca_file, "--api-key", api_key]
    return call_lattice(group, *options, *arguments)


@contextmanager
def pause_sellers(cluster):
    processes = [psutil.Process(item.pid) for item in cluster.state.list_processes("seller")]
    with ExitStack() as stack:
        for process in processes:
            process.suspend()
            stack.callback(process.resume)
        yield


def build_buyer_environment(cluster, buyer_id):
    variables = {
        "LATTICE_API_URLS": " ".join(cluster.state.api_urls),
        "LATTICE_CA_FILE": str(cluster.state.ca_file),
        "LATTICE_API_KEY": cluster.state.buyer_api_keys[buyer_id],
    }
    return build_environment(variables)


def get_approval_id(call, *arguments, **options):
    with pytest.raises(AccessError, match=r"^approval_required") as error_info:
        call(*arguments, **options)
    return re.search(r"apr_\w+", error_info.value.message)[0]


def test_every_route_and_page_declares_its_scopes():
    declared = [(x.route.method, x.route.path, x.route.access) for x in ENDPOINTS] + [
        (method, path, handler.opt.get("access", api_routes.PUBLIC))
        for method, path, handler in list_console_handlers()
    ]

    public_paths = {path for _, path, access in declared if not access.scopes}

    assert public_paths == PUBLIC_PATHS | PUBLIC_CONSOLE_PATHS
    for method, path, access in declared:
        assert all(set(SCOPES_BY_ROLE[role]) & set(access.scopes) for role in access.roles), path
        assert method == "GET" or (len(access.scopes) <= 1 and "read" not in access.scopes), path
        assert "monitor" not in access.scopes or path == "/metrics" or access == api_routes.ANY_KEY
    with pytest.raises(ValueError, match="both roles and scopes"):
        api_routes.Access(("buyer",), ())


@pytest.mark.parametrize(("role", "scope"), ROLE_SCOPES)
def test_every_route_and_page_admits_exactly_its_scopes(cluster, scoped_keys, role, scope):
    api_key, api_url = scoped_keys[role, scope], cluster.state.api_urls[1]
    context = create_anonymous_context(cluster.state.ca_file)
    headers = {"Authorization": f"Bearer {api_key}"}
    responses = []

    with httpx.Client(base_url=api_url, headers=headers, verify=context, timeout=300) as http:
        for route in (endpoint.route for endpoint in ENDPOINTS if endpoint.route.roles):
            response = http.request(route.method, fill_path(route.path), content=b"[]")
            responses.append((route.access, response))
    with closing(open_http_session(cluster, api_key)) as session:
        for method, path, handler in list_console_handlers():
            if path not in PUBLIC_CONSOLE_PATHS:
                url = fill_path(path).removeprefix("/console")
                data = get_csrf_field(session) if method == "POST" else None
                responses.append((handler.opt["access"], session.request(method, url, data=data)))

    for access, response in responses:
        is_refused = response.status_code == 403 and ACCESS_REFUSAL_PATTERN.search(response.text)
        is_admitted = response.status_code in (200, 400, 404)
        assert is_admitted if role in access.roles and scope in access.scopes else is_refused, (
            f"{response.request.method} {response.url}: {response.status_code}"
        )


@pytest.mark.parametrize("scope", SCOPES_BY_ROLE["buyer"])
def test_quote_stream_needs_the_scope_quote(cluster, scoped_keys, scope):
    api_key, api_url = scoped_keys["buyer", scope], cluster.state.api_urls[0]
    with cluster.create_client("b0001", api_key=api_key, api_urls=api_url) as client:
        assert client.get_identity().scopes == [scope]

    with connect(
        api_url.replace("https", "wss") + QUOTE_STREAM_PATH,
        ssl=create_anonymous_context(cluster.state.ca_file),
        additional_headers={"Authorization": f"Bearer {api_key}"},
        proxy=None,
        open_timeout=300,
    ) as stream:
        body = {"task_id": "absent", "seller_ids": SELLER_IDS}
        stream.send(json.dumps({"request_id": 1, "body": body}))
        code = json.loads(stream.recv())["body"]["code"]

    assert code == ("not_found" if scope == "quote" else "forbidden")


def test_limit_holds_for_concurrent_payments_through_both_nodes(cluster, operator, admit_buyer):
    buyer_id = admit_buyer()
    with ExitStack() as stack:

        def connect_buyer(**options):
            return stack.enter_context(cluster.create_client(buyer_id, **options))

        owner = connect_buyer()
        analyst = connect_buyer(api_key=owner.create_api_key("analyst", ["quote"]).api_key)
        task = create_buyer_task(cluster, analyst)
        quotes = [analyst.request_quote(task, [seller_id]) for seller_id in SELLER_IDS]
        quotes = [quote for quote in quotes if quote.price_cents]
        assert len(quotes) >= 2
        with pytest.raises(AccessError, match="lacks the scope pay"):
            analyst.settle_quote(quotes[0], idempotency_key="order-0")
        limit_cents = sum(quote.price_cents for quote in quotes) - 1
        key = owner.create_api_key("payer", ["pay"], monthly_limit_cents=limit_cents)
        payers = [connect_buyer(api_key=key.api_key, api_urls=x) for x in cluster.state.api_urls]
        # While payments are only held, no refund frees a part of the limit.
        with ThreadPoolExecutor(len(quotes)) as executor, pause_sellers(cluster):
            futures = [
                executor.submit(payers[i % 2].submit_payment, quote, idempotency_key=f"order-{i}")
                for i, quote in enumerate(quotes)
            ]
            (refusal,) = filter(None, [future.exception() for future in futures])
        payments = [future.result() for future in futures if not future.exception()]
        payments = [owner.settle_quote(owner.get_quote(x.quote_id)) for x in payments]
        refunds = [payers[0].wait_for_delivery(payment).refunded_cents for payment in payments]

        assert isinstance(refusal, PaymentError)
        assert refusal.code == "spending_limit_exceeded"
        assert {operator.get_payment(x.payment_id).key_name for x in payments} == {"payer"}
        spent_cents = sum(payment.amount_cents for payment in payments) - sum(refunds)
        spending = {key.name: key.spent_cents for key in owner.list_api_keys()}
        assert spending == {"analyst": 0, "payer": spent_cents}


def test_divided_withdrawal_waits_for_a_second_key(cluster, staff, operator, admit_buyer):
    alice, bob = staff
    first_id, second_id = admit_buyer(), admit_buyer()
    balance_cents = alice.get_account(second_id).available_cents
    alice.record_withdrawal(first_id, THRESHOLD_CENTS, idempotency_key="wire-1")

    approval_id = get_approval_id(alice.record_withdrawal, second_id, 1, idempotency_key="wire-2")
    rejected_id = get_approval_id(bob.record_withdrawal, second_id, 2, idempotency_key="wire-3")

    with pytest.raises(AccessError, match="another key must approve"):
        alice.approve_request(approval_id)
    assert alice.reject_request(rejected_id).status == "rejected"
    with pytest.raises(LatticeError, match="is rejected"):
        operator.approve_request(rejected_id)
    assert alice.get_account(second_id).available_cents == balance_cents
    with ThreadPoolExecutor(3) as executor:
        approvals = list(executor.map(bob.approve_request, [approval_id] * 3))
    assert {(item.status, item.decided_by) for item in approvals} == {("completed", "bob")}
    account = alice.record_withdrawal(second_id, 1, idempotency_key="wire-2")
    assert account.available_cents == bob.get_account(second_id).available_cents
    assert account.available_cents == balance_cents - 1
    withdrawals = [
        (action.key_name, action.approved_by)
        for action in alice.iterate_actions()
        if action.action == "record_withdrawal" and action.target in (first_id, second_id)
    ]
    assert withdrawals == [("alice", "bob"), ("alice", None)]


def test_replacing_a_funded_buyers_key_needs_one_approval_each_time(cluster, staff, admit_buyer):
    alice, bob = staff
    buyer_id = admit_buyer()

    assert bob.approve_request(get_approval_id(alice.admit_party, buyer_id, "buyer")).decided_by

    assert get_approval_id(bob.admit_party, buyer_id, "buyer")
    api_key = alice.admit_party(buyer_id, "buyer").api_key
    with cluster.create_client(buyer_id, api_key=api_key) as client:
        assert client.get_identity().party_id == buyer_id
    assert get_approval_id(alice.admit_party, buyer_id, "buyer")


def test_commands_add_an_approver_whose_secret_only_its_holder_has(cluster, staff_keys):
    alice_key, bob_key = staff_keys.values()
    carol = json.loads(call_lattice("api-keys", "generate", "--json").stdout)
    arguments = ["create", "carol", "--scope", "Read, approve", "--key-hash", carol["key_hash"]]

    refusal = call_command(cluster, alice_key, "api-keys", *arguments).stderr

    approval_id = re.fullmatch(r"error: approval_required: .*(apr_\w+).*\n", refusal)[1]
    assert call_command(cluster, carol["api_key"], "operator", "approvals").returncode == 1
    assert "completed" in call_command(cluster, bob_key, "operator", "approve", approval_id).stdout
    assert approval_id in call_command(cluster, carol["api_key"], "operator", "approvals").stdout
    assert "revoked" in call_command(cluster, bob_key, "api-keys", "revoke", "carol").stdout
    assert "unauthenticated" in call_command(cluster, carol["api_key"], "api-keys", "list").stderr


def test_followers_get_a_purchase_and_a_replaced_listing(cluster, admit_buyer):
    with (
        cluster.create_client(admit_buyer()) as buyer,
        cluster.create_seller_client("s0001") as seller,
    ):
        buyer_events, seller_events = (
            x.iterate_events("latest", follow=True) for x in (buyer, seller)
        )
        payment = buyer.settle_quote(
            buyer.request_quote(create_buyer_task(cluster, buyer), ["s0001"])
        )
        buyer.wait_for_delivery(payment)
        commitment_id = reissue_commitment(cluster, "s0001")

        buyer_kinds, seller_kinds = (
            [x.kind for x in takewhile(lambda x: x.kind != "listing.replaced", events)]
            for events in (buyer_events, seller_events)
        )

        assert list(buyer.iterate_events())[-1].commitment_id == commitment_id
        first_kinds = [event.kind for event in seller.iterate_events()][:2]
    assert buyer_kinds[:2] + buyer_kinds[-1:] == [
        "payment.held",
        "payment.settled",
        "delivery.finished",
    ]
    indices = list(
        map(seller_kinds.index, ["audit.passed", "payment.settled", "delivery.finished"])
    )
    assert indices == sorted(indices)
    assert first_kinds == ["audit.passed", "listing.created"]


def test_command_resumes_from_its_cursor_file(cluster, operator, tmp_path, admit_buyer):
    buyer_id = admit_buyer()
    environment = build_buyer_environment(cluster, buyer_id)
    assert "listing.created" in run_guide("guides/events.md", "sh", tmp_path, environment)
    command = ["lattice", "events", "--follow", "--json", "--cursor-file", "cursor.txt"]

    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE
    ) as process:
        try:
            for key in ("event-1", "event-2"):
                operator.record_deposit(buyer_id, 5, idempotency_key=key)
                assert json.loads(process.stdout.readline())["reference"] == key
        finally:
            process.terminate()


def test_command_keeps_the_latest_cursor_between_runs(cluster, operator, tmp_path, admit_buyer):
    buyer_id = admit_buyer()
    arguments = ["events", "--cursor", "latest", "--cursor-file", tmp_path / "cursor.txt"]
    api_key = cluster.state.buyer_api_keys[buyer_id]
    assert call_command(cluster, api_key, *arguments).stdout == ""

    operator.record_deposit(buyer_id, 5, idempotency_key="between-runs")

    assert "reference=between-runs" in call_command(cluster, api_key, *arguments).stdout


def test_guide_creates_and_revokes_a_key(cluster, tmp_path, admit_buyer):
    environment = build_buyer_environment(cluster, admit_buyer())

    output = run_guide("guides/access.md", "sh", tmp_path, environment)

    assert re.search(r"alice +read, quote, pay +active", output)
    assert re.search(r"status +revoked", output)


def test_browser_creates_and_revokes_a_key(cluster, page):
    sign_in(page, cluster.state.buyer_api_keys["b0000"])
    page.get_by_role("link", name="Keys").click()
    page.get_by_label("Name").fill("dana")
    page.get_by_label("Expires in days").fill("30")
    page.get_by_label("Monthly limit").fill("1,250.00")
    page.get_by_label("pay").check()
    page.get_by_label("read").check()
    page.get_by_role("button", name="Create key").click()
    api_key = page.locator("#secret").inner_text()
    page.reload()
    expect(page.locator("#secret")).to_have_text(api_key)

    with cluster.create_client("b0000", api_key=api_key) as client:
        (key,) = client.list_api_keys()
        assert (key.scopes, key.monthly_limit_cents) == (["read", "pay"], 125_000)
        assert round((key.expires_at - key.created_at) / 86_400) == 30
        row = page.get_by_role("row").filter(has_text="dana")
        row.get_by_role("button", name="Revoke").click()
        expect(row).to_contain_text("revoked")
        with pytest.raises(AccessError, match=r"^unauthenticated"):
            client.get_account()


def test_browser_raises_the_threshold_with_two_keys(page, staff_keys, operator):
    sign_in(page, staff_keys["alice"])
    page.get_by_role("link", name="Approvals").click()
    page.get_by_label("Threshold").fill("250.00")
    page.get_by_role("button", name="Set threshold").click()
    row = page.get_by_role("row").filter(has_text="250.00")
    expect(row).to_contain_text("pending")
    expect(row.get_by_role("button", name="Approve")).to_have_count(0)
    assert operator.get_settings().approval_threshold_cents == THRESHOLD_CENTS

    page.get_by_role("button", name="Sign out").click()
    sign_in(page, staff_keys["bob"])
    page.get_by_role("link", name="Approvals").click()
    row.get_by_role("button", name="Approve").click()

    expect(row).to_contain_text("completed")
    assert operator.get_settings().approval_threshold_cents == 25_000
    page.get_by_role("link", name="Actions").click()
    expect(page.get_by_role("row").nth(1)).to_contain_text("alice, approved by bob")
    operator.update_settings(SettingsUpdate(approval_threshold_cents=THRESHOLD_CENTS))


def test_repeated_threshold_form_succeeds(page, staff_keys, operator):
    sign_in(page, staff_keys["alice"])
    page.get_by_role("link", name="Approvals").click()
    form = page.locator("form[action='/console/approval-threshold']")
    form.get_by_label("Threshold").fill(f"{THRESHOLD_CENTS / 100:.2f}")
    # The first submission of a double click.
    operator.update_settings(SettingsUpdate(approval_threshold_cents=THRESHOLD_CENTS))

    with page.expect_navigation() as navigation:
        form.get_by_role("button", name="Set threshold").click()

    assert navigation.value.ok


def test_every_action_names_its_key_and_the_market_verifies(cluster, operator, staff):
    key_names = [action.key_name for action in operator.iterate_actions()]
    config_file = cluster.state.list_processes("exchange")[0].config_file

    assert "primary" in key_names
    assert None not in key_names
    assert run_lattice_json("ledger", "verify", "--config", config_file)["problems"] == []
