"""Quotes with `estimate="simulated"` on a real cluster."""

import asyncio
import json
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import httpx
import msgspec
import numpy as np
import psutil
import pytest
from sklearn.ensemble import HistGradientBoostingClassifier

from lattice_exchange import Client, LatticeError, ModelSpec
from lattice_exchange.client import AccessError, InputError, RateLimitError, verify_quote
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market.mixture_store import KEY_PREFIX, MixtureRecord
from lattice_exchange.exchange.quotes.valuation_jobs import MAX_PENDING_SIMULATION_COUNT
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.store.config import open_store
from testing.cli import call_lattice
from testing.clusters import (
    admit_new_buyer,
    create_buyer_task,
    create_test_cluster,
    get_seller_status,
    reissue_commitment,
)
from testing.waiting import wait_until

SELLER_IDS = ["s0000", "s0001"]
SIMULATED_FIELDS = {
    *("estimate", "estimator_version", "fast_offered_gain", "learning_curve", "class_gains"),
    "class_gain_intervals",
    *("predicted_gain", "gain_interval", "offered_gain", "offered_interval", "group_gains"),
}
IDENTITY_FIELDS = {"quote_id", "issued_at", "expires_at", "signed"}
# One simulation of this model takes minutes, so the tests that use it cancel their jobs.
SLOW_MODEL = ModelSpec("mlp", hidden_layer_sizes=(16, 1_024, 1_024))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("simulated")
    with create_test_cluster(directory, seller_count=2, node_count=2, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def buyer_id(cluster):
    return admit_new_buyer(cluster)


@pytest.fixture
def client(cluster, buyer_id):
    with cluster.create_client(buyer_id) as client:
        yield client


def connect_to_node(cluster, buyer_id, node_index, **options):
    state = cluster.state
    api_key = state.buyer_api_keys[buyer_id]
    return Client(state.api_urls[node_index], api_key=api_key, ca_file=state.ca_file, **options)


def find_different_fields(first, second):
    names = set(first.__struct_fields__) - IDENTITY_FIELDS
    return {name for name in names if getattr(first, name) != getattr(second, name)}


def measure_accuracy(cluster, model, seller_ids):
    def load_rows(path):
        with np.load(path) as arrays:
            return arrays["features"], arrays["labels"]

    splits = (cluster.market.get_buyer_path("b0000", x) for x in ("train", "validation"))
    sellers = [load_rows(cluster.market.get_seller_path(key)) for key in seller_ids]
    return measure_scores(*map(load_rows, splits), sellers, model, seeds=(0,)).accuracy


def assert_interval_is_near(quote, true_score):
    """The margin allows for the tenth of the noise draws that a true interval misses."""
    lower, upper = quote.gain_interval
    assert lower - 3 <= true_score - quote.baseline_score <= upper + 3


def list_idle_priority_workers(cluster):
    records = cluster.state.list_processes("exchange")
    nodes = [psutil.Process(x.pid) for x in records if x.pid and psutil.pid_exists(x.pid)]
    process_ids = set()
    for process in (child for node in nodes for child in node.children(recursive=True)):
        with suppress(ProcessLookupError, psutil.NoSuchProcess):
            if (
                os.sched_getscheduler(process.pid) == os.SCHED_IDLE
                and process.status() == "running"
            ):
                process_ids.add(process.pid)
    return process_ids


@pytest.mark.parametrize("request_options", [{"seller_ids": SELLER_IDS}, {"max_seller_count": 1}])
def test_simulation_changes_only_the_pooled_gains(cluster, client, request_options):
    task, shares = create_buyer_task(cluster, client), []
    fast = client.request_quote(task, **request_options)

    quote = client.request_quote(
        task, **request_options, estimate="simulated", on_progress=shares.append
    )

    assert (fast.estimate, quote.estimate) == ("fast", "simulated")
    assert {"learning_curve"} < find_different_fields(fast, quote) <= SIMULATED_FIELDS
    assert quote.get_fast_offered_gain() == fast.offered_gain
    gains = [quote.predicted_gain, *quote.gain_interval, *dict(quote.learning_curve).values()]
    gains += [quote.offered_gain, *quote.offered_interval]
    assert gains == [round(gain, 1) for gain in gains]
    assert {gain % 1 for gain in quote.class_gains.values()} == {0}
    assert quote.expires_at - quote.issued_at == pytest.approx(fast.expires_at - fast.issued_at)
    assert (shares, shares[-1]) == (sorted(shares), 1)
    accuracy = measure_accuracy(cluster, task.model, [line.seller_id for line in quote.lines])
    assert_interval_is_near(quote, accuracy)
    assert quote.baseline_score + quote.offered_gain == pytest.approx(accuracy, abs=3)
    assert client.simulate_quote(fast).price_cents == fast.price_cents


def test_simulation_of_a_quote_with_a_target_keeps_its_mix(cluster, client):
    task = create_buyer_task(cluster, client)
    named = client.request_quote(task, SELLER_IDS)
    # This stands for a search of many sellers that has missed a cheaper subset of its mix.
    quote = msgspec.structs.replace(named, target_score=named.free_score + 0.1)

    simulated = client.simulate_quote(quote)

    assert (simulated.lines, simulated.target_score) == (named.lines, quote.target_score)


def test_repeats_agree_over_nodes_and_interfaces(cluster, client, buyer_id):
    task = create_buyer_task(cluster, client)
    body = {"task_id": task.task_id, "seller_ids": SELLER_IDS[::-1], "estimate": "simulated"}
    headers = {"Authorization": f"Bearer {cluster.state.buyer_api_keys[buyer_id]}"}
    context = create_anonymous_context(cluster.state.ca_file)

    expected = asyncio.run(client.request_quote_async(task, SELLER_IDS, estimate="simulated"))

    for api_url in cluster.state.api_urls:
        response = httpx.post(
            f"{api_url}/v1/quotes", json=body, headers=headers, verify=context, timeout=300
        )
        signed = msgspec.json.decode(response.content, type=SignedDocument)
        assert not find_different_fields(
            verify_quote(signed, client.get_public_key(), client.get_key_ring()), expected
        )


@pytest.mark.parametrize(
    "model",
    [
        HistGradientBoostingClassifier(max_iter=30),
        ModelSpec("mlp", hidden_layer_sizes=(32, 16, 16)),
    ],
    ids=["boosted_trees", "three_layers"],
)
def test_other_model_is_simulated_and_the_nearest_one_is_delivered(cluster, client, model):
    task = create_buyer_task(cluster, client, model=model)
    nearest_model = task.model.get_nearest_fast_model()
    nearest_task = create_buyer_task(cluster, client, model=nearest_model)
    nearest = client.request_quote(nearest_task, SELLER_IDS)
    for request_fast_quote in (client.request_quote, client.submit_quote_job):
        with pytest.raises(InputError, match="estimate must be 'simulated'"):
            request_fast_quote(task, SELLER_IDS)
    ranking = client.rank_sellers(task)
    assert (ranking.ranked_model, ranking.current_score) == (nearest_model, None)

    quote = client.request_quote(task, SELLER_IDS, estimate="simulated")

    baseline, pooled = (measure_accuracy(cluster, task.model, ids) for ids in ([], SELLER_IDS))
    assert quote.baseline_score == pytest.approx(baseline, abs=0.2 if task.model.boosting else 6)
    assert quote.current_score == round(quote.baseline_score, 1)
    assert_interval_is_near(quote, pooled)
    assert quote.delivered_model == nearest_model
    assert "not a model of your kind" in str(quote)
    priced_fields = {"lines", "price_cents", "delivered_score", "free_score", "deliverable_gain"}
    assert not find_different_fields(quote, nearest) & priced_fields
    delivery = client.wait_for_delivery(client.settle_quote(quote))
    assert delivery.realized_score == pytest.approx(quote.delivered_score, abs=5)
    assert delivery.realized_class_gains == quote.delivered_class_gains == {}


@pytest.mark.skipif(sys.platform != "linux", reason="SCHED_IDLE is specific to Linux")
def test_simulations_are_bounded_block_no_other_request_and_can_be_cancelled(cluster, buyer_id):
    with (
        connect_to_node(cluster, buyer_id, 0, retry_seconds=0) as client,
        connect_to_node(cluster, "b0001", 0) as other_client,
    ):
        slow_task = create_buyer_task(cluster, client, model=SLOW_MODEL)
        jobs = [
            client.submit_quote_job(slow_task, SELLER_IDS, estimate="simulated")
            for _ in range(MAX_PENDING_SIMULATION_COUNT)
        ]
        with pytest.raises(RateLimitError, match="unfinished simulations"):
            client.submit_quote_job(slow_task, SELLER_IDS, estimate="simulated")
        wait_until(lambda: len(list_idle_priority_workers(cluster)) == 2, "both nodes simulate")

        assert client.request_quote(create_buyer_task(cluster, client), SELLER_IDS).lines
        other_task = create_buyer_task(cluster, other_client, "b0001")
        assert other_client.request_quote(other_task, SELLER_IDS, estimate="simulated").lines
        with pytest.raises(AccessError):
            other_client.cancel_job(jobs[0])

        assert {client.cancel_job(job).status for job in reversed(jobs)} == {"cancelled"}
        wait_until(lambda: not list_idle_priority_workers(cluster), "both workers are killed")
        with pytest.raises(LatticeError, match="cancelled: job"):
            client.wait_for_job(jobs[0])
        assert [quote.estimate for quote in client.iterate_quotes()] == ["fast"]


def test_command_line_offers_and_runs_a_simulation(cluster, buyer_id, monkeypatch):
    monkeypatch.setenv("LATTICE_API_URLS", " ".join(cluster.state.api_urls))
    monkeypatch.setenv("LATTICE_API_KEY", cluster.state.buyer_api_keys[buyer_id])
    monkeypatch.setenv("LATTICE_CA_FILE", str(cluster.state.ca_file))
    files = [f"--{x}={cluster.market.get_buyer_path('b0000', x)}" for x in ("train", "validation")]

    def run_command(*arguments):
        process = call_lattice("buyer", *arguments)
        assert process.returncode == 0, process.stderr
        return process.stdout.strip()

    task_id = run_command("create-task", *files, "--id-only")
    offer = run_command("quote", task_id, "--seller", "s0000").rpartition("lattice buyer ")[2]
    assert "Gain by row count" in run_command(*offer.split())
    options = [
        "--model=gradient_boosting",
        "--boosting=max_iter=5",
        "--boosting=early_stopping=False",
    ]
    task = json.loads(run_command("create-task", *files, *options, "--json"))
    assert task["model"]["boosting"].items() >= {"max_iter": 5, "early_stopping": False}.items()
    text = run_command(
        "quote", task["task_id"], "--max-sellers=1", "--estimate=simulated", "--json"
    )
    assert json.loads(text)["estimate"] == "simulated"
    assert "not for yours" in run_command("rank", task["task_id"])


@pytest.mark.skipif(sys.platform != "linux", reason="SCHED_IDLE is specific to Linux")
async def delete_mixtures(cluster):
    """Delete the mixtures' records, as a restore of an earlier backup would, and return them."""
    store = await open_store(
        load_config(Path(cluster.state.get_process("exchange-0").config_file)).store
    )
    try:
        documents = await store.scan_documents(KEY_PREFIX)
        await store.write_documents(deletes=[item.key for item in documents])
        return [item.decode(MixtureRecord) for item in documents]
    finally:
        await store.close()


def test_mixtures_change_only_simulations_and_return_at_no_cost(cluster, client):
    task = create_buyer_task(cluster, client)

    def request_results():
        quotes = [client.request_quote(task, SELLER_IDS, estimate=x) for x in ("fast", "simulated")]
        budgets = [get_seller_status(cluster, key).remaining_budget for key in SELLER_IDS]
        return *quotes, client.rank_sellers(task).sellers, budgets

    fast, simulated, ranking, budgets = request_results()
    records = asyncio.run(delete_mixtures(cluster))
    fast_without, simulated_without, ranking_without, _ = request_results()

    assert [bool(record.content_hash) for record in records] == [True, True]
    assert (find_different_fields(fast, fast_without), ranking) == (set(), ranking_without)
    assert set() < find_different_fields(simulated, simulated_without) <= SIMULATED_FIELDS

    for seller_id in SELLER_IDS:
        reissue_commitment(cluster, seller_id)
    cluster.start()

    _, restored, _, restored_budgets = request_results()
    assert (restored.learning_curve, restored_budgets) == (simulated.learning_curve, budgets)


def test_simulation_survives_the_loss_of_its_node(cluster, client, buyer_id):
    first_id, second_id = (record.id for record in cluster.state.list_processes("exchange"))
    task = create_buyer_task(cluster, client, model=ModelSpec("mlp", hidden_layer_sizes=(16, 16)))
    with connect_to_node(cluster, buyer_id, 0) as first_client:
        expected = first_client.request_quote(task, SELLER_IDS, estimate="simulated")
        cluster.stop_process(second_id)
        job = first_client.submit_quote_job(task, SELLER_IDS, estimate="simulated")
        (worker_id,) = wait_until(lambda: list_idle_priority_workers(cluster), "it has started")
        os.kill(worker_id, signal.SIGSTOP)
        wait_until(lambda: first_client.get_job(job).progress is not None, "progress is stored")
        assert first_client.get_job(job).status == "pending"

    cluster.kill_process(first_id)
    with suppress(ProcessLookupError):
        os.kill(worker_id, signal.SIGKILL)
    cluster.start_process(second_id)
    quote = client.wait_for_job(job)

    assert not find_different_fields(quote, expected)
    assert [x.quote_id for x in client.iterate_quotes()] == [quote.quote_id, expected.quote_id]
    cluster.start()
