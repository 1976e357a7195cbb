"""A market moves from one encoder to another while a buyer requests quotes."""

import asyncio
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market.schemas import build_schema_key
from lattice_exchange.store.config import load_store_config, open_store
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster, get_seller_status
from testing.markets import WIDTH
from testing.waiting import wait_until

MOVED_ID, REMAINING_ID = "s0000", "s0001"
# A wider encoder with another order of the same signal, so the first model is useless on it.
NEW_WIDTH = WIDTH + 8
SCHEMA_OPTIONS = {"class_names": ["1", "0"], "encoder": "second", "max_dimension": NEW_WIDTH}


def read_rows(path):
    with np.load(path) as table:
        return table["features"].astype(np.float32), table["labels"]


def encode_again(path):
    features, labels = read_rows(path)
    noise = np.random.default_rng(len(labels)).standard_normal((len(labels), NEW_WIDTH - WIDTH))
    return np.hstack([noise, -2 * features[:, ::-1]]).astype(np.float32), labels


def call_json(*arguments):
    process = call_lattice(*arguments, "--json")
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def call_seller(cluster, *arguments):
    config_file = cluster.state.get_process(MOVED_ID).config_file
    return call_json("seller", *arguments, "--config", config_file)


def write_export(path, features, labels):
    ids = np.arange(len(labels))
    np.savez(path, features=features, labels=labels, record_id=ids, patient_id=ids)
    return path


def buy_model(client, task):
    payment = client.settle_quote(client.request_quote(task, [MOVED_ID]))
    assert client.wait_for_delivery(payment).status == "delivered"
    return payment


def read_purchase(client, payment):
    return SimpleNamespace(
        payment=client.get_payment(payment),
        provenance=client.get_provenance(payment),
        model=client.fetch_estimator(payment),
    )


def wait_for_pilots(cluster, previous_id=None):
    def find_commitment_id():
        status = get_seller_status(cluster, MOVED_ID)
        is_ready = status.quotable and status.completed_pilot_count == 2
        return is_ready and status.commitment_id != previous_id and status.commitment_id

    commitment_id = wait_until(find_commitment_id, "the new listing has its pilots")
    cluster.start()  # Waits until every node quotes it.
    return commitment_id


