"""The store contract. Every test runs on SQLite and on three real MongoDB replicas."""

import asyncio
import random
import shutil

import pytest

from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import (
    MAX_VALUE_BYTES,
    ChangeBatch,
    ChangeLogGapError,
    FeedChanges,
    LeaseLostError,
    Put,
    RowChanges,
    StoreError,
)
from lattice_exchange.store.blobs import CHUNK_BYTES, get_blob, put_blob
from lattice_exchange.store.events import EventBus
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.logs import LogFollower

pytestmark = pytest.mark.anyio


class IncrementProgram:
    """Follows a pointer row to a counter row, and increments the counter."""

    def list_required_keys(self, rows):
        pointer = rows.get("ledger/pointer")
        return ["ledger/pointer"] + ([pointer.decode()] if pointer else [])

    def compute_changes(self, rows):
        if rows["ledger/pointer"] is None:
            return RowChanges(inserts={"ledger/pointer": b"ledger/count", "ledger/count": b"1"})
        return RowChanges(updates={"ledger/count": b"%d" % (int(rows["ledger/count"]) + 1)})


class ClaimProgram:
    """Inserts its own key unless one of `keys` exists. Two that overlap write different keys."""

    def __init__(self, keys, own_key):
        self.keys, self.own_key = keys, own_key

    def list_required_keys(self, rows):
        return self.keys

    def compute_changes(self, rows):
        is_claimed = any(rows[key] for key in self.keys)
        return RowChanges(inserts={} if is_claimed else {self.own_key: b"claimed"})


class FailingProgram(IncrementProgram):
    def compute_changes(self, rows):
        raise ZeroDivisionError


class ManualClock:
    def __init__(self, now=0.0):
        self.now = now

    def __call__(self):
        return self.now


async def list_keys(store, prefix, **options):
    return [document.key for document in await store.scan_documents(prefix, **options)]


async def test_write_is_visible_to_another_client(store, other_store):
    await store.put_document("a", b"\x00\xff", expires_at=12.5)
    document = await other_store.get_document("a")
    assert (document.value, document.expires_at) == (b"\x00\xff", 12.5)

    await store.delete_document("a")
    assert await other_store.get_document("a") is None


async def test_get_many_returns_only_existing_documents(store):
    await store.put_many([Put(f"k{index}", b"%d" % index) for index in range(1500)])

    documents = await store.get_many(f"k{index}" for index in range(1000, 2000))

    assert {key: item.value for key, item in documents.items()} == {
        f"k{index}": b"%d" % index for index in range(1000, 1500)
    }
    assert await store.get_many([]) == {}


async def test_scan_is_ordered_and_stays_within_prefix(store):
    keys = ["p/", "p/%", "p/B", "p/a", "p/a/b", "p/é", "p/😀"]
    await store.put_many([Put(key, b"") for key in ["p", "p0", "o/z", *reversed(keys)]])

    assert await list_keys(store, "p/") == keys
    assert await list_keys(store, "p/", after="p/a", limit=2) == ["p/a/b", "p/é"]
    assert await list_keys(store, "p/", after="p/a", limit=2, reverse=True) == ["p/B", "p/%"]
    assert await list_keys(store, "p/", after="a") == keys
    assert await list_keys(store, "p/", after="z") == []
    assert await list_keys(store, "p/", limit=0) == []
    assert [document.key async for document in store.iterate_documents("p/", page_size=2)] == keys


async def test_compare_and_swap_rejects_old_revision_of_equal_value(store):
    first_revision = await store.compare_and_swap("a", None, b"same")
    second_revision = await store.compare_and_swap("a", first_revision, b"same")

    assert await store.compare_and_swap("a", first_revision, b"lost") is None
    assert await store.compare_and_swap("a", None, b"lost") is None
    assert await store.compare_and_swap("absent", second_revision, b"lost") is None
    assert (await store.get_document("a")).revision == second_revision


async def test_concurrent_put_if_absent_has_one_winner(store, other_store):
    attempts = [(store, other_store)[i % 2].put_if_absent("a", b"%d" % i) for i in range(20)]
    results = await asyncio.gather(*attempts)

    assert results.count(True) == 1
    assert (await store.get_document("a")).value == b"%d" % results.index(True)


async def test_concurrent_updates_lose_no_increment(store, other_store):
    await asyncio.gather(
        *[
            client.update_object("count", int, lambda count: (count or 0) + 1)
            for client in [store, other_store] * 8
        ]
    )
    assert await store.get_object("count", int) == 16


