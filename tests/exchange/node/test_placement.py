"""Owners, forwarding, replicas and admission, among simulated nodes on a virtual clock."""

import asyncio
import inspect
import itertools
from collections import Counter
from contextvars import Context
from functools import wraps

import pytest

from lattice_exchange.exchange.background import get_loop_time
from lattice_exchange.exchange.errors import RateLimitError, UnconfirmedSellerError
from lattice_exchange.exchange.parties.requesting_key import (
    bind_requesting_key,
    get_requesting_key_hash,
)
from lattice_exchange.exchange.placement.peers import FAILOVER_SECONDS
from lattice_exchange.exchange.placement.preparations import (
    RESERVATION_SECONDS,
    PreparationQueue,
    select_priority,
)
from lattice_exchange.exchange.placement.standbys import RENEWAL_SECONDS
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from testing.simulated_nodes import Costs, run_cluster
from testing.virtual_time import VirtualTimeLoop

NODE_COUNT, WORKER_COUNT = 6, 2
COSTS = Costs(sigma=0.0)


def run_in_cluster(test):
    """Pass `test` a cluster in which `node-0` owns the task `task` of the buyer `buyer`."""

    async def run_test(**arguments):
        async with run_cluster(NODE_COUNT, WORKER_COUNT, COSTS) as cluster:
            await cluster.nodes["node-0"].create_task("buyer", "task")
            await asyncio.sleep(1)
            await test(cluster, **arguments)

    @wraps(test)
    def run_on_virtual_time(**arguments):
        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            runner.run(run_test(**arguments))

    parameters = list(inspect.signature(test).parameters.values())[1:]
    run_on_virtual_time.__signature__ = inspect.Signature(parameters)
    return run_on_virtual_time


async def request_quote(node, buyer_id="buyer", task_id="task"):
    """Return the URL of the node that has valued the quote."""
    signed = await node.request_valuation("create_quote", buyer_id, QuoteRequest(task_id))
    return signed.payload


async def request_at_each_node(cluster):
    nodes = [node for node in cluster.nodes.values() if node.state == "up"]
    return set(await asyncio.gather(*map(request_quote, nodes)))


async def run_load(node, call_count, seconds, *key):
    """Keep `call_count` quotes outstanding, and count them by the node that has valued them."""
    counts, deadline = Counter(), get_loop_time() + seconds

    async def repeat_quotes():
        while get_loop_time() < deadline:
            counts[await request_quote(node, *key)] += 1

    await asyncio.gather(*(repeat_quotes() for _ in range(call_count)))
    return counts


async def place_upload(cluster, buyer_id, task_id, training_key=None, api_urls=None):
    owners = cluster.nodes["node-1"].owners
    api_urls = api_urls or list(cluster.nodes)
    return await owners.place_upload((buyer_id, task_id), training_key or task_id, api_urls)


@run_in_cluster
async def test_every_node_forwards_to_the_owner_and_asks_the_directory_once(cluster):
    assert await request_at_each_node(cluster) == {"node-0"}
    cluster.counts.clear()

    assert await request_at_each_node(cluster) == {"node-0"}
    assert cluster.counts["create_quote"] == NODE_COUNT - 1
    assert not cluster.counts.keys() & {"assign_owner", "restoration", "copy"}


@run_in_cluster
async def test_forwarded_quote_keeps_its_requesting_key(cluster):
    owner, key_hashes = cluster.nodes["node-0"], []
    load_task = owner.load_task

    def record_key_hash(*key):
        key_hashes.append(get_requesting_key_hash())
        return load_task(*key)

    async def call_in_new_context(url, *arguments):
        return await asyncio.create_task(call_node(url, *arguments), context=Context())

    owner.load_task, peers = record_key_hash, cluster.nodes["node-1"].peers
    call_node, peers.call_node = peers.call_node, call_in_new_context
    with bind_requesting_key("hash"):
        assert await request_quote(cluster.nodes["node-1"]) == "node-0"

    assert key_hashes == ["hash"]


