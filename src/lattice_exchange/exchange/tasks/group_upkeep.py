"""The collection and repair of all groups, which one node does for the market."""

import asyncio
import time

import structlog

from lattice_exchange.store.groups.collection import collect_groups
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.repair import repair_groups

REPAIR_INTERVAL_SECONDS = 30.0

# A pass of repair is followed by a pause of this many times its duration.
_REPAIR_PAUSE_FACTOR = 10.0
_MAX_LOGGED_ID_COUNT = 10

_logger = structlog.get_logger()


class GroupUpkeep:
    """Its methods are periodic calls.

    Attributes:
        lost_count: The groups that lacked an object in this node's latest pass of repair.
    """

    def __init__(self, groups: GroupStore) -> None:
        self._groups = groups
        self.lost_count = 0

    async def collect_groups(self) -> None:
        """End and erase the groups that are due."""
        store = self._groups.store
        await collect_groups(store, self._groups.objects, await store.read_purge_time())

    async def repair_groups(self) -> None:
        """Restore missing copies, and log what no repair can change."""
        start_time = time.monotonic()
        report = await repair_groups(self._groups.store, self._groups.objects)
        self.lost_count = len(report.lost_ids)
        if report.restored_count:
            _logger.info("objects_restored", copy_count=report.restored_count)
        for event, ids in (
            ("groups_lost", report.lost_ids),
            ("groups_unknown", report.unknown_ids),
        ):
            if ids:
                _logger.warning(event, count=len(ids), group_ids=sorted(ids)[:_MAX_LOGGED_ID_COUNT])
        if report.is_complete and not report.restored_count:
            await asyncio.sleep(_REPAIR_PAUSE_FACTOR * (time.monotonic() - start_time))
