"""Presence among more nodes than watch each other, stepped on a simulated clock."""

import itertools
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from cachetools import TTLCache

from lattice_exchange.exchange.gateway import (
    interval_timer,
    liveness,
    outages,
    presence,
    presence_feed,
    rosters,
)
from lattice_exchange.exchange.gateway.presence import Presence, PresenceView
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Heartbeat, Policy
from lattice_exchange.store.events import EventBus
from lattice_exchange.store.sqlite import SqliteStore
from tests.exchange.market.harness import BUDGET

pytestmark = pytest.mark.anyio

VIEW_COUNT = 16
TIMEOUT_SECONDS = 4
NODE_TIMEOUT_SECONDS = liveness.NODE_TIMEOUT_FACTOR * TIMEOUT_SECONDS
ALL_SELLER_IDS = {f"s{index}" for index in range(VIEW_COUNT)}


class SteppedNodes:
    """Node `index` holds the connection of the seller `s{index}`."""

    def __init__(self, store):
        self.store, self.seconds = store, 0.0
        self.publishers, self.feeds, self.buses = {}, {}, {}

    def create_view(self, index):
        view = PresenceView(f"exchange-{index}", f"wss://gateway-{index}")
        bus = self.buses[view] = EventBus(self.store)
        publisher = rosters.RosterPublisher(
            self.store, bus, view, outages.OutageTracker(self.store.read_time)
        )
        self.publishers[view] = publisher
        self.feeds[view] = presence_feed.PresenceFeed(
            self.store, Ledger(self.store), bus, view, publisher, TIMEOUT_SECONDS
        )
        connect_seller(view, f"s{index}")
        return view

    async def run_views(self, views, seconds):
        for _ in range(seconds):
            self.seconds += 1
            for view in views:
                await self.publishers[view].publish_roster()
            for view in views:
                await self.feeds[view].poll_rosters()
                await self.feeds[view].monitor_peers()

    async def push_changes(self, sender, recipients):
        """Publish the roster of `sender`, and deliver its event only to `recipients`."""
        self.buses[sender]._unsent_events.clear()
        await self.publishers[sender].publish_roster()
        with patch.object(self.store, "append_events") as append_events:
            await self.buses[sender].send_events()
        for view in recipients:
            self.buses[view]._dispatch_batch(*append_events.call_args.args)


def connect_seller(view, seller_id, connected_at=0.0, is_paused=False):
    fields = {"node_id": view.node_id, "gateway_url": "", "connected_at": connected_at}
    fields["session_number"] = 1 + round(connected_at)
    heartbeat = Heartbeat(None, Policy(paused=is_paused), BUDGET)
    view.set_local(seller_id, Presence(seller_id=seller_id, heartbeat=heartbeat, **fields))


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture
async def nodes(tmp_path, monkeypatch):
    stepped = SteppedNodes(await SqliteStore.open(tmp_path / "store.sqlite3"))
    stepped.store.read_time = lambda: stepped.seconds
    clock = SimpleNamespace(monotonic=lambda: stepped.seconds)
    for module in (interval_timer, liveness, outages, presence_feed, rosters):
        monkeypatch.setattr(module, "time", clock)
    yield stepped
    await stepped.store.close()


@pytest.fixture
async def views(nodes):
    running_views = [nodes.create_view(index) for index in range(VIEW_COUNT)]
    await nodes.run_views(running_views, seconds=3)
    assert all(view.sellers.keys() == ALL_SELLER_IDS for view in running_views)
    return running_views


async def test_idle_node_reads_no_roster_and_only_its_successors_heartbeats(nodes, views):
    await nodes.run_views(views, seconds=6)
    with patch.object(nodes.store, "get_many", wraps=nodes.store.get_many) as get_many:
        await nodes.feeds[views[0]].monitor_peers()

    keys = [key for call in get_many.call_args_list for key in call.args[0]]
    assert [key for key in keys if "/heartbeat/" not in key] == []
    assert len(keys) == 1 + liveness._SUCCESSOR_COUNT


