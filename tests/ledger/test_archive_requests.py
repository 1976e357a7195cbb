"""The requests that an archive in a bucket gets, against a bucket in memory."""

import asyncio
import random
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from obstore.exceptions import PermissionDeniedError
from obstore.store import MemoryStore

from lattice_exchange.objects import bucket
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery import background_scrub
from lattice_exchange.recovery.archive.concurrency import map_ahead
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.writer import ArchiveWriter
from testing.archives import write_backup
from tests.ledger import test_archived_groups
from tests.ledger.test_archive import write_config
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_archived_groups import add_group

pytestmark = pytest.mark.anyio
groups = test_archived_groups.groups

LOCATION = "s3://bucket/market"
MIN_CONCURRENT_COUNT = 8


@pytest.fixture
def client(monkeypatch):
    """The client of every bucket. It makes no network request."""
    stored = MemoryStore()
    methods = ("get", "head", "put", "delete", "list", "list_with_delimiter")
    client = SimpleNamespace(**{name: getattr(stored, name) for name in methods})
    for name in bucket._CREDENTIAL_VARIABLES:
        monkeypatch.setenv(name, "unused")
    monkeypatch.setattr(bucket, "S3Store", Mock(from_url=Mock(return_value=client)))
    return client


@pytest.mark.parametrize("message", ["ignores If-None-Match", "refuses deletions"])
async def test_unsafe_bucket_gets_no_commit(groups, client, message):
    if message == "refuses deletions":
        client.delete = Mock(side_effect=PermissionDeniedError("403"))
    else:
        put_object = client.put
        client.put = lambda name, content, **_: put_object(name, content)

    with pytest.raises(LatticeError, match=message):
        await write_backup(groups.store, LOCATION)

    assert open_archive(LOCATION).list_names("commits/") == []


@pytest.mark.parametrize("prefix", ["objects/", "live/groups/"])
async def test_commands_keep_several_requests_in_flight(groups, client, tmp_path, prefix):
    generator = random.Random(0)
    for index in range(32):
        await groups.store.put_document(f"value/{index}", generator.randbytes(70_000))
        await add_group(groups, bytes([index]))
    get_object, condition = client.get, threading.Condition()
    counts = SimpleNamespace(open=0, peak=0)

    def get_among_others(name):
        with condition:
            counts.open += name.startswith(prefix)
            counts.peak = max(counts.peak, counts.open)
            condition.notify_all()
            if name.startswith(prefix):
                condition.wait_for(lambda: counts.peak >= MIN_CONCURRENT_COUNT, timeout=0.2)
                counts.open -= 1
        return get_object(name)

    await write_backup(groups.store, LOCATION)
    client.get = get_among_others
    for arguments in [
        ("backup", *write_config(tmp_path, "store", archive=LOCATION)),
        ("verify-backup", LOCATION),
        ("restore", *write_config(tmp_path, "new", archive=LOCATION)),
    ]:
        counts.peak = 0
        assert (await invoke_command(*arguments)).exit_code == 0
        assert counts.peak >= MIN_CONCURRENT_COUNT, arguments[0]


async def test_idle_archiver_reads_under_50_gb_a_month(groups, client, monkeypatch):
    for index in range(8):
        await groups.store.put_document(f"value/{index}", random.Random(index).randbytes(2**21))
    await write_backup(groups.store, LOCATION)
    writer, get_object = ArchiveWriter(open_archive(LOCATION)), client.get
    totals = SimpleNamespace(seconds=0.0, byte_count=0)

    def count_bytes(name):
        totals.byte_count += (result := get_object(name)).meta["size"]
        return result

    async def advance_time(seconds):
        totals.seconds += seconds
        if totals.seconds > 86_400:
            raise InterruptedError

    client.get = count_bytes
    monkeypatch.setattr(
        background_scrub, "asyncio", Mock(sleep=advance_time, to_thread=asyncio.to_thread)
    )
    with pytest.raises(InterruptedError):
        await background_scrub.wait_for_damage(writer)

    assert 8 * 2**21 < totals.byte_count < 50e9 / 30


def test_read_ahead_keeps_the_order_and_requests_one_item_for_a_lookup():
    assert list(map_ahead(str, range(10_000), lambda x: x % 7 == 0)) == [*map(str, range(10_000))]
    assert next(map_ahead(function := Mock(return_value="first"), range(100))) == "first"
    assert function.call_count == 1
