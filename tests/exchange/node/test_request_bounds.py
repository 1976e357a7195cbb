"""No request, and no single party, takes a node's memory, connections or upload budget."""

import gzip
import http.client
import io
import ssl
from contextlib import ExitStack, closing, suppress

import httpx
import numpy as np
import psutil
import pytest

from lattice_exchange.exchange.console.context import SESSION_COOKIE_NAME
from lattice_exchange.exchange.console.sessions import derive_csrf_token
from testing.clusters import create_buyer_task, create_test_cluster

MAX_UPLOAD_BYTES = 16 * 2**20
MAX_CONNECTION_COUNT = 32
FORM_HEADERS = {"Content-Type": "application/x-www-form-urlencoded"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"max_upload_bytes": MAX_UPLOAD_BYTES, "max_connection_count": MAX_CONNECTION_COUNT}
    settings["max_task_bytes"] = MAX_UPLOAD_BYTES
    directory = tmp_path_factory.mktemp("bounds")
    with create_test_cluster(directory, seller_count=1, exchange_settings=settings) as cluster:
        yield cluster


@pytest.fixture
def browser(cluster):
    url = cluster.state.api_urls[0]
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    with httpx.Client(base_url=url, verify=context, headers={"Origin": url}, timeout=120) as client:
        yield client


def sign_in(browser, api_key):
    """Return the session's CSRF token."""
    assert browser.post("/console/sign-in", data={"api_key": api_key}).status_code == 303
    return derive_csrf_token(browser.cookies[SESSION_COOKIE_NAME])


def start_unfinished_request(cluster, stack, path, headers):
    """Return once the node waits for the body."""
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    address = cluster.state.api_urls[0].removeprefix("https://")
    connection = http.client.HTTPSConnection(address, context=context, timeout=60)
    stack.enter_context(closing(connection))
    with suppress(OSError):  # The node may refuse the connection.
        connection.putrequest("POST", path)
        for name, value in (headers | {"Expect": "100-continue"}).items():
            connection.putheader(name, value)
        connection.endheaders()
        connection.sock.recv(1)


def start_unfinished_requests(cluster, stack, path, request_count):
    authorization = f"Bearer {cluster.state.buyer_api_keys['b0001']}"
    headers = {"Authorization": authorization, "Transfer-Encoding": "chunked"}
    for _ in range(request_count):
        start_unfinished_request(cluster, stack, path, headers)


@pytest.mark.parametrize("part", ["form", "query", "cookie"])
def test_requests_without_a_key_do_not_stay_in_memory(cluster, browser, part):
    node = psutil.Process(cluster.state.get_process("exchange-0").pid)
    initial_bytes = node.memory_info().rss

    for request_index in range(99):
        fields = [f"{index:x}={request_index:02}" for index in range(8_000)]
        if part == "form":
            browser.post("/console/sign-in", content="&".join(fields), headers=FORM_HEADERS)
        elif part == "query":
            browser.get("/console?" + "&".join(fields))
        else:
            browser.get("/console", headers={"Cookie": ";".join(fields)})

    assert node.memory_info().rss - initial_bytes < 40 * 2**20


@pytest.mark.parametrize(
    ("party_id", "field_count", "expected_text"),
    [
        ("s0000", 1, "requires the role buyer"),
        ("b0000", 20_000, "over 10,100 fields"),
        ("b0000", 300_000, "exceeds 1,048,576 bytes"),
    ],
)
def test_upload_form_is_bounded_before_it_is_parsed(
    cluster, browser, party_id, field_count, expected_text
):
    sign_in(browser, (cluster.state.buyer_api_keys | cluster.state.seller_api_keys)[party_id])

    response = browser.post("/console/tasks", content="a=b&" * field_count, headers=FORM_HEADERS)

    assert expected_text in response.text


@pytest.mark.parametrize(
    ("charset", "content", "repeat_count", "expected_text"),
    [
        ("UTF-8", b"a", 1, "invalid; reload the page"),
        ("punycode", b"a", 1, "must be UTF-8"),
        ("utf-8", b"\xff", 1, "must be UTF-8"),
        ("utf-8", b"\xff", 2**20 + 1, "exceeds 1,048,576 bytes"),
    ],
)
def test_multipart_text_is_checked_before_it_is_decoded(
    cluster, browser, charset, content, repeat_count, expected_text
):
    sign_in(browser, cluster.state.buyer_api_keys["b0000"])
    files = {"note": (None, content * repeat_count, f"text/plain; charset={charset}")}

    assert expected_text in browser.post("/console/tasks", files=files).text


def build_long_file():
    return gzip.compress(b"f0,label\n" + b"1,a\n" * 1_000_000 + b"not a number,a\n")


def build_file_of_long_labels():
    return gzip.compress(b"f0,label\n" + (b"1," + b"a" * 100 + b"\n") * 120_000)


def build_wide_file():
    file = io.BytesIO()
    features = np.zeros((MAX_UPLOAD_BYTES // 400, 64), np.float32)
    np.savez_compressed(file, features=features, labels=np.zeros(len(features), int))
    return file.getvalue()


@pytest.mark.parametrize(
    ("build_file", "expected_text"),
    [
        (build_long_file, "above the limit of 800,000"),
        (build_wide_file, "feature value count"),
        (build_file_of_long_labels, "feature value count"),
    ],
)
def test_compressed_upload_is_refused_where_it_passes_a_limit(
    cluster, browser, build_file, expected_text
):
    fields = {"csrf_token": sign_in(browser, cluster.state.buyer_api_keys["b0000"])}
    files = dict.fromkeys(("train", "validation"), ("table", build_file()))

    assert expected_text in browser.post("/console/tasks", data=fields, files=files).text


def test_compressed_upload_counts_at_its_decoded_size(cluster, browser):
    fields = {"csrf_token": sign_in(browser, cluster.state.buyer_api_keys["b0001"])}
    features = np.zeros((MAX_UPLOAD_BYTES // 2**10, 64), np.float32)
    np.savez_compressed(
        file := io.BytesIO(), features=features, labels=np.zeros(len(features), int)
    )
    files = dict.fromkeys(("train", "validation"), ("table", file.getvalue()))
    assert "Wrong width" in browser.post("/console/tasks", data=fields, files=files).text
    headers = {
        "Origin": cluster.state.api_urls[0],
        "Cookie": f"{SESSION_COOKIE_NAME}={browser.cookies[SESSION_COOKIE_NAME]}",
        "Content-Length": str(MAX_UPLOAD_BYTES * 3 // 4),
    }

    with ExitStack() as stack:
        start_unfinished_request(cluster, stack, "/console/tasks", headers)
        response = browser.post("/console/tasks", data=fields, files=files)

    assert response.status_code == 429


def test_idle_uploads_of_one_buyer_block_no_other(cluster):
    with ExitStack() as stack, cluster.create_client("b0000", retry_seconds=0) as client:
        start_unfinished_requests(cluster, stack, "/v1/tasks", 4)

        assert create_buyer_task(cluster, client).train_row_count > 0


def test_operator_gets_in_while_one_buyer_holds_all_connections(cluster):
    with ExitStack() as stack, cluster.create_operator_client(retry_seconds=15) as operator:
        start_unfinished_requests(cluster, stack, "/v1/payments", 2 * MAX_CONNECTION_COUNT)

        assert operator.get_account("b0001").held_cents == 0
