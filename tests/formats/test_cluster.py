"""A cluster starts on the state that a release wrote, answers as before, and sells again."""

import asyncio
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.client import read_key_ring, verify_quote
from lattice_exchange.protocol.api_operator import MarketSettings
from lattice_exchange.protocol.api_quotes import PLAINTEXT_LOCATIONS, QUOTE_FORMAT_VERSION
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.simulation.cluster import LocalCluster, processes
from lattice_exchange.simulation.cluster.ports import PORT_RANGE, reserve_port, try_reserve_port
from lattice_exchange.simulation.cluster.state import read_state, write_state
from lattice_exchange.store.config import SqliteConfig
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.provisioning import (
    initialize_replica_set,
    provision_replica_set,
)
from lattice_exchange.store.settings import compute_object_port
from testing.cli import run_lattice_json
from tests.formats.fixture import (
    BUYER_ID,
    PAYING_KEY_NAME,
    REVOKED_KEY_NAME,
    SELLER_ID,
    Expectations,
    assert_fields_preserved,
    collect_answers,
)


def renew_certificates(paths):
    """Certify the stored keys again, because the stored certificates expire."""
    replicas, node = paths.state / "replicas", paths.state / "exchanges" / "exchange-0"
    for directory in (paths.state / "keys", replicas / "authority"):
        (directory / "ca.pem").unlink()
    authority = CertificateAuthority.load_or_create(paths.state / "keys")
    authority.issue_files(node / "keys", "exchange", node.name)
    for directory in (paths.state / "sellers").iterdir():
        authority.issue_files(directory / "keys", "seller", directory.name)
    endpoints = load_replica_config(replicas / "replica-0" / "replica.toml").endpoints
    provision_replica_set(replicas, endpoints)
    for path in (replicas / "client").glob("*.pem"):
        shutil.copy(path, node / "store-keys")


def select_sqlite_store(cluster, paths):
    state = cluster.state
    config_file = Path(state.list_processes("exchange")[0].config_file)
    fields = msgspec.toml.decode(config_file.read_bytes())
    fields["store"] = SqliteConfig(str(paths.sqlite_store))
    config_file.write_bytes(msgspec.toml.encode(fields))
    state.replica_count = 1
    state.processes = [process for process in state.processes if process.role != "replica"]
    write_state(paths.state, state)


def reserve_port_pair():
    """Return a port whose default object port is reserved too, because old files name none."""
    while True:
        object_port = compute_object_port(port := reserve_port())
        if object_port in PORT_RANGE and try_reserve_port(object_port):
            return port


def load_replicas(cluster, paths):
    (paths.state / "replicas" / "initialized").unlink()
    for replica in cluster.state.list_processes("replica"):
        cluster.start_process(replica.id)
    asyncio.run(initialize_replica_set(paths.state / "replicas"))
    paths.load_database_dump()


@pytest.fixture(params=[select_sqlite_store, load_replicas], ids=["sqlite", "mongodb"])
def cluster(request, paths, expectations):
    paths.replace_in_configs({str(port): str(reserve_port_pair()) for port in expectations.ports})
    renew_certificates(paths)
    cluster = LocalCluster(paths.market, paths.state)
    cluster.state = read_state(paths.state)
    with processes.stop_cluster_on_crash(paths.state):
        try:
            request.param(cluster, paths)
            cluster.start()
            yield cluster
        finally:
            cluster.stop()
    for replica in cluster.state.list_processes("replica"):
        shutil.rmtree(replica.data_directory)


def assert_payment_became_credit(paths, buyer, payment):
    account = buyer.get_account()
    quote = buyer.request_quote(buyer.get_quote(payment.quote_id).task_id, [SELLER_ID])
    credit_cents = payment.amount_cents - payment.refunded_cents
    assert quote.credits == {SELLER_ID: credit_cents}
    assert quote.price_cents == max(quote.list_price_cents - credit_cents, 0)

    # The earlier release issued this quote before `payment`, and nobody has paid it.
    paid_ids = {item.quote_id for item in buyer.iterate_payments()}
    open_quote = next(x for x in read_stored_quotes(paths) if x.quote_id not in paid_ids)
    expected_codes = "quote_outdated"
    if open_quote.format_version == QUOTE_FORMAT_VERSION:
        # The refusal depends on the date: the quote expires, and then the store drops the copy
        # without which its revoked key is refused.
        expected_codes = "commitment_replaced|quote_expired|invalid_signature"
    with pytest.raises(LatticeError, match=expected_codes):
        buyer.settle_quote(open_quote, idempotency_key="open quote")
    assert buyer.get_account() == account


def read_stored_quotes(paths):
    """Read the quotes from the backup, because a running node purges the unsold ones."""
    public_key = msgspec.json.decode(paths.expectations.read_bytes(), type=Expectations).public_key
    documents = paths.iterate_backup_documents("quote/")
    return [
        verify_quote(document.decode(SignedDocument), public_key, None) for document in documents
    ]


def assert_named_keys_keep_their_rights(cluster, api_keys, payment):
    with cluster.create_client(BUYER_ID, api_key=api_keys[PAYING_KEY_NAME]) as client:
        assert client.get_payment(payment).key_name == PAYING_KEY_NAME
        with pytest.raises(LatticeError, match="forbidden"):
            client.create_api_key("further", ["read"])
    with (
        cluster.create_client(BUYER_ID, api_key=api_keys[REVOKED_KEY_NAME]) as client,
        pytest.raises(LatticeError, match="unauthenticated"),
    ):
        client.get_account()


def test_cluster_resumes_from_stored_state(cluster, paths, expectations):
    verify_command = (
        "ledger",
        "verify",
        "--config",
        cluster.state.get_process("exchange-0").config_file,
    )
    assert run_lattice_json(*verify_command)["journal_hash"] == expectations.journal_hash
    # The fixture's operator never chose it.
    expectations.answers["settings"]["reserve_share"] = MarketSettings().reserve_share
    assert_fields_preserved(expectations.answers, collect_answers(cluster), "answers")

    with cluster.create_client(BUYER_ID) as buyer:
        settled_payments = [item for item in buyer.iterate_payments() if item.status == "settled"]
        payment = settled_payments[-1]
        old_quote = buyer.get_quote(payment.quote_id)
        probabilities = buyer.fetch_estimator(payment).predict_proba(expectations.features)
        np.testing.assert_allclose(probabilities, expectations.probabilities, rtol=1e-5)
        assert buyer.settle_quote(old_quote, idempotency_key="new") == payment
        with pytest.raises(LatticeError, match="idempotency_conflict"):
            buyer.settle_quote(old_quote, idempotency_key="refused")

        assert_payment_became_credit(paths, buyer, payment)
        if expectations.named_api_keys:
            assert_named_keys_keep_their_rights(cluster, expectations.named_api_keys, payment)
        if paths.key_ring.exists():
            assert buyer.get_key_ring().revocations == read_key_ring(paths.key_ring).revocations

        # This values the stored task on the stored evidence, and audits the stored table.
        quote = buyer.request_quote(old_quote.task_id, seller_ids=[SELLER_ID])
        new_payment = buyer.settle_quote(quote, idempotency_key="after the upgrade")
        assert new_payment.status == "settled"
        assert buyer.wait_for_delivery(new_payment).realized_gain > 0
        assert buyer.delete_task(quote.task_id).remaining_copies == PLAINTEXT_LOCATIONS

    stored_payment_count = len(expectations.answers["payments"])
    assert run_lattice_json(*verify_command)["payment_count"] == stored_payment_count + 1
