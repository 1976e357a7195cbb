"""Tasks whose features travel in chunks, on two nodes."""

import shutil
from concurrent.futures import Future
from unittest.mock import patch

import numpy as np
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Chunk, ChunkList, encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.chunks import split_request
from testing.cli import run_lattice
from testing.clusters import create_test_cluster

# As float16, the features fill two chunks.
VALIDATION_ROW_COUNT = 33_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("chunks")
    options = {"node_count": 2, "exchange_settings": {"max_task_bytes": 2**23}}
    with create_test_cluster(directory, seller_count=1, **options) as cluster:
        yield cluster


def build_sources(cluster, seed, row_count=VALIDATION_ROW_COUNT):
    train, validation = (
        dict(np.load(cluster.market.get_buyer_path("b0000", x))) for x in ("train", "validation")
    )
    random = np.random.default_rng(seed)
    indices = random.integers(len(validation["labels"]), size=row_count)
    features = random.normal(validation["features"][indices], 0.3).astype(np.float16)
    return {
        "train": (train["features"], train["labels"]),
        "validation": (features, validation["labels"][indices]),
    }


def build_request(sources):
    return TaskRequest(**{name: encode_dataset(*rows) for name, rows in sources.items()})


def create_task(client, sources, intercept_request=lambda request: None, **options):
    """Return the task, and the number of chunks that were sent."""
    submit_request, routes = client._transport.submit_request, []

    def record_request(request):
        routes.append(request.route)
        return intercept_request(request) or submit_request(request)

    with patch.object(client._transport, "submit_request", record_request):
        task = client.create_task(**sources, **options)
    return task, routes.count(api_routes.UPLOAD_TASK_CHUNK)


def test_rows_are_sent_once_for_each_buyer_and_give_the_task_of_one_request(cluster):
    sources = build_sources(cluster, seed=0)
    first_url, second_url = cluster.state.api_urls
    with (
        cluster.create_client("b0000", api_urls=first_url) as first,
        cluster.create_client("b0000", api_urls=second_url) as second,
        cluster.create_client("b0001", api_urls=first_url) as other,
    ):
        task, chunk_count = create_task(first, sources)
        inline_task = other._transport.call_route(api_routes.CREATE_TASK, build_request(sources))

        assert chunk_count == 2
        assert create_task(second, sources, name="second")[1] == 0
        assert create_task(other, sources) == (inline_task, 2)
        assert inline_task.task_id == task.task_id
        quotes = [client.request_quote(task, ["s0000"]) for client in (first, second, other)]
        assert len({(quote.baseline_score, quote.predicted_gain) for quote in quotes}) == 1


def test_buyer_cannot_name_the_chunks_of_another(cluster):
    request, chunks = split_request(build_request(build_sources(cluster, seed=1, row_count=3_000)))
    (content,), hashes = chunks.values(), ChunkList(list(chunks))
    url = cluster.state.api_urls[0]
    with (
        cluster.create_client("b0000", api_urls=url) as owner,
        cluster.create_client("b0001", api_urls=url) as other,
    ):
        owner._transport.call_route(api_routes.UPLOAD_TASK_CHUNK, Chunk(bytes(content)))

        assert owner._transport.call_route(api_routes.FIND_MISSING_CHUNKS, hashes) == ChunkList([])
        assert other._transport.call_route(api_routes.FIND_MISSING_CHUNKS, hashes) == hashes
        with pytest.raises(LatticeError, match="not_found: buyer b0001 has no chunk"):
            other._transport.call_route(api_routes.CREATE_TASK, request)


def test_only_a_lost_chunk_is_sent_again(cluster):
    lost_requests = []

    def lose_first_chunk(request):
        if request.route is api_routes.UPLOAD_TASK_CHUNK and not lost_requests:
            lost_requests.append(request)
            (acknowledgement := Future()).set_result(b"")
            return acknowledgement
        return None

    with cluster.create_client("b0000") as client:
        task, chunk_count = create_task(client, build_sources(cluster, seed=2), lose_first_chunk)

    assert (task.validation_row_count, chunk_count) == (VALIDATION_ROW_COUNT, 3)


def test_sdk_waits_for_a_preparation_that_outlasts_the_request_timeout(tmp_path):
    settings = {"request_timeout_seconds": 0.02}
    with (
        create_test_cluster(
            tmp_path, seller_count=1, exchange_settings=settings, wait_for_pilots=False
        ) as cluster,
        cluster.create_client("b0000", retry_seconds=0) as client,
    ):
        task, chunk_count = create_task(client, build_sources(cluster, seed=6))

    assert (task.validation_row_count, chunk_count) == (VALIDATION_ROW_COUNT, 2)


def test_task_above_max_task_bytes_is_refused(cluster):
    sources = build_sources(cluster, seed=3, row_count=2**16)

    with cluster.create_client("b0000") as client, pytest.raises(LatticeError) as error:
        client.create_task(**sources)

    assert (error.value.code, "8,388,608" in error.value.message) == ("limit_exceeded", True)


def test_task_is_sold_and_delivered_after_a_restore(cluster, tmp_path):
    config = "--config", cluster.state.get_process("exchange-0").config_file
    with cluster.create_client("b0000") as client:
        task = client.create_task(**build_sources(cluster, seed=4, row_count=5_000))
        run_lattice("ledger", "backup", *config, "--output", tmp_path / "backup")
        for node in cluster.state.list_processes("exchange"):
            cluster.stop_process(node.id)
        shutil.rmtree(cluster.state_directory / "store")
        run_lattice("ledger", "restore", tmp_path / "backup", *config)
        cluster.start()

        payment = client.settle_quote(client.request_quote(task, ["s0000"]))

        assert client.wait_for_delivery(payment).status == "delivered"
    run_lattice("ledger", "backup", *config, "--output", tmp_path / "backup")
    run_lattice("ledger", "verify", *config)
