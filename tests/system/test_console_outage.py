"""The console in headless Chromium, while the store has no majority."""

from contextlib import closing

import httpx
import pytest

from lattice_exchange.protocol.network.tls import create_anonymous_context
from testing.browsers import browser, open_http_session, page, sign_in
from testing.clusters import create_test_cluster
from testing.waiting import wait_until

__all__ = ["browser", "page"]


@pytest.fixture
def cluster(tmp_path):
    options = {"replica_count": 3, "worker_count": 1, "wait_for_pilots": False}
    with create_test_cluster(tmp_path, seller_count=1, **options) as cluster:
        yield cluster


def test_cluster_page_names_the_replicas_without_a_majority(cluster, page):
    with cluster.create_operator_client() as operator:
        addresses = [replica.address for replica in operator.get_cluster_status().replicas]
        sign_in(page, operator.create_api_key("reader", ["read"]).api_key)
    page.get_by_role("heading", name="Store replicas").wait_for()
    buyer_session = open_http_session(cluster, cluster.state.buyer_api_keys["b0000"])
    ready_url = f"{cluster.state.api_urls[0]}/ready"
    tls_context = create_anonymous_context(cluster.state.ca_file)
    for replica in cluster.state.list_processes("replica")[:2]:
        cluster.kill_process(replica.id)
    wait_until(
        lambda: httpx.get(ready_url, verify=tls_context, timeout=300).is_error,
        "the node is not ready",
    )

    with closing(buyer_session):
        buyer_response = buyer_session.get("")
    page.goto("/console")

    text = page.get_by_role("main").inner_text()
    assert all(address in text for address in addresses)
    assert buyer_response.status_code == 503
    assert "Store replicas" not in buyer_response.text
