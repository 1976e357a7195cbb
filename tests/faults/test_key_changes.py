"""Keys and roots are replaced on a running market, and every promise holds."""

import asyncio
import dataclasses
import shutil
from contextlib import aclosing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from lattice_exchange import LatticeError
from lattice_exchange.client import verify_provenance, verify_quote, verify_receipt
from lattice_exchange.client.network import transport
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.simulation.cluster import processes
from testing.cli import run_lattice
from testing.clusters import create_buyer_task
from testing.faults.checker import check_history
from testing.faults.history import HISTORY_FILE_NAME, read_history
from testing.faults.local_run import HANG_TIMEOUT_SECONDS
from testing.faults.workload import Workload
from testing.key_changes import load_node_signer, restart_with_new_keys, run_key_command
from testing.waiting import wait_until
from tests.faults.harness import WORKLOAD, create_fault_cluster

SDK_TIMEOUT_SECONDS = 150.0
NODE_IDS = ("exchange-0", "exchange-1")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("keys")
    with create_fault_cluster(directory, node_count=2, replica_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def history(cluster):
    """A run in which each node's key is rotated, and then revoked."""

    def wait_for_receipt(calls, key_id):
        def has_receipt():
            return any(x.payment.receipt.key_id == key_id for x in list(calls) if is_receipted(x))

        wait_until(has_receipt, f"key {key_id} has signed a receipt")

    def replace_key(calls, node_id):
        old_key_id = load_node_signer(cluster, node_id).key_id
        wait_for_receipt(calls, old_key_id)
        new_key = run_key_command(cluster, "rotate-key", node_id)
        run_key_command(cluster, "revoke-key", old_key_id)
        wait_for_receipt(calls, new_key["key_id"])

    async def record_history():
        # No fault is injected, so a shorter timeout would only measure the machine's speed.
        options = dataclasses.replace(WORKLOAD, request_timeout_seconds=SDK_TIMEOUT_SECONDS)
        workload = Workload(cluster, options, cluster.state_directory / HISTORY_FILE_NAME)
        async with asyncio.timeout(HANG_TIMEOUT_SECONDS), aclosing(workload):
            await workload.prepare_market()
            async with workload.generate_load():
                for node_id in NODE_IDS:
                    await asyncio.to_thread(replace_key, workload.calls, node_id)
            await workload.read_history()

    asyncio.run(record_history())
    return read_history(cluster.state_directory / HISTORY_FILE_NAME)


@pytest.fixture
def buyer(cluster, history):
    """The client, the task and the API key of a buyer that has funds and no credit."""
    with cluster.create_operator_client() as operator:
        buyer_id = f"buyer-{len(operator.list_parties())}"
        api_key = operator.admit_party(buyer_id, "buyer").api_key
        operator.record_deposit(buyer_id, 10**9, idempotency_key=buyer_id)
    with cluster.create_client("b0000", api_key=api_key) as client:
        yield client, create_buyer_task(cluster, client), api_key


def is_receipted(call):
    return call.payment is not None and call.payment.receipt is not None


def request_priced_quote(client, task):
    def find_quote():
        quote = client.request_quote(task, max_seller_count=1, excluded_seller_ids=["s0005"])
        return quote if quote.lines else None

    return wait_until(find_quote, "a quote sells a seller")


def test_rotations_and_revocations_under_load_break_no_promise_and_fail_no_call(cluster, history):
    with cluster.create_operator_client() as operator:
        key_ring = operator.get_key_ring()
    receipts = {call.payment.receipt for call in history.calls if is_receipted(call)}
    failure_codes = {"invalid_signature", "unavailable", "internal_error"}

    assert check_history(history) == []
    assert [x for x in history.calls if x.outcome == "unknown" or x.code in failure_codes] == []
    assert len(key_ring.revocations) == 2
    assert {receipt.key_id for receipt in receipts} == key_ring.certificates.keys()
    for receipt in receipts:
        verify_receipt(receipt, history.public_key, key_ring)


def test_stolen_key_signs_nothing_after_its_revocation(
    cluster, history, buyer, tmp_path, monkeypatch
):
    monkeypatch.setattr(transport, "PAGE_SIZE", 3)  # The list of documents then has several pages.
    client, task, api_key = buyer
    config_file = cluster.state.get_process("exchange-0").config_file
    stolen_signer = load_node_signer(cluster, "exchange-0")
    connection = {"api_urls": cluster.state.api_urls[0], "api_key": api_key}
    with cluster.create_client("b0000", **connection) as node_client:
        payment = node_client.settle_quote(request_priced_quote(node_client, task), "used-key")
        provenance = node_client.get_provenance(payment).signed_provenance
        open_quote, other_quote = (request_priced_quote(node_client, task) for _ in range(2))
    assert {x.key_id for x in (payment.receipt, provenance)} == {stolen_signer.key_id}
    # A refused payment stores its quote as a purchase, which must not outlast the revocation.
    other_payload = decode_document(other_quote.signed, Quote)
    refused_quotes = [
        stolen_signer.sign_document(replace(other_payload, quote_id=quote_id, issued_at=0.0))
        for quote_id in ("quote_forged", other_payload.quote_id)
    ]
    for signed in refused_quotes:
        with pytest.raises(LatticeError, match="idempotency_conflict"):
            client.submit_payment(signed, "used-key")

    with cluster.create_operator_client(api_urls=cluster.state.api_urls[1]) as operator:
        root_key_file = cluster.state_directory / "keys" / "signing.key"
        with pytest.raises(LatticeError, match="is in use by exchange-0"):
            operator.revoke_key(stolen_signer.key_id, root_key_file)
        with pytest.raises(LatticeError, match="but the market's root key is"):
            operator.revoke_key(stolen_signer.key_id, root_key_file.with_name("derivation.key"))
        operator.revoke_key(stolen_signer.key_id, root_key_file, force=True)
    wait_until(
        lambda: not processes.is_running(cluster.state.get_process("exchange-0")), "the node stops"
    )

    key_ring = client.get_key_ring()
    assert client.get_payment(payment).receipt == payment.receipt
    assert verify_receipt(payment.receipt, history.public_key, key_ring).status == "settled"
    assert verify_provenance(provenance, history.public_key, key_ring=key_ring).sellers
    for receipt in filter(None, (item.receipt for item in history.payments)):
        verify_receipt(receipt, history.public_key, key_ring)
    forged_quote = replace(decode_document(open_quote.signed, Quote), issued_at=0.0)
    for signed in (stolen_signer.sign_document(forged_quote), *refused_quotes, other_quote.signed):
        with pytest.raises(LatticeError, match="revoked key"):
            client.settle_quote(signed)
    with (
        cluster.create_client("b0000") as other_client,
        pytest.raises(LatticeError, match="forbidden"),
    ):
        other_client.submit_payment(open_quote.signed, "foreign-key")
    assert client.settle_quote(replace(open_quote.signed, certificate=None)).status == "settled"

    forged_receipt = replace(decode_document(payment.receipt, Receipt), payment_id="forged")
    receipt_file, ring_file = tmp_path / "payment.json", tmp_path / "ring.json"
    receipt_file.write_bytes(
        msgspec.json.encode({"receipt": stolen_signer.sign_document(forged_receipt)})
    )
    ring_file.write_bytes(msgspec.json.encode(key_ring))
    for arguments in (
        ("buyer", "verify", "--public-key", history.public_key.hex(), "--key-ring", ring_file),
        ("ledger", "import-receipts", "--config", config_file),
    ):
        assert "revoked key" in run_lattice(*arguments, receipt_file, check=False).stderr
    restart_with_new_keys(cluster, "exchange-0")


def test_sellers_and_receipts_outlast_the_replacement_of_both_roots(cluster, history, buyer):
    client, task, _ = buyer
    old_public_key = client.get_public_key()
    old_ca_file = shutil.copy(cluster.state.ca_file, cluster.state_directory / "old-ca.pem")
    keys = MarketKeys.load_or_create(cluster.state_directory / "keys")

    keys.replace_authority()
    keys.replace_root_key()
    restart_with_new_keys(cluster, *NODE_IDS)
    run_key_command(cluster, "revoke-key", keys.root_signer.key_id, "--force")

    payment = client.settle_quote(request_priced_quote(client, task))
    assert payment.status == "settled"
    seller_ca_file = (
        cluster.state_directory / "sellers" / payment.lines[0].seller_id / "keys/ca.pem"
    )
    assert seller_ca_file.read_text() == Path(cluster.state.ca_file).read_text()
    assert seller_ca_file.read_text() != Path(old_ca_file).read_text()
    with cluster.create_operator_client(ca_file=old_ca_file) as operator:
        public_key, key_ring = operator.get_public_key(), operator.get_key_ring()
    assert public_key != old_public_key
    receipt = next(x.receipt for x in history.payments if x.receipt is not None)
    forged_receipt = replace(verify_receipt(receipt, public_key, key_ring), amount_cents=-1)
    with pytest.raises(LatticeError, match="revoked key"):
        verify_receipt(keys.root_signer.sign_document(forged_receipt), public_key, key_ring)


def test_payments_and_quotes_outlast_the_replacement_of_the_root_key(cluster, history, buyer):
    client, task, _ = buyer
    sold_quote, open_quote = (request_priced_quote(client, task) for _ in range(2))
    payment = client.settle_quote(sold_quote, "order")
    stolen_signer = load_node_signer(cluster, "exchange-0")
    keys = MarketKeys.load_or_create(cluster.state_directory / "keys")

    def require_earlier_documents():
        assert client.settle_quote(sold_quote, "order").payment_id == payment.payment_id
        payloads = {quote.signed.payload for quote in client.iterate_quotes()}
        assert payloads >= {sold_quote.signed.payload, open_quote.signed.payload}
        forged_quote = replace(decode_document(open_quote.signed, Quote), issued_at=0.0)
        with pytest.raises(LatticeError, match="invalid_signature"):
            client.submit_payment(stolen_signer.sign_document(forged_quote), "forged")

    keys.replace_root_key()
    restart_with_new_keys(cluster, *NODE_IDS)
    require_earlier_documents()
    run_key_command(cluster, "revoke-key", keys.root_signer.key_id, "--force")
    require_earlier_documents()

    assert client.get_quote(sold_quote.quote_id) == sold_quote
    assert sold_quote in client.iterate_quotes()
    # The SDK of 0.4.0 sends these requests, and verifies their answers without a key ring.
    signed_quotes = [
        *client._transport.iterate_items(api_routes.LIST_QUOTES),
        client._transport.call_route(api_routes.GET_QUOTE, quote_id=sold_quote.quote_id),
    ]
    quote_ids = [verify_quote(x, client.get_public_key(), None).quote_id for x in signed_quotes]
    assert quote_ids.count(sold_quote.quote_id) == 2


def test_quote_that_is_paid_after_the_revocation_of_its_key_verifies(cluster, history, buyer):
    client, task, _ = buyer
    quote = request_priced_quote(client, task)
    run_key_command(cluster, "rotate-key", quote.signed.certificate.node_id)
    run_key_command(cluster, "revoke-key", quote.signed.key_id)

    assert client.settle_quote(quote).status == "settled"

    assert client.get_quote(quote.quote_id) == quote
    assert verify_quote(quote.signed, client.get_public_key(), client.get_key_ring()) == quote