async def test_write_applies_everything_or_nothing(store):
    revision = await store.write_documents([Put("guard", b"1"), Put("old", b"1")])
    changes = ([Put("new", b"1")], ["old"])

    assert await store.write_documents(*changes, expected_revisions={"guard": None}) is None
    assert await list_keys(store, "") == ["guard", "old"]

    assert await store.write_documents(
        *changes, expected_revisions={"guard": revision, "absent": None}
    )
    assert await list_keys(store, "") == ["guard", "new"]
    assert (await store.get_document("guard")).revision == revision


async def test_conditions_on_other_keys_exclude_write_skew(store, other_store):
    for index in range(10):
        results = await asyncio.gather(
            store.write_documents([Put(f"a{index}", b"")], expected_revisions={f"b{index}": None}),
            other_store.write_documents(
                [Put(f"b{index}", b"")], expected_revisions={f"a{index}": None}
            ),
        )
        assert results.count(None) == 1


async def test_purge_removes_only_expired_documents(store):
    await store.put_many([Put(f"old/{index}", b"", expires_at=10.0) for index in range(2500)])
    await store.put_many([Put("later", b"", 10.5), Put("never", b""), Put("sold", b"", 1.0)])
    await store.put_document("sold", b"")

    assert await store.purge_expired(now=10.0) == 2500
    assert await list_keys(store, "") == ["later", "never", "sold"]


async def test_value_size_limit(store):
    await store.put_document("a", bytes(MAX_VALUE_BYTES))
    with pytest.raises(ValueError, match="MAX_VALUE_BYTES"):
        await store.put_document("a", bytes(MAX_VALUE_BYTES + 1))
    assert len((await store.get_document("a")).value) == MAX_VALUE_BYTES


async def test_ledger_keys_cannot_be_written_outside_transaction(store):
    with pytest.raises(ValueError, match="run_transaction"):
        await store.put_document("ledger/head", b"")


@pytest.mark.parametrize("size", [0, CHUNK_BYTES, 9 * CHUNK_BYTES + 1])
async def test_blob_round_trip_and_purge(store, other_store, size):
    data = random.Random(size).randbytes(size)
    await put_blob(store, "task", data, expires_at=1.0)
    assert await get_blob(other_store, "task") == data
    assert await get_blob(other_store, "task", allow_stale=True) == data

    await store.purge_expired(now=1.0)
    assert await get_blob(store, "task") is None
    assert await list_keys(store, "") == []


async def test_blob_with_changed_chunk_is_refused(store):
    await put_blob(store, "task", bytes(CHUNK_BYTES + 1))
    await store.put_document((await list_keys(store, "blob-chunk/"))[0], b"\x01")

    with pytest.raises(StoreError) as raised:
        await get_blob(store, "task")
    assert raised.value.code is ErrorCode.INTERNAL_ERROR


async def test_transactions_of_two_clients_are_serial(store, other_store):
    await asyncio.gather(
        *[client.run_transaction(IncrementProgram()) for client in [store, other_store] * 10]
    )
    assert (await store.get_document("ledger/count")).value == b"20"


async def test_transactions_exclude_write_skew(store, other_store):
    """Snapshot isolation alone would let both claims of a round commit."""
    for round_index in range(20):
        keys = [f"ledger/{round_index:02d}/{name}" for name in "ab"]

        await asyncio.gather(
            store.run_transaction(ClaimProgram(keys, keys[0])),
            other_store.run_transaction(ClaimProgram(keys, keys[1])),
        )

        assert len(await store.get_many(keys)) == 1


async def test_failed_transaction_releases_lock(store, other_store):
    with pytest.raises(ZeroDivisionError):
        await store.run_transaction(FailingProgram())
    await other_store.run_transaction(IncrementProgram())
    assert (await store.get_document("ledger/count")).value == b"1"


