"""The README and the buyer's guides work as written. test_deployment.py runs the operator's."""

import csv
import json
import shlex

import numpy as np
import pytest
from sklearn.base import clone
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import recall_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange.client import load_estimator
from lattice_exchange.datasets.reader import read_table
from testing.cli import run_lattice
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    write_buyer_files,
)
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
    page_names = ("buyer", "choosing-sellers", "own-model", "receipts")
    blocks = [x for name in page_names for x in read_code_blocks(f"guides/{name}.md", "python")]

    output = run_code("\n".join(blocks), "python", tmp_path, environment)

    assert "Model you receive" in output
    assert {"deposit", "settlement"} <= read_statement_kinds(tmp_path)


def test_shell_blocks(tmp_path, environment):
    output = run_guide("guides/command-line.md", "sh", tmp_path, environment)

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


def test_fitted_pipeline_that_beats_the_delivered_model_is_shown_as_better(cluster):
    tables = [read_table(cluster.market.get_seller_path(x)) for x in ("s0000", "s0001")]
    pipeline = make_pipeline(StandardScaler(), LogisticRegression()).fit(
        np.vstack([x.features for x in tables]), np.concatenate([x.labels for x in tables])
    )
    validation = read_table(cluster.market.get_buyer_path("b0000", "validation"))
    features, labels = validation.features, validation.labels

    with cluster.create_client(admit_new_buyer(cluster)) as client:
        quote, unfitted_quote = (
            client.request_quote(create_buyer_task(cluster, client, model=model), ["s0000"])
            for model in (pipeline, clone(pipeline))
        )
        payment = client.settle_quote(quote)
        estimator, delivery = client.fetch_estimator(payment), client.get_delivery(payment)
        later_task = create_buyer_task(cluster, client, current_scores=estimator)
        later_score = client.rank_sellers(later_task).current_score

    assert quote.current_score == pytest.approx(100 * pipeline.score(features, labels), abs=0.051)
    assert unfitted_quote.current_score == pytest.approx(quote.baseline_score, abs=0.051)
    assert (quote.improvement, unfitted_quote.improvement) == ("none", "clear")
    assert "no better than your model now" in str(quote)
    assert quote.price_cents == unfitted_quote.price_cents
    score = 100 * estimator.score(features, labels)
    assert delivery.realized_score == pytest.approx(score, abs=0.11)
    assert later_score == pytest.approx(score, abs=0.051)
    before, after = (
        100 * recall_score(labels, x.predict(features), average=None) for x in (pipeline, estimator)
    )
    realized_gains = [x.gain for x in delivery.realized_class_gains.values()]
    assert realized_gains == pytest.approx(after - before, abs=0.51)
    for figure, gain in zip(quote.delivered_class_gains.values(), realized_gains, strict=True):
        assert figure.interval[0] < gain


def test_command_line_takes_current_scores(tmp_path, environment):
    labels = read_table(tmp_path / "validation.npz").labels
    np.save(tmp_path / "scores.npy", np.where(np.arange(len(labels)) % 50, labels, 1 - labels))
    code = """
        files="--train train.npz --validation validation.npz --current-scores scores.npy"
        task_id=$(lattice buyer create-task $files --id-only)
        lattice buyer rank "$task_id"
        lattice buyer quote "$task_id" --seller s0000
    """

    output = " ".join(run_code(code, "sh", tmp_path, environment).split())

    assert "current_score 98 " in output
    assert "Your model now 98.0% accuracy, from its own predictions" in output
    assert "is no better than your model now" in output