def request_quotes(cluster, task, is_stopped):
    """Return the quotes of searches. Any error fails the test."""
    quotes = []
    with cluster.create_client("b0001") as client:
        while not is_stopped.wait(0.05):
            quotes.append(client.request_quote(task, max_seller_count=2))
    return quotes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("schemas")
    with create_test_cluster(directory, seller_count=2, node_count=2, worker_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.create_client("b0000") as client:
        yield client


@pytest.fixture(scope="module")
def move(cluster, client, tmp_path_factory):
    """What buyers and the clinic saw before, during and after the clinic's move."""
    directory, market = tmp_path_factory.mktemp("exports"), cluster.market
    seller_path, seen = market.get_seller_path(MOVED_ID), SimpleNamespace()
    new_export = write_export(directory / "new.npz", *encode_again(seller_path))
    call_seller(cluster, "assign-ids", write_export(directory / "old.npz", *read_rows(seller_path)))
    seen.first_commitment_id = wait_for_pilots(cluster)
    seen.first_task = create_buyer_task(cluster, client)
    seen.first_payment = buy_model(client, seen.first_task)
    seen.first_purchase = read_purchase(client, seen.first_payment)
    seen.open_quote = client.request_quote(seen.first_task, [MOVED_ID], require_all=True)
    with cluster.create_client("b0001") as other_client:
        load_task, is_stopped = create_buyer_task(cluster, other_client, "b0001"), threading.Event()

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(request_quotes, cluster, load_task, is_stopped)
        try:
            config_file = cluster.state.get_process(MOVED_ID).config_file
            options = ("--schema-version", 2, "--config", config_file)
            command = ("seller", "change-schema", new_export, *options)
            seen.running_error = call_lattice(*command).stderr
            cluster.stop_process(MOVED_ID)
            seen.unpublished_error = call_lattice(*command).stderr
            with cluster.create_operator_client() as operator:
                reference = encode_again(market.reference_path)
                seen.schema = operator.publish_schema(reference, schema_version=2, **SCHEMA_OPTIONS)
            (seen.first_budget,) = call_seller(cluster, "budget")
            seen.report = call_json(*command)
            cluster.start_process(MOVED_ID)
            wait_until(lambda: call_seller(cluster, "status")["is_running"], "the node runs")
            call_seller(cluster, "commit")
            seen.second_commitment_id = wait_for_pilots(cluster, seen.first_commitment_id)
            splits = ("train", "validation")
            datasets = {x: encode_again(market.get_buyer_path("b0000", x)) for x in splits}
            seen.second_task = client.create_task(**datasets, schema_version=2)
            seen.second_payment = buy_model(client, seen.second_task)
        finally:
            is_stopped.set()
    seen.load_quotes = load.result()
    return seen


def test_only_a_stopped_node_changes_to_a_published_schema(cluster, move):
    assert "stop the node" in move.running_error
    assert "has not published a schema with schema_version=2" in move.unpublished_error
    assert move.report["moved_count"] == move.report["relistable_count"] == 8_000
    assert call_seller(cluster, "status")["schema_version"] == 2


def test_schemas_are_immutable_and_consecutive(cluster, client, move):
    reference = encode_again(cluster.market.reference_path)
    with cluster.create_operator_client() as operator:
        assert operator.publish_schema(reference, schema_version=2, **SCHEMA_OPTIONS) == move.schema
        for version, code in ((1, "idempotency_conflict"), (2, "idempotency"), (4, "invalid_req")):
            with pytest.raises(LatticeError, match=code):
                operator.publish_schema(reference, schema_version=version)

    assert (client.get_schema().input_width, client.get_schema(2)) == (WIDTH, move.schema)
    with pytest.raises(LatticeError, match="schema_version=3"):
        create_buyer_task(cluster, client, schema_version=3)
    with pytest.raises(LatticeError, match="wrong_width"):
        create_buyer_task(cluster, client, schema_version=2)


def test_task_is_offered_only_the_sellers_of_its_schema(client, move):
    versions = {seller.seller_id: seller.schema_version for seller in client.list_sellers()}
    assert versions == {MOVED_ID: 2, REMAINING_ID: 1}
    for task, own_id, other_id in (
        (move.first_task, REMAINING_ID, MOVED_ID),
        (move.second_task, MOVED_ID, REMAINING_ID),
    ):
        search = client.request_quote(task, max_seller_count=2)
        named = client.request_quote(task, [own_id, other_id])

        assert (search.status, [line.seller_id for line in search.lines]) == ("complete", [own_id])
        assert [(x.seller_id, x.reason) for x in named.omitted] == [(other_id, "other_schema")]
        assert [entry.seller_id for entry in client.rank_sellers(task).sellers] == [own_id]
    with pytest.raises(LatticeError, match="commitment_replaced"):
        client.settle_quote(move.open_quote)


def test_quotes_of_the_first_schema_continue_and_never_have_the_second_listing(move):
    for quote in move.load_quotes:
        assert REMAINING_ID in [line.seller_id for line in quote.lines]
        assert move.second_commitment_id not in [line.commitment_id for line in quote.lines]
    assert (move.load_quotes[-1].status, len(move.load_quotes[-1].lines)) == ("complete", 1)


def test_both_listings_spend_one_budget(cluster, move):
    (budget,) = call_seller(cluster, "budget")

    assert move.first_budget["spent_epsilon"] < budget["spent_epsilon"] <= 10
    assert (move.report["sketch_rho"], budget["reserve_rho"]) == (0.125, 0)
    names = ("sketch_rho", "pilot_rho", "reserve_rho")
    assert sum(budget[x] for x in names) < sum(move.first_budget[x] for x in names) - 0.125
    assert (
        0 < budget["pilot_rho"] < move.first_budget["pilot_rho"] + 0.29 < move.report["pilot_rho"]
    )


def test_each_purchase_keeps_its_encoder_model_and_receipt_after_a_restart(cluster, client, move):
    cluster.stop()
    cluster.start()
    first, second = (read_purchase(client, x) for x in (move.first_payment, move.second_payment))
    path = cluster.market.get_buyer_path("b0000", "validation")
    features, labels = read_rows(path)

    assert first.payment == move.first_purchase.payment
    assert first.provenance == move.first_purchase.provenance
    assert (first.provenance.encoder, second.provenance.encoder) == ("unspecified", "second")
    np.testing.assert_array_equal(
        first.model.predict_proba(features), move.first_purchase.model.predict_proba(features)
    )
    # The buyer's own rows give about 0.67, and the clinic's site raises that to about 0.83.
    assert np.mean(second.model.predict(encode_again(path)[0]) == labels) > 0.76


def test_erasure_reaches_the_second_listing(cluster, client, move):
    report = call_seller(cluster, "erase", "--patient", "7")

    commitment_id = wait_for_pilots(cluster, move.second_commitment_id)
    assert report["erased_count"] == 1
    quote = client.request_quote(move.second_task, [MOVED_ID])
    assert [line.commitment_id for line in quote.lines] == [commitment_id]


def test_restore_has_both_schemas_and_verification_finds_a_lost_one(cluster, move, tmp_path):
    config_file = next(x.config_file for x in cluster.state.processes if x.role == "exchange")
    restored_file = tmp_path / "restored/nodes/new/config.toml"
    call_json("ledger", "backup", "--config", config_file, "--output", tmp_path / "backup")
    call_lattice(
        "exchange",
        "init",
        "new",
        "--no-archive",
        "--directory",
        tmp_path / "restored",
        "--host",
        "localhost",
    )
    call_json("ledger", "restore", tmp_path / "backup", "--config", restored_file)

    async def read_and_delete_schema():
        store = await open_store(load_store_config(restored_file))
        schema = await store.get_object(build_schema_key(2), Schema)
        await store.write_documents(deletes=[build_schema_key(2)])
        await store.close()
        return schema

    assert asyncio.run(read_and_delete_schema()).hash == move.schema.schema_hash
    process = call_lattice("ledger", "verify", "--config", restored_file)
    assert process.returncode != 0
    assert "lacks schema/version/2" in process.stdout + process.stderr