async def test_change_log_has_each_committed_change_once(store):
    await store.put_many([Put("changed", b"old"), Put("deleted", b""), Put("purged", b"", 1.0)])
    position = (await store.read_changes(await store.get_change_position())).position
    fence = await LeaseManager(store, "node").try_acquire("job")
    await store.write_documents(
        [Put("changed", b"new")], ["deleted"], expected_revisions={"absent": None}, fence=fence
    )
    await store.put_if_absent("changed", b"refused")
    await store.run_transaction(IncrementProgram())
    await store.purge_expired(2.0)

    batch = await store.read_changes(position)

    expected_documents = await store.get_many(batch.documents)
    assert batch.documents == dict.fromkeys(batch.documents) | expected_documents
    assert {"changed", "deleted", "purged", "ledger/count"} <= batch.documents.keys()
    assert (batch.is_complete, fence.key in batch.documents) == (True, False)
    assert await store.read_changes(batch.position) == ChangeBatch({}, batch.position, True)
    with pytest.raises(ChangeLogGapError):
        await store.read_changes(batch.position + "0")


async def test_export_and_change_log_continue_after_a_full_batch(store):
    keys = [f"k{index}" for index in range(5)]
    batches = [await store.read_changes(await store.get_change_position())]
    for key in keys:
        await store.put_document(key, bytes(MAX_VALUE_BYTES))

    exported_keys = [None]
    while documents := await store.export_documents(exported_keys[-1]):
        assert len(documents) <= 2
        exported_keys += [document.key for document in documents]
    for _ in range(3):
        batches.append(await store.read_changes(batches[-1].position))

    assert exported_keys[1:] == keys
    assert [(sorted(batch.documents), batch.is_complete) for batch in batches[1:]] == [
        (keys[:2], False),
        (keys[2:4], False),
        (keys[4:], True),
    ]


async def test_takeover_requires_observed_silence_and_fences_old_holder(store, other_store):
    clock = ManualClock(now=1e9)
    holder, candidate = LeaseManager(store, "a"), LeaseManager(other_store, "b", clock)
    old_fence = await holder.try_acquire("job", duration_seconds=5)
    await store.put_document("result", b"old", fence=old_fence)

    assert await candidate.try_acquire("job") is None
    clock.now += 6
    await holder.renew_lease(old_fence)
    assert await candidate.try_acquire("job") is None
    clock.now += 6
    new_fence = await candidate.try_acquire("job")

    await other_store.put_document("result", b"new", fence=new_fence)
    with pytest.raises(LeaseLostError):
        await store.put_document("result", b"stale", fence=old_fence)
    with pytest.raises(LeaseLostError):
        await holder.renew_lease(old_fence)
    await holder.release_lease(old_fence)
    await candidate.renew_lease(new_fence)
    assert (await store.get_document("result")).value == b"new"


async def test_wait_for_the_store_is_not_silence_of_a_lease_holder(store, other_store, monkeypatch):
    clock, get_many = ManualClock(now=1e9), other_store.get_many
    candidate = LeaseManager(other_store, "b", clock)
    await LeaseManager(store, "a").try_acquire("job", duration_seconds=5)
    await candidate.try_acquire("job")

    async def read_after_election(keys, **options):
        monkeypatch.undo()
        clock.now += 6
        return await get_many(keys, **options)

    monkeypatch.setattr(other_store, "get_many", read_after_election)

    assert [await candidate.try_acquire("job") for _ in range(2)] == [None, None]


async def test_follower_applies_each_acknowledged_log_entry_once(store, other_store):
    documents = []
    follower = LogFollower(other_store, "log/", documents.extend)
    keys = [f"log/{number:02d}" for number in range(30)]

    for entry_count, key in enumerate(keys, start=1):
        await store.put_document(key, b"")
        await asyncio.gather(follower.apply_all(), follower.apply_all())
        assert [document.key for document in documents] == keys[:entry_count]
    await follower.resolve_undecided()

    assert len(documents) == len(keys)


async def test_events_and_writes_under_a_watched_prefix_are_pushed(store, other_store):
    sender, recipient, payloads = EventBus(store), EventBus(other_store), asyncio.Queue()
    sender.watch_prefixes("watched/")
    has_changed = recipient.watch_prefixes("watched/")
    recipient.subscribe_to_topic("topic", payloads.put_nowait)

    async with run_in_background(
        run_periodically(sender.send_events, 0), run_periodically(recipient.receive_events, 0.1)
    ):
        while not (payload := await payloads.get()):  # The stream has started again.
            sender.publish_event("topic", b"payload")
        has_changed.clear()
        await store.put_document("watched/key", b"")
        await has_changed.wait()

    assert payload == b"payload"


async def read_feed_until(store, name, after_version, expected_version):
    while (changes := await store.read_feed(name, after_version)).version < expected_version:
        pass
    return changes


