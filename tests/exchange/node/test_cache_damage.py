"""A node whose cache files are damaged or deleted rebuilds them, and never quotes from them."""

import shutil
from pathlib import Path

import pytest

from testing.clusters import create_buyer_task, create_test_cluster, reissue_commitment
from testing.waiting import wait_until

SELLER_IDS = ["s0000", "s0001"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_test_cluster(tmp_path_factory.mktemp("damage"), seller_count=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.create_client("b0000", retry_seconds=120) as client:
        yield client


@pytest.fixture(scope="module")
def expected_figures(cluster, client):
    return get_figures(client, create_buyer_task(cluster, client))


@pytest.fixture
def node_directory(cluster):
    return Path(cluster.state.get_process("exchange-0").data_directory)


def get_figures(client, task):
    quote = client.request_quote(task, SELLER_IDS)
    return quote.status, quote.baseline_score, quote.predicted_gain, quote.price_cents


def zero_half(path):
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(size // 8)
        file.write(bytes(size // 2))


def truncate_file(path):
    path.write_bytes(b"")


@pytest.mark.parametrize(
    ("pattern", "damage_file", "is_mapped"),
    [
        ("tasks/*", zero_half, False),
        ("tasks/*", zero_half, True),
        ("tasks/*", truncate_file, True),
        ("profiles/*", zero_half, True),
    ],
)
def test_damaged_file_does_not_change_a_quote(
    request, cluster, client, expected_figures, node_directory, pattern, damage_file, is_mapped
):
    task = create_buyer_task(cluster, client, name=request.node.callspec.id)
    if is_mapped:
        client.request_quote(task, SELLER_IDS[:1])
    paths = list(node_directory.glob(pattern))
    assert paths

    for path in paths:
        damage_file(path)

    assert get_figures(client, task) == expected_figures


@pytest.mark.parametrize("kind", ["networks", "context"])
def test_damaged_file_does_not_enter_a_new_task(
    cluster, client, expected_figures, node_directory, kind
):
    def list_paths():
        objects = cluster.state_directory.glob(f"store/*.objects/**/{kind}-*")
        return [*node_directory.glob(f"cache/{kind}-*"), *objects]

    for path in wait_until(list_paths, f"a file of {kind} exists"):
        zero_half(path)

    assert get_figures(client, create_buyer_task(cluster, client, name=kind)) == expected_figures


def test_deleted_directories_are_rebuilt(cluster, client, expected_figures, node_directory):
    for name in ("cache", "profiles", "tasks"):
        shutil.rmtree((node_directory / name).rename(node_directory / "deleted"))

    reissue_commitment(cluster, SELLER_IDS[0])

    task = create_buyer_task(cluster, client)
    assert get_figures(client, task) == expected_figures
    payment = client.settle_quote(client.request_quote(task, SELLER_IDS))
    assert client.wait_for_delivery(payment).status == "delivered"
