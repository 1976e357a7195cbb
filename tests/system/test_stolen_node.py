"""The steps after a theft, and then a restore, lose no payment and give the thief nothing."""

import shutil
import signal

import pytest
from msgspec.structs import replace

from lattice_exchange import LatticeError
from lattice_exchange.client import verify_quote, verify_receipt
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.simulation.cluster import readiness
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster
from testing.key_changes import load_node_signer, restart_with_new_keys, run_key_command
from testing.waiting import wait_until

HONEST_ID, STOLEN_ID = NODE_IDS = ("exchange-0", "exchange-1")


@pytest.fixture
def cluster(tmp_path):
    settings = {"archive": str(tmp_path / "archive")}
    with create_test_cluster(
        tmp_path, seller_count=2, node_count=2, exchange_settings=settings
    ) as cluster:
        yield cluster


def run_ledger_command(cluster, *arguments):
    config_file = cluster.state.get_process(HONEST_ID).config_file
    process = call_lattice("ledger", *arguments, "--config", config_file)
    assert process.returncode == 0, process.stdout + process.stderr


def test_documents_and_revocations_outlast_a_theft_and_a_restore(cluster, tmp_path):
    honest_url, stolen_url = cluster.state.api_urls
    keys = MarketKeys.load_or_create(cluster.state_directory / "keys")
    stolen_signer = load_node_signer(cluster, STOLEN_ID)
    with cluster.create_client("b0000", api_urls=stolen_url) as buyer:
        task = create_buyer_task(cluster, buyer)
        quotes = [buyer.request_quote(task, [seller_id]) for seller_id in ("s0000", "s0001")]
        revoked_key = buyer.create_api_key("clerk", ["read"]).api_key
    run_ledger_command(cluster, "backup", "--output", tmp_path / "backup")

    cluster.stop_process(STOLEN_ID)
    with cluster.create_client("b0000", api_urls=honest_url) as buyer:
        receipts = [buyer.settle_quote(quotes[0], quotes[0].quote_id).receipt]
        cluster.signal_process("s0001", signal.SIGSTOP)
        held = buyer.submit_payment(quotes[1], quotes[1].quote_id)
        run_key_command(cluster, "revoke-key", stolen_signer.key_id, "--force")
    keys.replace_authority()
    keys.replace_root_key()
    restart_with_new_keys(cluster, *NODE_IDS)
    cluster.signal_process("s0001", signal.SIGCONT)
    run_key_command(cluster, "revoke-key", keys.root_signer.key_id, "--force")
    cluster.stop_process(STOLEN_ID)  # It misses the next revocation.
    with cluster.create_client("b0000", api_urls=honest_url) as buyer:
        receipts.append(wait_until(lambda: buyer.get_payment(held).receipt, "the payment ends"))
        buyer.revoke_api_key("clerk")

    cluster.kill_process(HONEST_ID)
    shutil.rmtree(cluster.state_directory / "store")
    run_ledger_command(cluster, "restore", tmp_path / "backup")
    cluster.start_process(STOLEN_ID)
    with (
        cluster.create_client(
            "b0000", api_urls=stolen_url, api_key=revoked_key, retry_seconds=600
        ) as clerk,
        pytest.raises(LatticeError, match="unauthenticated"),
    ):
        clerk.get_identity()
    cluster.start_process(HONEST_ID)
    readiness.wait_for_nodes(cluster.state)
    run_key_command(cluster, "revoke-key", keys.root_signer.key_id, "--force")

    with cluster.create_client("b0000") as buyer:
        public_key, key_ring = buyer.get_public_key(), buyer.get_key_ring()
        for quote, signed in zip(quotes, receipts, strict=True):
            receipt = verify_receipt(signed, public_key, key_ring)
            payment = buyer.submit_payment(quote, quote.quote_id)
            assert (payment.payment_id, payment.status) == (receipt.payment_id, receipt.status)
            assert buyer.get_quote(quote.quote_id).signed.payload == quote.signed.payload
        assert verify_quote(quotes[0].signed, public_key, key_ring) == quotes[0]
        forged_quote = replace(decode_document(quotes[0].signed, Quote), quote_id="forged")
        with pytest.raises(LatticeError, match="invalid_signature"):
            buyer.submit_payment(stolen_signer.sign_document(forged_quote), "forged")
        forged_receipt = stolen_signer.sign_document(replace(receipt, amount_cents=-1))
        with pytest.raises(LatticeError, match="invalid_signature"):
            verify_receipt(forged_receipt, public_key, key_ring)
    run_ledger_command(cluster, "verify")


def test_key_of_a_replaced_root_is_not_listed_as_active(cluster):
    stolen_key_id = load_node_signer(cluster, STOLEN_ID).key_id
    cluster.kill_process(STOLEN_ID)
    run_key_command(cluster, "revoke-key", stolen_key_id, "--force")

    MarketKeys.load_or_create(cluster.state_directory / "keys").replace_root_key()
    restart_with_new_keys(cluster, HONEST_ID, waits_for_all_nodes=False)

    with cluster.create_operator_client(retry_seconds=600) as operator:
        active_keys = [key for key in operator.list_node_keys() if key.status == "active"]
    assert stolen_key_id not in [key.key_id for key in active_keys]