@run_in_cluster
async def test_idle_nodes_send_no_messages(cluster):
    await request_at_each_node(cluster)
    cluster.counts.clear()

    await asyncio.sleep(60)

    assert not cluster.counts


@pytest.mark.parametrize("state", ["down", "paused", "isolated"])
@pytest.mark.parametrize("lost_directory_count", [0, 1])
@run_in_cluster
async def test_all_nodes_agree_on_one_new_owner_after_a_fault(cluster, state, lost_directory_count):
    for node in cluster.nodes.values():  # A quote would give the task a standby.
        assert await node.router.find_owner(("buyer", "task")) == "node-0"
    urls = cluster.nodes["node-0"].peers.rank_nodes("buyer/task")
    for url in ["node-0", *[x for x in urls if x != "node-0"][:lost_directory_count]]:
        cluster.nodes[url].state = state

    async with asyncio.timeout(5):
        (owner_url,) = await request_at_each_node(cluster)

    assert cluster.nodes[owner_url].state == "up"
    assert cluster.counts["restoration"] == 1


@pytest.mark.parametrize("state", ["down", "paused", "isolated"])
@pytest.mark.parametrize("lost_directory_count", [0, 1])
@run_in_cluster
async def test_all_nodes_agree_on_one_new_owner_of_a_task_with_a_standby(
    cluster, state, lost_directory_count
):
    await request_at_each_node(cluster)
    await asyncio.sleep(1)
    _, standby_url = list_holder_urls(cluster, "buyer", "task")
    urls = cluster.nodes["node-0"].peers.rank_nodes("buyer/task")
    for url in ["node-0", *[x for x in urls if x != "node-0"][:lost_directory_count]]:
        cluster.nodes[url].state = state

    async with asyncio.timeout(5):
        (owner_url,) = await request_at_each_node(cluster)

    assert cluster.nodes[owner_url].state == "up"
    assert cluster.counts["restoration"] == (cluster.nodes[standby_url].state != "up")


def list_holder_urls(cluster, *key):
    return [url for url, node in cluster.nodes.items() if node.is_prepared(*key)]


@pytest.mark.parametrize("state", ["down", "paused", "isolated"])
@pytest.mark.parametrize("lost_urls", [["node-0"], ["node-0", "node-1"]], ids=["node", "site"])
@run_in_cluster
async def test_standby_takes_over_each_task_without_a_preparation(cluster, state, lost_urls):
    keys, owner = [(f"buyer-{index}", "task") for index in range(12)], cluster.nodes["node-0"]
    for key in keys:
        await owner.create_task(*key, may_forward=False)
        await request_quote(owner, *key)
    await asyncio.sleep(1)
    standby_urls = [list_holder_urls(cluster, *key)[1:] for key in keys]
    for url in lost_urls:
        cluster.nodes[url].state = state

    owner_urls = [[await request_quote(cluster.nodes["node-5"], *key)] for key in keys]

    assert owner_urls == standby_urls
    assert len({url for (url,) in owner_urls}) > 2
    assert cluster.counts["restoration"] == 0


@run_in_cluster
async def test_lost_standby_is_replaced(cluster):
    owner = cluster.nodes["node-0"]
    await run_load(owner, 1, 2)
    _, standby_url = list_holder_urls(cluster, "buyer", "task")
    cluster.nodes[standby_url].state = "down"
    await owner.peers.probe_node(standby_url)

    await run_load(owner, 1, 2)
    owner.state = "down"

    assert len(await request_at_each_node(cluster)) == 1
    assert cluster.counts["restoration"] == 0