@pytest.mark.parametrize("stopped_count", [1, VIEW_COUNT - 2])
async def test_stopped_nodes_sellers_go_offline_on_every_node(nodes, views, stopped_count):
    survivors = views[stopped_count:]

    await nodes.run_views(survivors, NODE_TIMEOUT_SECONDS - 1)
    assert all(view.sellers.keys() == ALL_SELLER_IDS for view in survivors)
    timeout_count = (stopped_count - 1) // liveness._SUCCESSOR_COUNT
    await nodes.run_views(survivors, timeout_count * NODE_TIMEOUT_SECONDS + stopped_count + 1)

    expected_ids = {f"s{index}" for index in range(stopped_count, VIEW_COUNT)}
    assert all(view.sellers.keys() == expected_ids for view in survivors)


@pytest.mark.parametrize("poll_seconds", [1.0, 1.5])
@pytest.mark.parametrize("stopped_count", [1, VIEW_COUNT // 2, VIEW_COUNT - 2])
async def test_seller_that_froze_just_before_its_node_stopped_is_offered_for_under_20_seconds(
    nodes, views, stopped_count, poll_seconds
):
    """On a busy node, each poll takes longer."""
    survivors, stopped_at = views[stopped_count:], nodes.seconds

    async def list_reasons_after(seconds):
        while nodes.seconds + poll_seconds <= stopped_at + seconds:
            nodes.seconds += poll_seconds - 1
            await nodes.run_views(survivors, seconds=1)
        stopped_ids = [f"s{index}" for index in range(stopped_count)]
        return {view.get_unavailable_reason(x, None) for view in survivors for x in stopped_ids}

    assert await list_reasons_after(11) == {None}
    assert await list_reasons_after(19.5 - TIMEOUT_SECONDS) == {"presence_unconfirmed"}


async def test_sellers_of_an_overdue_node_are_offered_again_when_it_resumes(nodes, views):
    await nodes.run_views(views[1:], seconds=15)

    await nodes.run_views(views, seconds=2)

    assert {view.get_unavailable_reason("s0", None) for view in views} == {None}


async def test_removed_node_returns_and_catches_up_with_what_it_missed(nodes, views):
    paused, _, *running = views
    connect_seller(running[0], "new")
    await nodes.run_views(running, 2 * NODE_TIMEOUT_SECONDS)
    assert "s0" not in running[0].sellers

    await nodes.run_views([paused, *running], seconds=2)

    expected_ids = ALL_SELLER_IDS - {"s1"} | {"new"}
    assert all(view.sellers.keys() == expected_ids for view in [paused, *running])


@pytest.mark.parametrize("is_first_node_running", [False, True])
async def test_older_connection_returns_only_if_its_node_runs(nodes, views, is_first_node_running):
    running = views if is_first_node_running else views[1:]
    connect_seller(views[1], "s0", connected_at=1.0, is_paused=True)
    await nodes.run_views(running, seconds=1)

    views[1].set_local("s0", None)
    await nodes.run_views(running, seconds=2)

    assert {"s0" in view.sellers for view in running} == {is_first_node_running}


async def test_new_node_ignores_a_stopped_nodes_report_that_a_closed_connection_outdated(
    nodes, views
):
    running = views[1:]
    connect_seller(views[1], "s0", connected_at=1.0, is_paused=True)
    await nodes.run_views(running, seconds=1)
    views[1].set_local("s0", None)
    await nodes.run_views(running, seconds=1)
    started = nodes.create_view(VIEW_COUNT)

    await nodes.run_views([started, *running], seconds=1)

    assert ALL_SELLER_IDS - started.sellers.keys() == {"s0"}


async def test_new_node_does_not_offer_the_sellers_of_long_stopped_nodes(nodes, views):
    nodes.seconds += 10 * NODE_TIMEOUT_SECONDS
    restarted = nodes.create_view(0)

    await nodes.run_views([restarted], seconds=1)

    assert restarted.sellers.keys() == {"s0"}


async def test_step_of_the_market_clock_removes_no_running_node(nodes, views):
    skewed = nodes.create_view(VIEW_COUNT)
    with patch.object(nodes.store, "read_time", lambda: nodes.seconds + 3600):
        await nodes.feeds[skewed].monitor_peers()

    for _ in range(3):
        await nodes.run_views([*views, skewed], seconds=1)
        assert all(view.sellers.keys() >= ALL_SELLER_IDS for view in [*views, skewed])


async def test_restart_of_a_node_leaves_its_sellers_time_to_fail_over(nodes, views):
    restarted = nodes.create_view(0)
    restarted.set_local("s0", None)

    await nodes.run_views([restarted, *views[1:]], seconds=2)

    assert all(view.sellers.keys() == ALL_SELLER_IDS for view in [restarted, *views[1:]])


async def test_node_that_was_cut_off_catches_up_before_it_answers(nodes, views):
    isolated, *running = views
    connect_seller(running[0], "s0", connected_at=1.0)
    await nodes.run_views(running, seconds=15)
    isolated.set_local("s0", None)
    assert "s0" not in isolated.sellers

    await nodes.feeds[isolated].catch_up()

    assert isolated.sellers["s0"].node_id == running[0].node_id


async def test_absence_is_unknown_while_sellers_arrive_after_a_restart_of_all_nodes(nodes, views):
    await nodes.run_views(views, seconds=6)
    restarted = nodes.create_view(0)

    for index in range(2 * NODE_TIMEOUT_SECONDS):
        connect_seller(restarted, f"s{index}")
        await nodes.run_views([restarted], seconds=1)
        nodes.feeds[restarted].require_known([f"s{index}"])
        with pytest.raises(LatticeError, match="waiting for sellers"):
            nodes.feeds[restarted].require_known(["absent"])

    await nodes.run_views([restarted], seconds=5)
    assert restarted.is_initialized


async def test_node_that_joins_a_running_exchange_waits_for_no_seller(nodes, views):
    await nodes.run_views(views, seconds=6)
    joining = nodes.create_view(VIEW_COUNT)

    await nodes.run_views([*views, joining], seconds=2)

    assert joining.is_initialized


async def test_events_replace_reads_until_one_is_lost(nodes, views):
    sender, complete, incomplete = views[:3]
    connect_seller(sender, "first")
    await nodes.push_changes(sender, [complete])
    connect_seller(sender, "second")
    sender.set_local("s0", None)
    await nodes.push_changes(sender, [complete, incomplete])

    expected_ids = ALL_SELLER_IDS - {"s0"} | {"first", "second"}
    assert (complete.sellers.keys(), incomplete.sellers.keys()) == (expected_ids, ALL_SELLER_IDS)
    assert [nodes.feeds[x].has_gap.is_set() for x in (complete, incomplete)] == [False, True]

    connect_seller(sender, "third")
    await nodes.run_views(views[:3], seconds=1)
    assert complete.sellers.keys() == incomplete.sellers.keys() == expected_ids | {"third"}


async def test_lost_node_changes_the_owner_of_only_its_own_keys(nodes, views):
    lost, *survivors = views
    owners = {key: lost.rank_nodes(key)[0] for key in map(str, range(400))}

    await nodes.run_views(survivors, NODE_TIMEOUT_SECONDS + 2)

    expected_keys = {key for key, url in owners.items() if url == lost.gateway_url}
    assert 0 < len(expected_keys) < 2 * len(owners) / VIEW_COUNT
    for view in survivors:
        assert {key for key in owners if view.rank_nodes(key)[0] != owners[key]} == expected_keys


def test_refusal_may_expire_while_the_announcements_are_built(monkeypatch):
    for lifetime_tick_count in range(10, 20):
        timer = itertools.count().__next__
        monkeypatch.setattr(presence, "TTLCache", partial(TTLCache, timer=timer))
        monkeypatch.setattr(presence, "_ANNOUNCEMENT_SECONDS", lifetime_tick_count)
        view = PresenceView("node", "")
        view.record_refusal("seller", "revoked")

        refusals = [view.build_announcements().refusals for _ in range(lifetime_tick_count)]

        assert (refusals[0], refusals[-1]) == ({"seller": "revoked"}, {})
