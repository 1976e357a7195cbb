"""Each kind of bad input gets its stable code from a real exchange, and changes nothing."""

import time

import httpx
import msgspec
import numpy as np
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.network.tls import create_anonymous_context
from testing.clusters import create_buyer_task, create_test_cluster, get_balances
from testing.waiting import wait_until

MAX_UPLOAD_BYTES = 2**21


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_test_cluster(
        tmp_path_factory.mktemp("bad-input"),
        seller_count=1,
        exchange_settings={"max_upload_bytes": MAX_UPLOAD_BYTES},
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.create_client("b0000") as client:
        yield client


@pytest.fixture(scope="module")
def task(cluster, client):
    return create_buyer_task(cluster, client)


@pytest.fixture(scope="module")
def rows(cluster):
    with np.load(cluster.market.get_buyer_path("b0000", "validation")) as arrays:
        return arrays["features"].astype(np.float32), arrays["labels"]


@pytest.fixture
def assert_refused(cluster, client):
    def read_state():
        histories = (client.iterate_tasks(), client.iterate_quotes(), client.iterate_payments())
        return get_balances(cluster), client.get_account(), *map(list, histories)

    def assert_refused(expected_code, function, *arguments, **keywords):
        state_before = read_state()
        with pytest.raises(LatticeError) as error:
            function(*arguments, **keywords)
        assert error.value.code == expected_code, error.value
        assert read_state() == state_before
        return error.value.message

    return assert_refused


def replace_value(array, index, value):
    changed = array.copy()
    changed[index] = value
    return changed


BAD_DATASETS = {
    "nan": ("non_finite_value", lambda x, y: (replace_value(x, (3, 2), np.nan), y)),
    "infinity": ("non_finite_value", lambda x, y: (replace_value(x, (3, 2), -np.inf), y)),
    "narrow": ("wrong_width", lambda x, y: (x[:, 1:], y)),
    "unknown_label": ("unknown_label", lambda x, y: (x, replace_value(y, 5, 77))),
    "empty": ("empty_dataset", lambda x, y: (x[:0], y[:0])),
    "oversized": ("body_too_large", lambda x, y: (np.tile(x, (40, 1)), np.tile(y, 40))),
}


@pytest.mark.parametrize("parameter", ["train", "validation"])
@pytest.mark.parametrize("case", BAD_DATASETS)
def test_bad_dataset_is_refused_by_the_sdk_and_by_the_exchange(
    client, rows, assert_refused, case, parameter
):
    expected_code, corrupt_rows = BAD_DATASETS[case]
    sources = {"train": rows, "validation": rows, parameter: corrupt_rows(*rows)}
    unchecked_request = TaskRequest(**{name: encode_dataset(*sources[name]) for name in sources})

    messages = [
        assert_refused(expected_code, client.create_task, **sources),
        assert_refused(
            expected_code, client._transport.call_route, api_routes.CREATE_TASK, unchecked_request
        ),
    ]

    expected_text = str(MAX_UPLOAD_BYTES) if case == "oversized" else parameter
    assert all(expected_text in message for message in messages), messages


@pytest.mark.parametrize("parameter", ["train", "validation"])
def test_rows_of_zeros_are_refused(client, rows, assert_refused, parameter):
    features, labels = rows
    sources = {"train": (features[::2], labels[::2]), "validation": (features[1::2], labels[1::2])}
    sources[parameter] = replace_value(sources[parameter][0], slice(30), 0), sources[parameter][1]

    message = assert_refused("invalid_request", client.create_task, **sources)

    assert f"30 of the {len(sources[parameter][1])} {parameter} rows have one value" in message


@pytest.mark.parametrize(
    ("shape", "expected_text"),
    [((240_001, 1), "limit of 240,000"), ((33_000, 8_192), "limit of 1,073,741,824")],
)
def test_large_validation_set_is_refused_before_any_upload(
    client, rows, monkeypatch, shape, expected_text
):
    monkeypatch.setattr(client, "_transport", None)
    validation = np.broadcast_to(np.float16(0), shape), np.zeros(shape[0], int)

    with pytest.raises(LatticeError, match=f"validation.*{expected_text}"):
        client.create_task(train=rows, validation=validation)


def test_unknown_seller(client, task, assert_refused):
    message = assert_refused("unknown_seller", client.request_quote, task, ["s0000", "s9999"])
    assert "s9999" in message


def test_empty_mix(client, task, assert_refused):
    assert "seller_ids" in assert_refused("invalid_request", client.request_quote, task, [])


def test_forged_quote(client, task, assert_refused):
    quote = client.request_quote(task, ["s0000"])
    payload = quote.signed.payload.replace(f":{quote.price_cents}", ":1")
    assert payload != quote.signed.payload

    forged = msgspec.structs.replace(quote.signed, payload=payload)
    assert_refused("invalid_signature", client.settle_quote, forged, "forged")


def test_expired_quote(cluster, client, task, assert_refused):
    with cluster.create_operator_client() as operator:
        lifetime_seconds = operator.get_settings().quote_lifetime_seconds
        operator.update_settings(SettingsUpdate(quote_lifetime_seconds=0.1))
        quote = client.request_quote(task, ["s0000"])
        operator.update_settings(SettingsUpdate(quote_lifetime_seconds=lifetime_seconds))
    wait_until(lambda: time.time() > quote.expires_at, "the quote expires")

    assert_refused("quote_expired", client.settle_quote, quote, "expired")


def test_insufficient_funds(cluster, client, task, assert_refused):
    quote = client.request_quote(task, ["s0000"])
    surplus_cents = client.get_account().available_cents - (quote.price_cents - 1)
    with cluster.create_operator_client() as operator:
        operator.record_withdrawal("b0000", surplus_cents, idempotency_key="drain")
        assert_refused("insufficient_funds", client.settle_quote, quote, "one-cent-short")
        operator.record_deposit("b0000", surplus_cents, idempotency_key="refill")


def test_another_buyers_task_and_quote(cluster, client, task, assert_refused):
    quote = client.request_quote(task, ["s0000"])
    with cluster.create_client("b0001") as other_client:
        assert_refused("not_found", other_client.get_task, task.task_id)
        assert_refused("not_found", other_client.request_quote, task, ["s0000"])
        assert_refused("not_found", other_client.get_quote, quote.quote_id)
        assert_refused("forbidden", other_client.settle_quote, quote, "stolen")


def test_wrong_api_key(cluster, assert_refused):
    with cluster.create_client("b0000", api_key="lxk_wrong") as client:
        assert_refused("unauthenticated", client.get_account)


@pytest.mark.parametrize("content", [b"", b"{", b"[]", b'{"task_id": 1}', b"[" * 10_000])
def test_malformed_body(cluster, content):
    response = httpx.post(
        cluster.state.api_urls[0] + api_routes.CREATE_QUOTE.path,
        content=content,
        headers={"Authorization": f"Bearer {cluster.state.buyer_api_keys['b0000']}"},
        verify=create_anonymous_context(cluster.state.ca_file),
        timeout=60,
    )

    assert (response.status_code, response.json()["code"]) == (400, "invalid_request")
