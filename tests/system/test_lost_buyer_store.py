"""A lost buyer store is restored alone, and the ledger keeps its later payments."""

import json
import shutil
import sqlite3
from contextlib import closing

import numpy as np

from lattice_exchange.simulation.market_directory import format_seller_id
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster, get_balances


def test_lost_buyer_store_is_restored_without_a_rollback_of_the_ledger(tmp_path):
    store_file, backup_file = tmp_path / "east/store.sqlite3", tmp_path / "market.backup"
    settings = {"buyer_stores": {"east": {"kind": "sqlite", "path": str(store_file)}}}
    cluster = create_test_cluster(tmp_path, seller_count=3, exchange_settings=settings)

    def run_command(*arguments):
        config_file = cluster.state.get_process("exchange-0").config_file
        return call_lattice("ledger", *arguments, "--config", config_file)

    def request_quote(index, **options):
        task = create_buyer_task(cluster, buyer, name=f"task {index}", **options)
        return buyer.request_quote(task, [format_seller_id(index)])

    def purchase_model(quote):
        assert buyer.wait_for_delivery(buyer.settle_quote(quote)).status == "delivered"
        return quote

    with cluster, cluster.create_client("b0000") as buyer:
        saved_quote = purchase_model(request_quote(0))
        open_quote = request_quote(2)
        assert run_command("backup", "--output", backup_file).returncode == 0
        purchase_model(open_quote)
        later_quote = purchase_model(request_quote(1))
        with np.load(cluster.market.get_buyer_path("b0000", "train")) as arrays:
            features, labels = arrays["features"].astype(float), arrays["labels"]
        expected_balances = get_balances(cluster)
        cluster.stop_process("exchange-0")
        shutil.rmtree(store_file.parent)
        cluster.start()
        new_task = create_buyer_task(
            cluster, buyer, train=(-features, labels), name="after the loss"
        )

        assert "east is behind the archive" in run_command("backup", "--output", backup_file).stderr
        verification = run_command("verify", "--json")
        assert (verification.returncode, saved_quote.task_id in verification.stdout) == (1, True)

        cluster.stop_process("exchange-0")
        arguments = ("restore", backup_file, "--buyer-store", "east", "--json")
        restores = [run_command(*arguments) for _ in range(2)]
        cluster.start()

        for restore in restores:
            (problem,) = json.loads(restore.stdout)["problems"]
            assert (restore.returncode, later_quote.task_id in problem) == (1, True)
        assert get_balances(cluster) == expected_balances
        for quote in (saved_quote, later_quote):
            assert buyer.get_quote(quote.quote_id).signed == quote.signed
        assert buyer.get_task(saved_quote.task_id).name == "task 0"
        assert buyer.get_task(open_quote.task_id).expires_at is None
        with closing(sqlite3.connect(store_file)) as database:
            query = "SELECT expires_at FROM documents WHERE key LIKE 'quote/%'"
            assert database.execute(query).fetchall() == [(None,)] * 3
        assert buyer.get_task(new_task.task_id).name == "after the loss"
        assert run_command("backup", "--output", backup_file).returncode == 0
        assert create_buyer_task(cluster, buyer, name="task 1").task_id == later_quote.task_id
        assert buyer.get_task(later_quote.task_id).expires_at is None
        assert [request_quote(index).price_cents for index in range(3)] == [0] * 3