async def test_feed_returns_only_changes_and_every_entry_after_a_removal(store, other_store):
    keys = [f"node.{index}/$" for index in range(10)]
    assert await other_store.read_feed("feed", 0) == FeedChanges(0)
    await asyncio.gather(*[store.set_feed_entry("feed", key, 1) for key in keys])
    assert (await read_feed_until(other_store, "feed", 0, 10)).values == dict.fromkeys(keys, 1)

    for value in (2, 3):
        await store.set_feed_entry("feed", keys[0], value)
    assert await read_feed_until(other_store, "feed", 10, 12) == FeedChanges(12, {keys[0]: 3})
    await store.set_feed_entry("feed", keys[0], None)

    expected = FeedChanges(13, dict.fromkeys(keys[1:], 1), is_complete=True)
    assert await read_feed_until(other_store, "feed", 12, 13) == expected
    assert await other_store.read_feed("feed", 13) == FeedChanges(13)


async def test_immutable_document_is_visible_and_keeps_an_existing_expiry(store, other_store):
    await store.put_document("quote/sold", b"sold")

    for name in ("sold", "unsold"):
        await store.insert_immutable(Put(f"quote/{name}", name.encode(), expires_at=10))

    assert (await other_store.get_immutable("quote/unsold")).value == b"unsold"
    assert await other_store.get_immutable("quote/absent") is None
    await other_store.flush_insertions("quote/")
    assert [item.expires_at for item in await other_store.scan_documents("quote/")] == [None, 10]


async def test_fence_stays_invalid_after_release_and_reacquisition(store):
    leases = LeaseManager(store, "a")
    old_fence = await leases.try_acquire("job")
    await leases.release_lease(old_fence)

    assert await leases.try_acquire("job") is not None
    with pytest.raises(LeaseLostError):
        await store.put_document("result", b"", fence=old_fence)


async def test_run_exclusively_excludes_others_and_releases(store, other_store):
    async def run_competitor(fence):
        assert not await LeaseManager(other_store, "b").run_exclusively("job", run_competitor)

    assert await LeaseManager(store, "a").run_exclusively("job", run_competitor)
    assert await list_keys(store, "") == []


async def test_run_exclusively_cancels_work_after_lease_loss(store, other_store):
    async def lose_lease(fence):
        await other_store.put_document(fence.key, b"another holder")
        await asyncio.Event().wait()

    leases = LeaseManager(store, "a")
    assert not await leases.run_exclusively("job", lose_lease, duration_seconds=0.2)


async def test_status_counts_replicas(store):
    status = await store.get_status()

    assert status.is_available
    expected_counts = {"sqlite": (1, 1), "mongodb": (3, 2)}[status.engine]
    assert (len(status.replicas), status.quorum_size) == expected_counts
    assert [replica.role for replica in status.replicas].count("primary") == 1


async def test_cancellation_always_ends_loop_of_store_calls(store):
    async def read_until_cancelled(task_started):
        task_started.set()
        while not asyncio.current_task().cancelling():
            await store.get_document("a", allow_stale=True)

    generator = random.Random(0)
    for _ in range(200):
        task_started = asyncio.Event()
        task = asyncio.create_task(read_until_cancelled(task_started))
        await task_started.wait()
        for _ in range(generator.randrange(200)):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()


@pytest.mark.parametrize("store_config", ["mongodb"], indirect=True)
async def test_paused_lock_holder_neither_blocks_nor_overwrites_others(
    store, other_store, monkeypatch
):
    await store.run_transaction(IncrementProgram())
    has_lock, may_resume = asyncio.Event(), asyncio.Event()
    collection = store._exclusive_transactions._collection
    write_rows = collection.bulk_write

    async def pause_before_writing(*arguments, **options):
        has_lock.set()
        await may_resume.wait()
        return await write_rows(*arguments, **options)

    monkeypatch.setattr(collection, "bulk_write", pause_before_writing)
    paused_transaction = asyncio.create_task(store.run_transaction(IncrementProgram()))
    await has_lock.wait()

    await other_store.run_transaction(IncrementProgram())
    may_resume.set()
    await paused_transaction

    assert (await store.get_document("ledger/count")).value == b"3"


async def test_store_reads_the_spare_bytes_of_its_disk(store, tmp_path):
    assert 0 < await store.read_spare_bytes() < shutil.disk_usage(tmp_path).total
