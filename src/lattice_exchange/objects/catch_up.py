"""How an object server regains what it has missed or lost, without any exchange node."""

import asyncio
from collections.abc import Callable

import structlog

from lattice_exchange.objects.replicated import ReplicatedObjectStore
from lattice_exchange.protocol.errors import LatticeError

_POLL_SECONDS = 1.0
_MAX_RETRY_SECONDS = 600.0

_logger = structlog.get_logger()


class CatchUp:
    """Repairs every stored object after a start, because a server cannot tell that its disk is old.

    Attributes:
        is_complete: Whether, since the start, a repair has reached all servers, and left each with
            every tombstone and each recoverable object with two copies.
    """

    def __init__(self) -> None:
        self.is_complete = False

    async def run(self, objects: ReplicatedObjectStore, has_damage: Callable[[], bool]) -> None:
        """Repair until that is complete, and again whenever the blocking `has_damage` is true."""
        delay_seconds = _POLL_SECONDS
        while True:
            if self.is_complete and not await asyncio.to_thread(has_damage):
                delay_seconds = _POLL_SECONDS
            elif all(await objects.collect_statuses()):
                has_progress = await self._attempt_repair(objects)
                delay_seconds = _POLL_SECONDS if has_progress else 2 * delay_seconds
                await asyncio.sleep(delay_seconds := min(delay_seconds, _MAX_RETRY_SECONDS))
                continue
            await asyncio.sleep(_POLL_SECONDS)

    async def _attempt_repair(self, objects: ReplicatedObjectStore) -> bool:
        """Return whether a copy was restored."""
        try:
            report = await objects.repair_objects(await objects.list_objects())
        except LatticeError as error:
            _logger.warning("object_repair_interrupted", cause=error.message)
            return False
        self.is_complete |= report.is_complete
        _logger.info(
            "objects_repaired",
            restored_count=report.restored_count,
            removed_count=report.removed_count,
            lost_count=len(report.lost_names),
            is_complete=report.is_complete,
        )
        return report.restored_count > 0