@run_in_cluster
async def test_renewal_copies_a_task_only_if_its_standby_has_evicted_it(cluster):
    owner = cluster.nodes["node-0"]
    await run_load(owner, 1, RENEWAL_SECONDS + 2)
    assert (cluster.counts["copy_task"], cluster.counts["copy"]) == (2, 1)
    holder_urls = list_holder_urls(cluster, "buyer", "task")
    cluster.nodes[holder_urls[1]].quote_counts.clear()

    await run_load(owner, 1, RENEWAL_SECONDS)

    assert list_holder_urls(cluster, "buyer", "task") == holder_urls


@pytest.mark.parametrize(("later_state", "seconds"), [("up", 3), ("paused", FAILOVER_SECONDS)])
@run_in_cluster
async def test_new_tasks_are_deferred_only_during_a_failover(cluster, later_state, seconds):
    peers = cluster.nodes["node-1"].peers
    cluster.nodes["node-0"].state = "paused"
    await peers.probe_node("node-0")
    assert select_priority(peers, is_restoration=False) == "deferred"
    assert select_priority(peers, is_restoration=True) == "restoration"

    cluster.nodes["node-0"].state = later_state
    await asyncio.sleep(seconds)

    assert select_priority(peers, is_restoration=False) == "new"


@pytest.mark.parametrize("state", ["paused", "isolated"])
@run_in_cluster
async def test_node_that_answers_pings_is_suspected_but_not_silent(cluster, state):
    peers, cluster.nodes["node-0"].state = cluster.nodes["node-1"].peers, state

    await peers.probe_node("node-0")

    assert peers.suspected_urls == {"node-0"}
    assert peers.silent_urls == ({"node-0"} if state == "paused" else set())


@run_in_cluster
async def test_recovered_node_is_no_longer_suspected(cluster):
    cluster.nodes["node-0"].state = "paused"
    await request_at_each_node(cluster)
    assert cluster.nodes["node-1"].peers.suspected_urls == {"node-0"}

    cluster.nodes["node-0"].state = "up"
    await asyncio.sleep(3)

    assert not any(node.peers.suspected_urls for node in cluster.nodes.values())


@run_in_cluster
async def test_node_whose_heartbeats_stop_is_suspected_without_any_request(cluster):
    cluster.nodes["node-0"].state = "paused"
    cluster.nodes["node-1"].presence.suspected_process_ids = frozenset({"node-0", "node-2"})

    await asyncio.sleep(3)

    assert cluster.nodes["node-1"].peers.suspected_urls == {"node-0"}


@run_in_cluster
async def test_node_that_reaches_no_other_values_the_quote_itself(cluster):
    cluster.nodes["node-1"].blocked_urls = set(cluster.nodes)

    assert await request_quote(cluster.nodes["node-1"]) == "node-1"


@run_in_cluster
async def test_outage_of_the_store_moves_no_task(cluster):
    quote = asyncio.create_task(request_quote(cluster.nodes["node-1"]))
    await asyncio.sleep(0.1)
    for state, seconds in (("isolated", 20), ("up", 10)):
        for node in cluster.nodes.values():
            node.state = state
        await asyncio.sleep(seconds)

    assert {await quote} == await request_at_each_node(cluster) == {"node-0"}


@run_in_cluster
async def test_owner_with_slow_reads_of_the_store_keeps_its_task(cluster):
    cluster.nodes["node-0"].store_seconds = 1.3

    assert await request_at_each_node(cluster) == {"node-0"}


@run_in_cluster
async def test_short_stalls_stop_causing_suspicion_and_a_pause_still_does(cluster):
    peers, results = cluster.nodes["node-1"].peers, []
    for pause_seconds in [1.2] * 6 + [10]:
        cluster.nodes["node-0"].state = "paused"
        probe = asyncio.create_task(peers.probe_node("node-0"))
        await asyncio.sleep(pause_seconds)
        cluster.nodes["node-0"].state = "up"
        results.append(await probe is not None)
        await asyncio.sleep(3)

    assert (results[0], results[-2], results[-1]) == (False, True, False)


