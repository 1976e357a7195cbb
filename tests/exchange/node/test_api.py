"""The HTTP API of a two-node cluster: access control, its OpenAPI description, and its limits."""

import base64
import itertools
import re
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import httpx
import jsonschema
import msgspec
import numpy as np
import openapi_spec_validator
import psutil
import pytest

from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import TASK_NODE_HEADER, Chunk, ChunkList, encode_dataset
from lattice_exchange.protocol.api_operator import Quota, SchemaRequest, SettingsUpdate
from lattice_exchange.protocol.api_quotes import PlacementRequest, TaskRequest
from lattice_exchange.protocol.api_signing import RootStatement
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import load_signer
from testing.clusters import create_buyer_task, create_test_cluster
from testing.waiting import wait_until

MAX_UPLOAD_BYTES = 4 * 2**20
ROUTES = {
    name: route for name, route in vars(api_routes).items() if isinstance(route, api_routes.Route)
}
# This market's schema has no files. tests/embedding/test_publication.py covers one that has.
EXPECTED_STATUSES = {"GET_SCHEMA_FILE": 404, "UPLOAD_SCHEMA_CHUNK": 409}
OWNER_ID, OTHER_ID = "b0000", "b0001"
SELLER_IDS = ["s0000", "s0001", "s0002"]


@dataclass
class RawApi:
    """Sends requests without the SDK's validation, retries or failover."""

    http: httpx.Client
    api_urls: list[str]
    keys: dict[str, str]
    path_parameters: dict[str, str]

    def send_request(self, route, caller, body=None, *, node_index=0, query=None, **parameters):
        encode = msgspec.msgpack.encode if route.is_upload else msgspec.json.encode
        api_key = self.keys.get(caller, caller)
        return self.http.request(
            route.method,
            self.api_urls[node_index] + route.format_path(**self.path_parameters | parameters),
            headers={"Authorization": f"Bearer {api_key}"} if api_key else {},
            content=body if body is None or isinstance(body, bytes) else encode(body),
            params=query,
        )


def get_error(response):
    return response.status_code, response.json().get("code")


