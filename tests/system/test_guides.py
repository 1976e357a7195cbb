"""The README and the buyer's guide work as written. test_deployment.py runs the operator's."""

import csv
import json
import shlex

import pytest

from lattice_exchange.client import load_estimator
from testing.cli import run_lattice
from testing.clusters import create_test_cluster, write_buyer_files
from testing.guides import build_environment, read_code_blocks, run_code, run_guide


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("guides")
    with create_test_cluster(directory, seller_count=2, node_count=2, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def environment(cluster, tmp_path):
    """The README's buyer cannot purchase the same model again, so the guide has its own."""
    write_buyer_files(cluster.market, tmp_path)
    exports = run_lattice("cluster", "env", "--state", cluster.state_directory, "b0001").stdout
    assignments = [word for word in shlex.split(exports) if word != "export"]
    return build_environment(dict(assignment.split("=", 1) for assignment in assignments))


def read_statement_kinds(directory):
    with open(directory / "statement.csv", newline="") as file:
        return {row["kind"] for row in csv.DictReader(file)}


def test_readme_example_pays_for_a_quote(cluster, environment):
    code = "\n".join([*read_code_blocks("../README.md", "python"), "print(payment.status)"])
    environment["LATTICE_API_KEY"] = cluster.state.buyer_api_keys["b0000"]

    output = run_code(code, "python", cluster.market.root.parent, environment)

    assert output.split()[-1] == "settled"


def test_python_blocks(tmp_path, environment):
    output = run_guide("buyer.md", "python", tmp_path, environment)

    assert "Offered gain" in output
    assert {"deposit", "settlement"} <= read_statement_kinds(tmp_path)


def test_shell_blocks(tmp_path, environment):
    output = run_guide("buyer.md", "sh", tmp_path, environment)

    assert output.count(json.loads((tmp_path / "quote.json").read_text())["quote_id"]) >= 2
    assert load_estimator(tmp_path / "model.npz").n_features_in_ == 32
    assert {"deposit", "settlement"} <= read_statement_kinds(tmp_path)


def test_submitted_ranking_can_be_awaited_by_another_command(tmp_path, environment):
    def run_buyer_command(arguments):
        return json.loads(
            run_code(f"lattice buyer {arguments} --json", "sh", tmp_path, environment)
        )

    task = run_buyer_command("create-task --train train.npz --validation validation.npz")
    job = run_buyer_command(f"rank {task['task_id']} --submit")

    ranking = run_buyer_command(f"wait {job['job_id']}")

    assert sorted(seller["seller_id"] for seller in ranking["sellers"]) == ["s0000", "s0001"]
