"""A running market whose three replicas are all secondaries, as during an endless election."""

import contextlib
from pathlib import Path

import psutil
from pymongo import MongoClient

from lattice_exchange.store.mongodb_store.client import build_client_options
from lattice_exchange.store.replication.config import load_replica_config
from testing.clusters import create_buyer_task, create_test_cluster

BUYER_ID = "b0000"
SELLER_IDS = ["s0000", "s0001"]
ONE_HOUR_SECONDS = 3600


@contextlib.contextmanager
def remove_primary(cluster):
    """Keep every replica from standing for election. The supervisors would restart the set."""
    with contextlib.ExitStack() as stack:
        databases = []
        for index in range(3):
            process = cluster.state.get_process(f"replica-{index}")
            config = load_replica_config(Path(process.config_file))
            options = build_client_options(config.tls) | {"directConnection": True}
            client = stack.enter_context(MongoClient(config.endpoint.database_address, **options))
            databases.append(client.admin)
            psutil.Process(process.pid).suspend()
            stack.callback(psutil.Process(process.pid).resume)
        databases.sort(key=lambda database: database.command("hello")["isWritablePrimary"])
        *secondaries, primary = databases
        for secondary in secondaries:
            secondary.command("replSetFreeze", ONE_HOUR_SECONDS)
        primary.command("replSetStepDown", ONE_HOUR_SECONDS, force=True)
        for database in databases:
            stack.callback(database.command, "replSetFreeze", 0)
        yield


def test_quote_is_issued_and_read_back_without_a_primary_and_settles_later(tmp_path):
    options = {"replica_count": 3, "node_count": 2, "worker_count": 1}
    with (
        create_test_cluster(tmp_path, seller_count=2, buyer_count=1, **options) as cluster,
        cluster.create_client(BUYER_ID, api_urls=cluster.state.api_urls[0]) as first_client,
        cluster.create_client(BUYER_ID, api_urls=cluster.state.api_urls[1]) as second_client,
    ):
        task = create_buyer_task(cluster, first_client)
        earlier_quote = first_client.request_quote(task, SELLER_IDS)

        with remove_primary(cluster):
            # The second node has not loaded the task yet.
            quote = second_client.request_quote(task, SELLER_IDS, require_all=True)
            stored_quote = first_client.get_quote(quote.quote_id)

        assert quote.lines == stored_quote.lines == earlier_quote.lines
        assert first_client.settle_quote(stored_quote).status == "settled"
        assert quote.quote_id in [item.quote_id for item in first_client.iterate_quotes()]