def build_task_request(cluster, name="", validation_row_count=None):
    datasets = []
    for split, row_count in (("train", None), ("validation", validation_row_count)):
        with np.load(cluster.market.get_buyer_path(OWNER_ID, split)) as table:
            datasets.append(
                encode_dataset(table["features"][:row_count], table["labels"][:row_count])
            )
    return TaskRequest(*datasets, name=name)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"max_upload_bytes": MAX_UPLOAD_BYTES, "unsold_quote_retention_seconds": 0.1}
    directory = tmp_path_factory.mktemp("api")
    with create_test_cluster(
        directory, seller_count=len(SELLER_IDS), node_count=2, exchange_settings=settings
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.create_client(OWNER_ID) as client:
        yield client


@pytest.fixture(scope="module")
def operator(cluster):
    with cluster.create_operator_client() as operator:
        yield operator


@pytest.fixture(scope="module")
def task(cluster, client):
    return create_buyer_task(cluster, client)


@pytest.fixture(scope="module")
def api(cluster, client, task):
    """The raw API, with the IDs of one object of each kind that `OWNER_ID` owns."""
    quote = client.request_quote(task, seller_ids=SELLER_IDS)
    payment = client.settle_quote(quote, idempotency_key="first")
    client.wait_for_delivery(payment)
    job = client.submit_ranking_job(task, idempotency_key="first")
    client.wait_for_job(job)
    state = cluster.state
    keys = {
        "buyer": state.buyer_api_keys[OWNER_ID],
        "other buyer": state.buyer_api_keys[OTHER_ID],
        "seller": state.seller_api_keys[quote.lines[0].seller_id],
        "operator": state.operator_api_key,
    }
    parameters = {
        "task_id": task.task_id,
        "quote_id": quote.quote_id,
        "payment_id": payment.payment_id,
        "job_id": job.job_id,
        "party_id": OWNER_ID,
        "audit_id": "absent",
        "approval_id": "absent",
        "name": "alice",
    }
    with httpx.Client(verify=ssl.create_default_context(cafile=state.ca_file), timeout=300) as http:
        yield RawApi(http, state.api_urls, keys, parameters | {"sha256": "0" * 64})


@pytest.fixture(scope="module")
def description(api):
    return api.http.get(api.api_urls[0] + "/openapi").json()


@pytest.fixture(scope="module")
def valid_bodies(cluster, api, task):
    """A valid request body for each route that takes one."""
    with np.load(cluster.market.reference_path) as table:
        reference = encode_dataset(table["features"], table["labels"])
    schema = api.send_request(api_routes.GET_SCHEMA, "buyer").json()
    quote = {"task_id": task.task_id, "seller_ids": SELLER_IDS}
    transfer = {"party_id": OTHER_ID, "amount_cents": 1}
    root_signer = load_signer(root_key_file := cluster.state_directory / "keys" / "signing.key")
    with cluster.create_operator_client(api_urls=cluster.state.api_urls[1]) as operator:
        operator.revoke_key(unused_key_id := "0" * 16, root_key_file, force=True)
        key_ring, node_id = operator.get_key_ring(), operator.check_readiness().node_id
    candidate = api.send_request(api_routes.GET_CANDIDATE_KEY, "operator", node_index=1).json()
    certificate = root_signer.certify_key(node_id, base64.b64decode(candidate["public_key"]))
    return {
        "ACTIVATE_NODE_KEY": msgspec.to_builtins({"certificate": certificate}),
        "REVOKE_NODE_KEY": msgspec.to_builtins({"signed": key_ring.revocations[unused_key_id]}),
        "PUBLISH_ACCEPTED_DOCUMENTS": RootStatement(key_ring.accepted_documents),
        "FINALIZE_UPGRADE": {"ignore_offline_nodes": False},
        "CREATE_TASK": build_task_request(cluster, "described"),
        "PLACE_TASK": PlacementRequest(task.task_id, "rows", frozenset(api.api_urls)),
        "CREATE_QUOTE": quote,
        "RANK_SELLERS": quote,
        "CREATE_PRICE_CURVE": quote,
        "SUBMIT_VALUATION": {"idempotency_key": "described", "quote": quote},
        "CREATE_PAYMENT": {
            "idempotency_key": "first",
            "quote": api.send_request(api_routes.GET_QUOTE, "buyer").json(),
        },
        "PUBLISH_SCHEMA": SchemaRequest(
            reference, schema["class_names"], schema["encoder"], schema["encoder_version"]
        ),
        "FIND_MISSING_CHUNKS": ChunkList(["c" * 64]),
        "UPLOAD_TASK_CHUNK": Chunk(b"chunk"),
        "UPLOAD_SCHEMA_CHUNK": Chunk(b"chunk"),
        "ADMIT_PARTY": {"party_id": "described", "role": "buyer"},
        "CREATE_API_KEY": {"name": "alice", "scopes": ["read"]},
        "UPDATE_PARTY": {"status": "active"},
        "RECORD_DEPOSIT": transfer | {"idempotency_key": "deposit"},
        "RECORD_WITHDRAWAL": transfer | {"idempotency_key": "withdrawal"},
        "UPDATE_SETTINGS": {"settlement_paused": False},
        "REVIEW_AUDIT": {"decision": "uphold"},
    }


def test_description_is_valid_and_lists_exactly_the_route_table(description):
    openapi_spec_validator.validate(description)

    described = {(key.upper(), path) for path, item in description["paths"].items() for key in item}

    assert described == {(route.method, route.path) for route in ROUTES.values()}


@pytest.mark.parametrize("name", ROUTES)
def test_request_and_response_match_the_description(
    cluster, client, api, description, valid_bodies, monkeypatch, name
):
    route, body = ROUTES[name], valid_bodies.get(name)
    if route is api_routes.DELETE_TASK:
        task_id = create_buyer_task(cluster, client, name="deleted").task_id
        monkeypatch.setitem(api.path_parameters, "task_id", task_id)
    operation = description["paths"][route.path][route.method.lower()]

    def validate_instance(instance, content):
        schema = content["application/json"]["schema"] | {"components": description["components"]}
        jsonschema.validate(instance, schema)

    response = api.send_request(route, route.roles[0] if route.roles else None, body, node_index=1)

    names_absent_object = "{audit_id}" in route.path or "{approval_id}" in route.path
    expected_status = 404 if names_absent_object else EXPECTED_STATUSES.get(name, 200)
    assert response.status_code == expected_status, response.text
    content = operation["responses"][str(response.status_code)]["content"]
    assert response.headers["content-type"].split(";")[0] in content
    assert ("security" in operation) == bool(route.roles)
    if route.response_type is not bytes:
        validate_instance(response.json(), content)
    if isinstance(body, dict):
        validate_instance(body, operation["requestBody"]["content"])


@pytest.mark.parametrize("name", [name for name, route in ROUTES.items() if route.roles])
def test_route_refuses_every_other_role_and_unknown_keys(api, valid_bodies, name):
    route, body = ROUTES[name], valid_bodies.get(name)

    for caller in (None, "lxk_unknown"):
        assert get_error(api.send_request(route, caller, body)) == (401, "unauthenticated")
    for role in set(api_routes.ANY_KEY.roles) - set(route.roles):
        assert get_error(api.send_request(route, role, body)) == (403, "forbidden")


@pytest.mark.parametrize(
    "name",
    [name for name, route in ROUTES.items() if "buyer" in route.roles and name != "CREATE_API_KEY"],
)
def test_buyer_cannot_reach_another_buyers_objects(api, valid_bodies, name):
    route = ROUTES[name]
    names_an_object = "{" in route.path or isinstance(valid_bodies.get(name), dict)

    response = api.send_request(route, "other buyer", valid_bodies.get(name))

    if names_an_object:
        assert get_error(response) in [(404, "not_found"), (403, "forbidden")]
    else:
        assert response.status_code == 200
        assert not any(value in response.text for value in api.path_parameters.values())


@pytest.mark.parametrize(
    "name", [name for name, route in ROUTES.items() if "seller" in route.roles]
)
def test_seller_learns_nothing_about_quotes_or_other_sellers(api, valid_bodies, name):
    seller_id = api.send_request(api_routes.GET_IDENTITY, "seller").json()["party_id"]

    response = api.send_request(ROUTES[name], "seller", valid_bodies.get(name))

    assert response.status_code == EXPECTED_STATUSES.get(name, 200)
    assert set(re.findall(r"\b[sb]\d{4}\b|task_\w{32}|quote_\w{32}", response.text)) <= {seller_id}


def test_cursor_cannot_leave_the_callers_history(api):
    for cursor in ("", f"../{OWNER_ID}/", "\U0010ffff"):
        response = api.send_request(api_routes.LIST_QUOTES, "other buyer", query={"cursor": cursor})
        assert response.json()["items"] == []


@pytest.mark.parametrize(
    ("changes", "expected_code"),
    [
        ({}, "invalid_request"),
        ({"seller_ids": []}, "invalid_request"),
        ({"seller_id": "s0000"}, "invalid_request"),
        ({"seller_ids": ["../s0000"]}, "invalid_request"),
        ({"max_seller_count": "2"}, "invalid_request"),
        ({"budget_cents": -1}, "invalid_request"),
        ({"seller_ids": [OTHER_ID]}, "unknown_seller"),
        ({"seller_ids": [f"s{index}" for index in range(65)]}, "limit_exceeded"),
        ({"seller_ids": ["s"] * 10_001, "max_seller_count": 1}, "limit_exceeded"),
    ],
)
def test_bad_quote_request_gets_a_stable_code(api, task, changes, expected_code):
    body = {"task_id": task.task_id} | changes

    assert get_error(api.send_request(api_routes.CREATE_QUOTE, "buyer", body)) == (
        400,
        expected_code,
    )


@pytest.mark.parametrize(
    ("route", "body", "expected_error"),
    [
        (api_routes.CREATE_QUOTE, b"", (400, "invalid_request")),
        (api_routes.CREATE_QUOTE, b'{"task_id": "\xff"}', (400, "invalid_request")),
        (api_routes.CREATE_QUOTE, b" " * (2**20 + 1), (413, "body_too_large")),
        (api_routes.CREATE_PAYMENT, b'{"quote": {"a":' + b"[" * 10**5, (400, "invalid_request")),
        (api_routes.CREATE_TASK, b"\0" * (MAX_UPLOAD_BYTES + 1), (413, "body_too_large")),
        (api_routes.CREATE_TASK, {"train": {"labels": [""] * 800_001}}, (400, "limit_exceeded")),
        (api_routes.CREATE_TASK, {"model": {"hidden_units": 10**6}}, (400, "invalid_request")),
    ],
    ids=["empty", "not-utf8", "large-json", "nested", "large-upload", "row-count", "model"],
)
def test_bad_body_gets_a_stable_code(api, route, body, expected_error):
    assert get_error(api.send_request(route, "buyer", body)) == expected_error


def test_payment_body_has_room_for_a_quote_that_omits_every_candidate(api):
    omitted = [{"seller_id": "s" * 64, "reason": "r" * 32}] * 10_000
    payload = base64.b64encode(msgspec.json.encode({"omitted": omitted}))

    errors = [
        get_error(api.send_request(api_routes.CREATE_PAYMENT, "buyer", body))
        for body in (b'{"quote": {"payload": "%b"}}' % payload, b" " * (4 * 2**20 + 1))
    ]

    assert errors == [(400, "invalid_request"), (413, "body_too_large")]


def test_small_validation_set_is_refused(cluster, api):
    request = build_task_request(cluster, validation_row_count=99)

    response = api.send_request(api_routes.CREATE_TASK, "buyer", request)

    assert get_error(response) == (400, "invalid_request")
    assert "at least 100" in response.json()["message"]


def test_task_quota_holds_across_nodes_and_does_not_count_repeats(cluster, api, operator):
    api_key = operator.admit_party("limited", "buyer").api_key
    operator.update_party("limited", quota=Quota(tasks_per_day=2))

    def create_task(index):
        request = build_task_request(cluster, str(index))
        return api.send_request(api_routes.CREATE_TASK, api_key, request, node_index=index % 2)

    with ThreadPoolExecutor(5) as executor:
        responses = list(executor.map(create_task, range(5)))

    statuses = [response.status_code for response in responses]
    assert sorted(statuses) == [200, 200, 429, 429, 429]
    assert int(responses[statuses.index(429)].headers["retry-after"]) > 3_600
    assert create_task(statuses.index(200)).json() == responses[statuses.index(200)].json()
    assert len(api.send_request(api_routes.LIST_TASKS, api_key).json()["items"]) == 2


def test_requests_over_the_pending_limit_get_429(cluster, api, operator):
    api_key = operator.admit_party("flood", "buyer").api_key
    operator.update_party("flood", quota=Quota(pending_valuation_count=1))
    task = api.send_request(api_routes.CREATE_TASK, api_key, build_task_request(cluster)).json()
    body = {"task_id": task["task_id"], "max_seller_count": 2}

    with ThreadPoolExecutor(16) as executor:
        arguments = [api_routes.CREATE_QUOTE] * 64, [api_key] * 64, [body] * 64
        responses = list(executor.map(api.send_request, *arguments))

    assert {response.status_code for response in responses} == {200, 429}
    assert all(item.status_code == 200 or "retry-after" in item.headers for item in responses)
    assert all(float(item.headers["Lattice-Queue-Seconds"]) >= 0 for item in responses)


def test_both_nodes_give_the_same_estimate(cluster, task):
    def request_estimate(api_url):
        with cluster.create_client(OWNER_ID, api_urls=[api_url]) as client:
            # Unlike a quote request, a job is not forwarded to the task's owner.
            quote = client.wait_for_job(client.submit_quote_job(task, seller_ids=SELLER_IDS))
        return quote.predicted_gain, quote.price_cents, quote.lines

    first_url, second_url = cluster.state.api_urls

    assert wait_until(
        lambda: request_estimate(first_url) == request_estimate(second_url), "the caches agree"
    )


def count_jobs(api, node_index, function_name):
    text = api.send_request(api_routes.GET_METRICS, "operator", node_index=node_index).text
    match = re.search(rf'worker_job_seconds_count{{function="{function_name}"}} (\S+)', text)
    return float(match[1]) if match else 0


def create_task_at_first_node(cluster, api, name):
    """Return a quote request for a new task, once the second node forwards it to the first."""

    def is_forwarded():
        request = build_task_request(cluster, f"{name}-{next(attempt_numbers)}")
        placement = PlacementRequest(request.name, "rows", frozenset(api.api_urls[:1]))
        api.send_request(api_routes.PLACE_TASK, "buyer", placement)
        task_id = api.send_request(api_routes.CREATE_TASK, "buyer", request).json()["task_id"]
        body = {"task_id": task_id, "seller_ids": SELLER_IDS}
        response = api.send_request(api_routes.CREATE_QUOTE, "buyer", body, node_index=1)
        return response.headers.get(TASK_NODE_HEADER) == api.api_urls[0] and body

    attempt_numbers = itertools.count()
    return wait_until(is_forwarded, "the nodes know each other")


def test_other_node_forwards_valuations_and_copies_the_prepared_task_for_a_job(cluster, api):
    body = create_task_at_first_node(cluster, api, "forwarded")
    names = "write_task", "value_request", "rank_sellers", "search_targets"
    counts = {name: count_jobs(api, 1, name) for name in names}

    for route in (api_routes.CREATE_QUOTE, api_routes.RANK_SELLERS, api_routes.CREATE_PRICE_CURVE):
        response = api.send_request(route, "buyer", body, node_index=1)
        assert (response.status_code, response.headers[TASK_NODE_HEADER]) == (200, api.api_urls[0])
    assert {name: count_jobs(api, 1, name) for name in names} == counts

    with cluster.create_client(OWNER_ID, api_urls=api.api_urls[1:]) as client:
        client.wait_for_job(client.submit_quote_job(body["task_id"], SELLER_IDS))
    assert count_jobs(api, 1, "write_task") == counts["write_task"]


def test_busy_node_forwards_an_upload_that_was_not_placed(cluster, api, operator):
    def is_prepared_by_second_node():
        name = f"unplaced-{next(attempt_numbers)}"
        for index in range(40):  # Reservations count as load, until the node refuses them.
            placement = PlacementRequest(f"{name}-{index}", "rows", frozenset(api.api_urls[:1]))
            if api.send_request(api_routes.PLACE_TASK, "other buyer", placement).status_code == 429:
                break
        count = count_jobs(api, 1, "write_task")
        request = build_task_request(cluster, name)
        response = api.send_request(api_routes.CREATE_TASK, api_key, request)
        return count_jobs(api, 1, "write_task") > count and response.json()

    attempt_numbers, api_key = itertools.count(), operator.admit_party("unplaced", "buyer").api_key
    task = wait_until(is_prepared_by_second_node, "the first node forwards an upload")

    body = {"task_id": task["task_id"], "seller_ids": SELLER_IDS}
    response = api.send_request(api_routes.CREATE_QUOTE, api_key, body)
    assert (response.status_code, response.headers[TASK_NODE_HEADER]) == (200, api.api_urls[1])


def test_quote_survives_a_lost_owner_with_the_same_baseline(cluster, api):
    body = create_task_at_first_node(cluster, api, "lost")
    # The sellers of the lost node may be omitted, and then change the gain.
    expected_score = api.send_request(api_routes.RANK_SELLERS, "buyer", body).json()[
        "baseline_score"
    ]

    cluster.kill_process("exchange-0")
    try:
        with cluster.create_client(OWNER_ID, api_urls=api.api_urls[1:]) as client:
            quote = client.request_quote(body["task_id"], SELLER_IDS)
    finally:
        cluster.start()

    assert quote.baseline_score == expected_score


@pytest.mark.parametrize(
    ("change", "expected_reason"),
    [({"paused": True}, "paused_by_operator"), ({"status": "suspended"}, "suspended")],
)
def test_operator_action_on_one_node_changes_the_next_quote_on_another(
    cluster, api, task, change, expected_reason
):
    second_node = cluster.create_client(OWNER_ID, api_urls=api.api_urls[1:])
    api.send_request(api_routes.UPDATE_PARTY, "operator", change, party_id="s0002")
    try:
        quote = second_node.request_quote(task, seller_ids=SELLER_IDS)
        with pytest.raises(LatticeError, match=f"^seller_unavailable.*{expected_reason}"):
            second_node.request_quote(task, seller_ids=SELLER_IDS, require_all=True)
    finally:
        second_node.close()
        restored = {"paused": False, "status": "active"}
        api.send_request(api_routes.UPDATE_PARTY, "operator", restored, party_id="s0002")
        cluster.start()

    assert quote.status == "partial"
    assert (quote.omitted[0].seller_id, quote.omitted[0].reason) == ("s0002", expected_reason)
    assert "s0002" not in [line.seller_id for line in quote.lines]


def test_tariff_scales_the_price_and_is_logged(client, operator, task):
    cents_per_point = operator.get_settings().cents_per_point
    price_cents = client.request_quote(task, seller_ids=SELLER_IDS).list_price_cents
    operator.update_settings(SettingsUpdate(cents_per_point=3 * cents_per_point))
    action = next(operator.iterate_actions())
    new_price_cents = client.request_quote(task, seller_ids=SELLER_IDS).list_price_cents
    operator.update_settings(SettingsUpdate(cents_per_point=cents_per_point))

    assert new_price_cents == pytest.approx(3 * price_cents, rel=0.05)
    assert price_cents > 0
    assert action.parameters == {"cents_per_point": str(3 * cents_per_point)}


def test_pages_cover_the_history_once_newest_first(api, client, task):
    quote_ids = [client.request_quote(task, seller_ids=["s0000"]).quote_id for _ in range(5)]

    listed_ids, query = [], {"limit": 2}
    while query.get("cursor", "") is not None:
        page = api.send_request(api_routes.LIST_QUOTES, "buyer", query=query).json()
        listed_ids += [msgspec.json.decode(item["payload"])["quote_id"] for item in page["items"]]
        query["cursor"] = page["next_cursor"]

    assert listed_ids[:5] == quote_ids[::-1]
    assert len(set(listed_ids)) == len(listed_ids)


def test_unsold_quote_is_purged_and_a_sold_one_is_kept(api, client, operator, task):
    operator.update_settings(SettingsUpdate(quote_lifetime_seconds=10))
    sold, unsold = (client.request_quote(task, seller_ids=SELLER_IDS) for _ in range(2))
    client.submit_payment(sold, idempotency_key="kept")
    operator.update_settings(SettingsUpdate(quote_lifetime_seconds=3_600))

    def get_status(quote):
        return api.send_request(api_routes.GET_QUOTE, "buyer", quote_id=quote.quote_id).status_code

    wait_until(lambda: get_status(unsold) == 404, "the unsold quote is purged")

    assert time.time() > unsold.expires_at
    assert get_status(sold) == 200


def test_accepted_valuation_finishes_on_another_node_after_a_crash(cluster, api, task):
    body = {"idempotency_key": "crash", "quote": {"task_id": task.task_id, "max_seller_count": 2}}
    node = psutil.Process(cluster.state.get_process("exchange-0").pid)
    for worker in node.children(recursive=True):
        worker.suspend()
    job = api.send_request(api_routes.SUBMIT_VALUATION, "buyer", body).json()
    cluster.kill_process("exchange-0")

    def get_finished_job():
        response = api.send_request(api_routes.SUBMIT_VALUATION, "buyer", body, node_index=1)
        return response.json()["status"] != "pending" and response.json()

    try:
        finished = wait_until(get_finished_job, "the other node finishes the job")
    finally:
        cluster.start()

    assert (finished["job_id"], finished["status"]) == (job["job_id"], "succeeded")
    assert api.send_request(api_routes.SUBMIT_VALUATION, "buyer", body).json() == finished
    body["quote"]["max_seller_count"] = 1
    conflict = api.send_request(api_routes.SUBMIT_VALUATION, "buyer", body)
    assert get_error(conflict) == (409, "idempotency_conflict")
