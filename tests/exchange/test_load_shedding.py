"""Excess valuations are refused before the application, and so the store, sees them."""

import asyncio
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import httpx
import pytest

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.http.load_shedding import shed_excess_valuations
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.placement.admission import (
    MAX_PENDING_COUNT as MAX_NODE_PENDING_COUNT,
)
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_operator import Party, Quota
from lattice_exchange.protocol.api_routes import CREATE_QUOTE, LIST_QUOTES

MAX_PENDING_COUNT = 2
PARTIES = {
    party_id: Party(party_id, "buyer", party_id, status, admitted_at=0.0)
    for party_id, status in [("flood", "active"), ("other", "active"), ("revoked", "revoked")]
}


class BlockedNode:
    """An application whose requests wait, as they do in authentication during a store outage."""

    def __init__(self):
        directory = SimpleNamespace(
            find_key_owner=PARTIES.get,
            get_quota=lambda _: Quota(pending_valuation_count=MAX_PENDING_COUNT),
        )
        workers = WorkerPool(worker_count=1, max_queue_seconds=5.0, metrics=NodeMetrics())
        transport = httpx.ASGITransport(
            shed_excess_valuations(self.run_app, ValuationAdmission(directory, workers))
        )
        self._client = httpx.AsyncClient(transport=transport, base_url="https://node")
        self.is_released = asyncio.Event()

    async def run_app(self, scope, receive, send):
        await self.is_released.wait()
        await send({"type": "http.response.start", "status": 200, "headers": []})
        await send({"type": "http.response.body"})

    def start_request(self, api_key, route=CREATE_QUOTE):
        headers = {"Authorization": f"Bearer {api_key}"}
        return asyncio.create_task(self._client.request(route.method, route.path, headers=headers))


@pytest.mark.anyio
async def test_only_the_excess_of_an_active_buyer_is_refused_while_the_store_is_blocked():
    node = BlockedNode()
    pending = [node.start_request(key) for key in ["flood"] * MAX_PENDING_COUNT + ["other"]]
    pending += [node.start_request(key) for key in ("revoked", "unknown") for _ in range(3)]
    pending.append(node.start_request("flood", LIST_QUOTES))

    refusal = await asyncio.wait_for(node.start_request("flood"), timeout=30)
    node.is_released.set()

    assert (refusal.status_code, refusal.json()["code"]) == (429, "rate_limited")
    assert refusal.headers["retry-after"] == "1"
    assert {response.status_code for response in await asyncio.gather(*pending)} == {200}
    assert (await node.start_request("flood")).status_code == 200


def create_backlogged_admission():
    workers = WorkerPool(worker_count=1, max_queue_seconds=5.0, metrics=NodeMetrics())
    workers._scheduler.estimate_delay_seconds = lambda *_: 6.0
    return ValuationAdmission(SimpleNamespace(get_quota=lambda _: Quota()), workers)


def is_admitted(admission, *arguments, **options):
    with suppress(RateLimitError), admission.admit_valuation("buyer", *arguments, **options):
        return True
    return False


def test_long_queue_refuses_every_ranking_but_the_only_one_of_a_buyer():
    admission = create_backlogged_admission()

    with admission.admit_valuation("buyer"):
        with admission.admit_valuation("buyer", is_ranking=True):
            assert not is_admitted(admission, is_ranking=True)
        assert is_admitted(admission, is_ranking=True)


def test_long_queue_refuses_every_quote_but_the_first_of_a_new_task():
    admission = create_backlogged_admission()
    admission.record_new_task("buyer", "new")

    with admission.admit_valuation("buyer"):
        assert is_admitted(admission, "new", is_ranking=True)
        assert [is_admitted(admission, x) for x in ("old", "new", "new")] == [False, True, False]


def test_full_node_admits_only_the_buyers_below_an_equal_share():
    workers = WorkerPool(worker_count=1, max_queue_seconds=5.0, metrics=NodeMetrics())
    admission = ValuationAdmission(SimpleNamespace(get_quota=lambda _: Quota()), workers)
    with ExitStack() as stack:
        for index in range(MAX_NODE_PENDING_COUNT):
            stack.enter_context(admission.admit_valuation(f"busy-{index % 16}"))

        for _ in range(10):
            stack.enter_context(admission.admit_valuation("light"))
        with pytest.raises(RateLimitError):
            stack.enter_context(admission.admit_valuation("busy-0"))
