"""A new clinic follows its guides on a running cluster, and a buyer sees each effect."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from lattice_exchange import LatticeError
from testing.cli import run_lattice
from testing.clusters import create_buyer_task, create_test_cluster
from testing.guides import build_environment, read_code_blocks, run_code
from testing.waiting import wait_until

SELLER_ID = "north-clinic"
PAGE_NAMES = ("clinic", "corrections", "erasure", "clinic-maintenance")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clinic")
    cluster = create_test_cluster(directory, seller_count=2, buyer_count=3, worker_count=1)
    cluster.market.get_seller_path("s0001").rename(directory / "clinic.npz")
    with cluster:
        yield cluster


class GuideRunner:
    """Runs the guides' blocks in order, in the clinic's directory."""

    def __init__(self, directory, variables):
        self.directory, self.environment = directory, build_environment(variables)
        self.blocks = [
            block for name in PAGE_NAMES for block in read_code_blocks(f"guides/{name}.md", "sh")
        ]

    def run_next_block(self, expected_command):
        block = self.blocks.pop(0)
        assert f"lattice seller {expected_command}" in block
        return run_code(block, "sh", self.directory, self.environment)

    def start_next_block(self, stack):
        command = self.blocks.pop(0).split()
        log = stack.enter_context((self.directory / "node.log").open("w"))
        process = subprocess.Popen(command, cwd=self.directory, env=self.environment, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.terminate)
        wait_until(lambda: self.run_command("status")["is_running"], "the node is running")

    def run_command(self, arguments):
        command = f"lattice seller {arguments} --json"
        return json.loads(run_code(command, "sh", self.directory, self.environment))


def write_clinic_files(cluster, directory):
    with np.load(cluster.market.root.parent / "clinic.npz") as arrays:
        features, labels = arrays["features"], arrays["labels"]
    for name, count in (("records", 7_000), ("withdrawn", 10)):
        ids = {"record_id": np.arange(count), "patient_id": np.arange(count)}
        np.savez(directory / name, features=features[:count], labels=labels[:count], **ids)
    # Enough new records for a second segment: each keeps only the label's shift.
    indices, random = np.arange(12_000) % len(labels), np.random.default_rng(0)
    shifts = np.where(np.abs(features) > 2.5, features, 0)[indices]
    frame = pd.DataFrame(random.normal(shifts)).add_prefix("feature_").assign(label=labels[indices])
    frame["patient"] = [f"P-{index // 3:04}" for index in range(len(frame))]
    frame["image"] = [f"IMG-{index:05}" for index in range(len(frame))]
    frame.to_csv(directory / "new-records.csv", index=False)
    retaken = frame[-3:].rename(columns={"image": "record_id"})
    retaken.assign(feature_0=retaken["feature_0"] + 2).to_csv(
        directory / "retaken.csv", index=False
    )


def admit_clinic(cluster, seller_id):
    with cluster.create_operator_client() as operator:
        return operator.admit_party(seller_id, "seller").join_token


def find_quote(client, task):
    """Return a quote for the clinic's records, or None if the exchange does not offer them."""
    try:
        return client.request_quote(task, [SELLER_ID])
    except LatticeError as error:
        if error.code not in ("seller_unavailable", "unknown_seller"):
            raise
        return None


def test_guide(cluster, tmp_path):
    write_clinic_files(cluster, tmp_path)
    variables = {
        "JOIN_TOKEN": admit_clinic(cluster, SELLER_ID),
        "CA_FILE": cluster.state.ca_file,
        "GATEWAY_URL": cluster.state.gateway_urls[0],
    }
    guide = GuideRunner(tmp_path, variables)
    with ExitStack() as stack:
        buyer, other_buyer = (
            stack.enter_context(cluster.create_client(buyer_id)) for buyer_id in ("b0000", "b0002")
        )
        task = create_buyer_task(cluster, buyer)
        for command in ("join", "ceiling", "check"):
            guide.run_next_block(command)
        assert [entry["message_type"] for entry in guide.run_command("sent")] == ["Join", "Hello"]
        guide.start_next_block(stack)
        first_listing = guide.run_next_block("commit")

        quote = wait_until(lambda: find_quote(buyer, task), "the clinic is quoted")
        assert quote.lines[0].commitment_id in first_listing
        assert find_quote(other_buyer, create_buyer_task(cluster, other_buyer, "b0002")) is None
        payment = buyer.settle_quote(quote, idempotency_key="order-1")
        assert payment.status == "settled"
        statement = guide.run_command("statement")
        assert payment.amount_cents in [entry["amount_cents"] for entry in statement["earnings"]]
        assert {"enrollment", "payment"} <= {audit["kind"] for audit in statement["audits"]}

        guide.run_command("pause")
        wait_until(lambda: not find_quote(buyer, task), "the clinic is no longer quoted")
        guide.run_command("resume")
        quote = wait_until(lambda: find_quote(buyer, task), "the clinic is quoted again")

        guide.run_next_block("add")
        with pytest.raises(LatticeError, match="commitment_replaced"):
            buyer.settle_quote(quote, idempotency_key="order-2")
        assert payment.payment_id in guide.run_next_block("budget")
        for command in ("link-ids", "correct-records", "replace-features"):
            guide.run_next_block(command)
        assert guide.run_command("status")["segment_count"] == 2
        record_count = guide.run_command("status")["record_count"]
        guide.run_next_block("erase")
        guide.run_next_block("pause")

        assert guide.blocks == []
        assert find_quote(buyer, task) is None
        assert guide.run_command("status")["record_count"] == record_count - 13
        budgets = guide.run_command("budget")
        assert [budget["privacy_unit"] for budget in budgets] == ["patient", "patient"]
        assert all(0 < budget["spent_epsilon"] <= 8 for budget in budgets)
    key_body = (tmp_path / "tls" / "key.pem").read_text().splitlines()[1]
    assert key_body not in json.dumps(guide.run_command("sent"))
    assert "Traceback" not in (tmp_path / "node.log").read_text()


def test_token_works_once_and_a_new_one_keeps_the_settings(cluster, tmp_path):
    def join_market(directory, token):
        options = ["--ca-file", cluster.state.ca_file, "--directory", directory, "--token", token]
        options += ["--gateway-url", cluster.state.gateway_urls[0]]
        return run_lattice("seller", "join", *options, check=False)

    token = admit_clinic(cluster, "south-clinic")
    assert join_market(tmp_path / "first", token).returncode == 0
    assert "unauthenticated" in join_market(tmp_path / "second", token).stderr

    config_file = Path(tmp_path, "first", "seller.toml")
    config_file.write_text("keep_sent_messages = true\n" + config_file.read_text())
    assert join_market(tmp_path / "first", admit_clinic(cluster, "south-clinic")).returncode == 0
    assert "keep_sent_messages = true" in config_file.read_text()