@run_in_cluster
async def test_busy_owner_keeps_its_task(cluster):
    owner = cluster.nodes["node-0"]
    jobs = [asyncio.create_task(owner.pool.run_for_buyer(x, x, id, 8.0)) for x in "ab"]

    assert await request_quote(cluster.nodes["node-1"]) == "node-0"
    assert any(job.done() for job in jobs)


@run_in_cluster
async def test_owner_whose_workers_hang_loses_its_task(cluster):
    owner = cluster.nodes["node-0"]
    jobs = [asyncio.create_task(owner.pool.run_for_buyer(x, x, id, 600.0)) for x in "ab"]

    assert await request_quote(cluster.nodes["node-1"]) != "node-0"
    assert not any(job.done() for job in jobs)


@pytest.mark.parametrize(
    "error",
    [
        RateLimitError("overloaded", retry_after_seconds=7),
        UnconfirmedSellerError("in doubt"),
        LatticeError(ErrorCode.UNKNOWN_SELLER, "no such seller"),
    ],
)
@run_in_cluster
async def test_refusal_of_the_owner_reaches_the_client_and_warms_no_other_node(cluster, error):
    cluster.nodes["node-0"].quote_error = error

    with pytest.raises(LatticeError) as raised:
        await request_quote(cluster.nodes["node-1"])

    assert (type(raised.value), vars(raised.value)) == (type(error), vars(error))
    assert not cluster.counts.keys() & {"restoration", "copy"}


@run_in_cluster
async def test_quote_that_a_ready_owner_fails_is_valued_where_it_arrived(cluster):
    cluster.nodes["node-0"].quote_error = LatticeError(ErrorCode.UNAVAILABLE, "I/O error")

    assert await request_quote(cluster.nodes["node-1"]) == "node-1"


@run_in_cluster
async def test_cycle_of_outdated_entries_ends(cluster):
    for url, owner_url in (("node-1", "node-2"), ("node-2", "node-1")):
        cluster.nodes[url].owners.cache_owner(("buyer", "task"), owner_url)

    assert await request_quote(cluster.nodes["node-1"]) == "node-1"


@run_in_cluster
async def test_task_of_another_buyer_is_not_found_and_gets_no_owner(cluster):
    with pytest.raises(LatticeError, match="not_found"):
        await request_quote(cluster.nodes["node-1"], "other-buyer")

    assert not cluster.counts["assign_owner"]


@run_in_cluster
async def test_abandoned_quote_leaves_the_queue_of_the_owner(cluster):
    owner = cluster.nodes["node-0"]
    jobs = [asyncio.create_task(owner.pool.run_for_buyer(x, x, id, 8.0)) for x in "ab"]
    quote = asyncio.create_task(request_quote(cluster.nodes["node-1"]))
    await asyncio.sleep(1)
    assert owner.pool.count_queued_jobs() == 1

    quote.cancel()
    await asyncio.sleep(1)

    assert owner.pool.count_queued_jobs() == 0
    await asyncio.gather(*jobs)


@run_in_cluster
async def test_busy_task_gets_replicas_and_survives_their_loss(cluster):
    owner = cluster.nodes["node-0"]
    assert set(await run_load(owner, 2, 10)) == {"node-0"}

    counts = await run_load(owner, 48, 10)

    assert counts.total() > 2 * 10 * WORKER_COUNT / COSTS.quote_seconds
    assert (cluster.counts["copy"], cluster.counts["restoration"]) == (len(counts) - 1, 0)
    for url in cluster.nodes.keys() - {"node-0"}:
        cluster.nodes[url].state = "paused"
    assert set(await run_load(owner, 48, 5)) == {"node-0"}


@run_in_cluster
async def test_overload_of_all_nodes_adds_no_replica(cluster):
    for url, node in cluster.nodes.items():
        await node.create_task(url, "task", may_forward=False)
        await request_quote(node, url)
    await asyncio.sleep(1)
    cluster.counts.clear()  # Each task has been copied to its standby.

    await asyncio.gather(*(run_load(node, 48, 10, url) for url, node in cluster.nodes.items()))

    assert cluster.counts["copy"] == 0


