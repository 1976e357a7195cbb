"""Modified seller processes that lie at enrollment are never listed."""

import pytest

from lattice_exchange import LatticeError
from lattice_exchange.simulation.dishonest_seller import build_command
from tests.support.clusters import create_buyer_task, create_test_cluster, get_seller_status

HONEST_SELLER_ID = "s0000"
CHEATS = {"s0001": "repeated-record", "s0002": "inflated-count", "s0003": "false-sketch"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    commands = {seller_id: build_command(cheat) for seller_id, cheat in CHEATS.items()}
    directory = tmp_path_factory.mktemp("enrollment-cheats")
    with create_test_cluster(directory, seller_count=4, commands=commands) as cluster:
        yield cluster


@pytest.mark.parametrize("seller_id", CHEATS, ids=CHEATS.values())
def test_exchange_rejects_the_proof(cluster, seller_id):
    with cluster.create_operator_client() as operator:
        reports = [r for r in operator.iterate_failed_audits() if r.seller_id == seller_id]

    assert get_seller_status(cluster, seller_id).state == "rejected"
    assert [report.kind for report in reports] == ["enrollment"]


def test_only_the_honest_seller_is_sold(cluster):
    with cluster.create_client("b0000") as client:
        task = create_buyer_task(cluster, client)

        assert [seller.seller_id for seller in client.list_sellers()] == [HONEST_SELLER_ID]
        quote = client.request_quote(task, max_seller_count=4)
        assert [line.seller_id for line in quote.lines] == [HONEST_SELLER_ID]
        with pytest.raises(LatticeError, match="seller_unavailable"):
            client.request_quote(task, CHEATS)
