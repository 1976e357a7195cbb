"""An operator's change also holds against requests that are in transit, and across restarts."""

import http.client
import re
import shutil
import ssl
from contextlib import closing
from urllib.parse import urlencode, urlsplit

import msgspec
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.simulation.cluster import LocalCluster
from testing.clusters import create_buyer_task, create_test_cluster, get_balances
from testing.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_test_cluster(tmp_path_factory.mktemp("cluster"), seller_count=2) as running:
        yield running


def request_quote(cluster, buyer_id):
    with cluster.create_client(buyer_id) as buyer:
        task = create_buyer_task(cluster, buyer, buyer_id)
        return buyer.request_quote(task, ["s0000"])


def test_payment_refused_during_a_suspension_stays_refused_for_its_key(cluster):
    quote, expected_balances = request_quote(cluster, "b0000"), get_balances(cluster)
    with cluster.create_operator_client() as operator, cluster.create_client("b0000") as buyer:
        for status in ("suspended", "active"):
            operator.update_party("b0000", status=status)
            with pytest.raises(LatticeError, match="forbidden"):
                buyer.submit_payment(quote, "order-1")

        assert get_balances(cluster) == expected_balances
        assert buyer.wait_for_delivery(buyer.settle_quote(quote, "order-2")).status == "delivered"


def test_payment_refused_after_its_body_arrives_stays_refused_for_its_key(cluster):
    quote = request_quote(cluster, "b0000")
    body = msgspec.json.encode(PaymentRequest(quote.signed, "order-3"))
    headers = {
        "Authorization": f"Bearer {cluster.state.buyer_api_keys['b0000']}",
        "Content-Length": len(body),
        "Expect": "100-continue",
    }
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    address = urlsplit(cluster.state.api_urls[0]).netloc
    with (
        closing(http.client.HTTPSConnection(address, context=context)) as connection,
        cluster.create_operator_client() as operator,
    ):
        connection.request("POST", "/v1/payments", headers=headers)
        assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100")
        operator.update_party("b0000", status="suspended")
        connection.send(body)
        status = connection.getresponse().status
        operator.update_party("b0000", status="active")

    assert status == 403
    with cluster.create_client("b0000") as buyer, pytest.raises(LatticeError, match="forbidden"):
        buyer.submit_payment(quote, "order-3")


def test_key_replaced_before_the_body_arrives_does_not_pay(cluster):
    body = msgspec.json.encode(PaymentRequest(request_quote(cluster, "b0001").signed, "late"))
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    address, expected_balances = urlsplit(cluster.state.api_urls[0]).netloc, get_balances(cluster)
    with closing(http.client.HTTPSConnection(address, context=context)) as connection:
        connection.putrequest("POST", "/v1/payments?wait_seconds=20")
        connection.putheader("Authorization", f"Bearer {cluster.state.buyer_api_keys['b0001']}")
        connection.putheader("Content-Length", len(body))
        # The node asks for the body once it has authenticated the headers.
        connection.putheader("Expect", "100-continue")
        connection.endheaders()
        assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100")
        with cluster.create_operator_client() as operator:
            operator.admit_party("b0001", "buyer")
        connection.send(body)

        assert connection.getresponse().status == 401

    assert get_balances(cluster) == expected_balances


def test_repeated_schema_is_logged_once(cluster):
    with cluster.create_operator_client() as operator:
        operator.publish_schema(cluster.market.reference_path)

        assert [item.action for item in operator.iterate_actions()].count("publish_schema") == 1


def test_download_writes_through_a_symbolic_link(cluster, tmp_path):
    (link := tmp_path / "latest.npz").symlink_to(tmp_path / "model.npz")
    with cluster.create_client("b0000") as buyer:
        buyer.download_model(buyer.settle_quote(request_quote(cluster, "b0000")), link)

    assert link.is_symlink()
    assert (tmp_path / "model.npz").stat().st_size > 0


@pytest.mark.parametrize("method", [LocalCluster.start, LocalCluster.stop])
def test_copied_state_directory_does_not_control_the_original(cluster, tmp_path, method):
    ignore = shutil.ignore_patterns("data*", "store")
    shutil.copytree(cluster.state_directory, tmp_path / "copy", ignore=ignore)

    with pytest.raises(LatticeError, match="was copied or moved"):
        method(LocalCluster(cluster.market.root, tmp_path / "copy"))


def test_start_does_not_wait_for_a_seller_whose_key_was_replaced(cluster):
    with cluster.create_operator_client() as operator:
        operator.admit_party("s0001", "seller")
        wait_until(
            lambda: operator.get_cluster_status().sellers[1].connection_problem,
            "its key is refused",
        )

    connected, readmitted = cluster.start()

    assert connected.quotable
    assert "lattice seller join" in readmitted.connection_problem


def test_key_replaced_before_a_console_form_arrives_is_refused(cluster):
    origin, context = (
        cluster.state.api_urls[0],
        ssl.create_default_context(cafile=cluster.state.ca_file),
    )
    headers = {"Origin": origin, "Content-Type": "application/x-www-form-urlencoded"}
    connection = http.client.HTTPSConnection(urlsplit(origin).netloc, context=context)

    def send_request(*arguments):
        connection.request(*arguments, headers=headers)
        response = connection.getresponse()
        return response.headers, response.read().decode()

    with closing(connection), cluster.create_operator_client() as operator:
        quote = request_quote(cluster, "b0000")
        form = f"api_key={cluster.state.buyer_api_keys['b0000']}"
        cookie = send_request("POST", "/console/sign-in", form)[0]["Set-Cookie"]
        headers["Cookie"] = cookie.partition(";")[0]
        _, page = send_request("GET", f"/console/quotes/{quote.quote_id}")
        path = re.search(r'action="([^"]*pay[^"]*)"', page)[1]
        form = urlencode(dict(re.findall(r'type="hidden" name="(\w+)" value="([^"]*)"', page)))
        headers |= {"Content-Length": len(form), "Expect": "100-continue"}
        connection.request("POST", path, headers=headers)
        assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100")
        cluster.state.buyer_api_keys["b0000"] = operator.admit_party("b0000", "buyer").api_key
        connection.send(form.encode())

        assert connection.getresponse().headers["Location"] == "/console/sign-in"