@run_in_cluster
async def test_new_tasks_go_to_the_idle_nodes(cluster):
    busy_nodes = [cluster.nodes[url] for url in ("node-0", "node-1")]
    jobs = [
        asyncio.create_task(node.pool.run_for_buyer("buyer", "task", id, 0.05))
        for node in busy_nodes
        for _ in range(150)
    ]

    urls = [await place_upload(cluster, str(index), "new") for index in range(8)]

    assert not {"node-0", "node-1"} & set(urls)
    await asyncio.gather(*jobs)


@run_in_cluster
async def test_unplaced_upload_leaves_only_a_node_that_is_busier_than_another(cluster):
    async def find_better_node():
        return await cluster.nodes["node-0"].owners.find_better_node("buyer", "rows")

    def reserve_tasks(urls):
        for url, index in itertools.product(urls, range(4)):
            cluster.nodes[url].preparations.reserve_task("other", str(index))

    assert await find_better_node() is None
    reserve_tasks(["node-0"])
    assert await find_better_node() in cluster.nodes.keys() - {"node-0"}
    reserve_tasks(cluster.nodes)
    assert await find_better_node() is None


@run_in_cluster
async def test_repeated_upload_and_idle_training_set_return_to_their_node(cluster):
    await asyncio.sleep(30)
    url = await place_upload(cluster, "buyer", "first", "rows")

    assert {await place_upload(cluster, "buyer", "first", "rows") for _ in range(5)} == {url}
    await asyncio.sleep(RESERVATION_SECONDS)
    assert await place_upload(cluster, "buyer", "second", "rows") == url


@run_in_cluster
async def test_upload_is_placed_only_at_a_url_that_the_client_can_reach(cluster):
    api_urls = ["node-2", "node-3"]

    urls = {await place_upload(cluster, str(x), "new", api_urls=api_urls) for x in range(6)}

    assert urls == set(api_urls)
    assert await place_upload(cluster, "buyer", "new", api_urls=["proxy"]) is None


@run_in_cluster
async def test_restorations_wait_for_a_slot_and_are_never_refused(cluster):
    queue, active_counts = cluster.nodes["node-0"].preparations, [0]

    async def restore_task():
        async with queue.acquire_restoration_slot("buyer"):
            active_counts.append(active_counts[-1] + 1)
            await asyncio.sleep(1)
            active_counts.append(active_counts[-1] - 1)

    await asyncio.gather(*(restore_task() for _ in range(100)))

    assert max(active_counts) == WORKER_COUNT


@pytest.mark.anyio
async def test_full_node_refuses_a_flood_but_admits_its_reservations_and_another_buyer():
    times = [0.0]
    queue = PreparationQueue(worker_count=1, max_queue_seconds=2.5, clock=lambda: times[-1])
    for index in range(6):
        queue.reserve_task("flood", str(index))

    with pytest.raises(RateLimitError, match="6 tasks are being prepared"):
        queue.reserve_task("flood", "excess")
    async with queue.admit_task("other"), queue.admit_task("other"), queue.admit_task("flood"):
        assert queue.estimate_backlog_seconds() == 8

    times.append(RESERVATION_SECONDS)
    assert queue.estimate_backlog_seconds() == 0


@pytest.mark.anyio
async def test_slower_preparations_lower_the_number_that_is_admitted():
    times = [0.0]
    queue = PreparationQueue(worker_count=1, max_queue_seconds=2.5, clock=lambda: times[-1])
    for _ in range(20):
        async with queue.admit_task("buyer"):
            times.append(times[-1] + 4)

    async with queue.admit_task("buyer"), queue.admit_task("buyer"):
        with pytest.raises(RateLimitError):
            queue.reserve_task("buyer", "third")
