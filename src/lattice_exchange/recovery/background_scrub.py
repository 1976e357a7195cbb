"""Reads an archive slowly beside its archiver, to find what is lost before a restore needs it."""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Iterator
from itertools import takewhile
from typing import NamedTuple

import structlog

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.concurrency import iterate_in_thread
from lattice_exchange.recovery.archive.groups import list_required_names
from lattice_exchange.recovery.archive.scrub import Damage, scrub_snapshot
from lattice_exchange.recovery.archive.snapshot import Snapshot
from lattice_exchange.recovery.archive.writer import ArchiveWriter
from lattice_exchange.recovery.group_copier import GroupCopier, iterate_stored_groups
from lattice_exchange.store.groups.records import Group, GroupStatus

_RETRY_DELAY_SECONDS = 10.0
_COMPARISON_INTERVAL_SECONDS = 86_400.0


class _Rate(NamedTuple):
    bytes_per_second: float
    objects_per_second: float
    pause_seconds: float
    reads_groups: bool

    async def wait_after_read(self, byte_count: int) -> None:
        await asyncio.sleep(max(byte_count / self.bytes_per_second, 1 / self.objects_per_second))


_DIRECTORY_RATE = _Rate(2 * 2**20, 16, pause_seconds=60.0, reads_groups=True)
# A bucket bills each byte and checks its own disks, so the groups are only listed.
_BUCKET_RATE = _Rate(16 * 2**10, 0.5, pause_seconds=3600.0, reads_groups=False)


async def wait_for_damage(writer: ArchiveWriter) -> Damage:
    """Read the rows of the last state repeatedly, and return the first new damage."""
    rate = _select_rate(writer.snapshot)
    while True:
        # The next commit repairs these, but this pass reads the state before it.
        is_known = {False: writer.needs_base, True: writer.has_damaged_commit}
        results = scrub_snapshot(writer.snapshot, max_request_count=1)
        while (result := await asyncio.to_thread(next, results, None)) is not None:
            if isinstance(result, int):
                await rate.wait_after_read(result)
            elif not is_known[result.is_commit]:
                return result
        await asyncio.sleep(rate.pause_seconds)


async def scrub_groups(copier: GroupCopier, get_snapshot: Callable[[], Snapshot]) -> None:
    """Find the work that an earlier process left, and replace lost copies, until cancelled."""
    rate, comparison_time = _select_rate(get_snapshot()), -math.inf
    while True:
        try:
            snapshot = get_snapshot()
            if time.monotonic() - comparison_time >= _COMPARISON_INTERVAL_SECONDS:
                await copier.compare_groups(snapshot)
                comparison_time = time.monotonic()
            async for group in iterate_in_thread(_rotate_groups(snapshot)):
                await copier.complete_group(group)
                await rate.wait_after_read(0)
                if rate.reads_groups and group.status is GroupStatus.SOLD:
                    for name in list_required_names(group):
                        await rate.wait_after_read(await copier.repair_object(name))
        except (LatticeError, OSError) as error:
            structlog.get_logger().warning("groups_not_scrubbed", error=str(error))
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
        else:
            await asyncio.sleep(rate.pause_seconds)


def _rotate_groups(snapshot: Snapshot) -> Iterator[Group]:
    """Start at a random ID, so that a process that often restarts still reaches every group."""
    start_id = secrets.token_hex(4)
    yield from (x for x in iterate_stored_groups(snapshot) if x.group_id >= start_id)
    yield from takewhile(lambda x: x.group_id < start_id, iterate_stored_groups(snapshot))


def _select_rate(snapshot: Snapshot) -> _Rate:
    return _BUCKET_RATE if "://" in snapshot.location else _DIRECTORY_RATE
