"""A copy of a clinic's directory cannot override the decisions of the original."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from lattice_exchange.seller.config import load_config
from testing.cli import run_lattice, run_lattice_json
from testing.clusters import create_buyer_task, create_test_cluster, get_seller_status
from testing.waiting import wait_until


def copy_node(config_file, directory):
    shutil.copytree(config_file.parent, directory)
    copied_file = directory / config_file.name
    copied_file.write_text(config_file.read_text().replace(str(config_file.parent), str(directory)))
    assert Path(load_config(copied_file).data_directory).is_relative_to(directory)
    return copied_file


def wait_for_status(config_file, field_name, expected_text):
    def has_text():
        status = run_lattice_json("seller", "status", "--config", config_file)
        return expected_text in (status[field_name] or "")

    wait_until(has_text, f"{field_name} contains {expected_text!r}")


def test_restriction_holds_while_the_copy_runs_and_after_the_original_stops(tmp_path, request):
    with (
        create_test_cluster(tmp_path, seller_count=1, node_count=2, worker_count=1) as cluster,
        cluster.create_client("b0000") as client,
    ):
        task = create_buyer_task(cluster, client)
        quotes = [client.request_quote(task, ["s0000"]) for _ in range(2)]
        original_file = Path(cluster.state.get_process("s0000").config_file)
        copied_file = copy_node(original_file, tmp_path / "copy")
        copy = subprocess.Popen([sys.executable, "-m", "lattice_exchange.seller", copied_file])
        request.addfinalizer(copy.wait)
        request.addfinalizer(copy.kill)
        wait_for_status(copied_file, "connected_gateway_url", "wss://")

        run_lattice("seller", "pause", "--config", original_file)
        run_lattice("seller", "approve", "--buyer", "b0001", "--config", original_file)
        for config_file in (original_file, copied_file):
            wait_for_status(config_file, "connection_problem", "second node")
        wait_until(lambda: get_seller_status(cluster, "s0000").connection_problem, "it is reported")
        assert client.settle_quote(quotes[0]).void_reason == "policy_unconfirmed"

        os.kill(cluster.state.get_process("s0000").pid, signal.SIGTERM)
        wait_for_status(copied_file, "pause_reason", "older than")
        assert client.settle_quote(quotes[1]).void_reason == "buyer_not_approved"
