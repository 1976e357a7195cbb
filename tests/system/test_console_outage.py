"""The metrics, and the console in headless Chromium, while the store has no majority."""

from contextlib import closing

import httpx
import pytest

from lattice_exchange.protocol.network.tls import create_anonymous_context
from testing.browsers import browser, open_http_session, page, sign_in
from testing.clusters import create_test_cluster
from testing.waiting import wait_until

__all__ = ["browser", "page"]

OUTAGE_METRICS = (
    '# TYPE lattice_store_has_majority gauge\nlattice_store_has_majority{store="main"} 0.0\n'
)


@pytest.fixture
def cluster(tmp_path):
    options = {"replica_count": 3, "worker_count": 1, "wait_for_pilots": False}
    with create_test_cluster(tmp_path, seller_count=1, **options) as cluster:
        yield cluster


def test_only_the_configured_operator_key_sees_the_replicas_without_a_majority(cluster, page):
    """The node cannot know whether another key has been revoked meanwhile."""

    def send_request(path, api_key):
        url, headers = cluster.state.api_urls[0] + path, {"Authorization": f"Bearer {api_key}"}
        return httpx.get(url, headers=headers, verify=tls_context, timeout=300)

    tls_context = create_anonymous_context(cluster.state.ca_file)
    with cluster.create_operator_client() as operator:
        addresses = [replica.address for replica in operator.get_cluster_status().replicas]
        reader_key = operator.create_api_key("reader", ["read"]).api_key
    sign_in(page, cluster.state.operator_api_key)
    page.get_by_role("heading", name="Store replicas").wait_for()
    api_keys = [reader_key, cluster.state.buyer_api_keys["b0000"]]
    sessions = [open_http_session(cluster, api_key) for api_key in api_keys]
    metrics = send_request("/metrics", reader_key).text
    assert "lattice_workers" in metrics
    assert "lattice_lost_groups 0.0" in metrics
    wait_until(
        lambda: "lattice_object_spare_bytes " in send_request("/metrics", reader_key).text,
        "the series that LatticeObjectSpaceLow reads is exported",
    )
    wait_until(
        lambda: (
            'lattice_store_spare_bytes{store="main"}' in send_request("/metrics", reader_key).text
        ),
        "the series that LatticeStoreSpaceLow reads is exported",
    )
    for replica in cluster.state.list_processes("replica")[:2]:
        cluster.kill_process(replica.id)
    wait_until(lambda: send_request("/ready", "none").is_error, "the node is not ready")

    with closing(sessions[0]), closing(sessions[1]):
        responses = [session.get("") for session in sessions]
    page.goto("/console")
    scrapes = [send_request("/metrics", api_key).text for api_key in (*api_keys, "unknown")]

    assert set(scrapes) == {OUTAGE_METRICS}
    assert "lattice_workers" in send_request("/metrics", cluster.state.operator_api_key).text
    text = page.get_by_role("main").inner_text()
    assert all(address in text for address in addresses)
    for response in responses:
        assert response.status_code == 503
        assert "Store replicas" not in response.text
