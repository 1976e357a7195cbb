"""A bound on the number of nodes of one machine that enroll at the same time."""

import asyncio
import fcntl
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import IO

_MAX_POLL_SECONDS = 0.5
# With thousands of waiting nodes, trying every slot on each poll would take a whole core.
_ATTEMPTS_PER_POLL = 4


def try_lock_file(path: Path) -> IO[bytes] | None:
    """Return `path` opened and exclusively locked until closed, or None if it is locked."""
    file = path.open("ab")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        return None
    return file


class EnrollmentSlot:
    """One of `slot_count` file locks in `directory`, shared by the tasks of one node.

    Args:
        on_release: Frees what the slot protects, when the last task stops using it.
    """

    def __init__(
        self, directory: Path, slot_count: int, on_release: Callable[[], Awaitable[None]]
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._paths = [directory / f"enrollment-{index}.lock" for index in range(slot_count)]
        self._on_release = on_release
        self._lock = asyncio.Lock()
        self._holder_count = 0
        self._file: IO[bytes] | None = None

    @asynccontextmanager
    async def hold(self) -> AsyncIterator[None]:
        """Wait until the node has a slot, and keep it for the block."""
        async with self._lock:
            file = self._file = self._file or await self._acquire_slot()
            self._holder_count += 1
        try:
            yield
        finally:
            self._holder_count -= 1
            if self._holder_count == 0:
                self._file = None
                file.close()
                await self._on_release()

    async def _acquire_slot(self) -> IO[bytes]:
        while True:
            for path in random.sample(self._paths, min(len(self._paths), _ATTEMPTS_PER_POLL)):
                if file := try_lock_file(path):
                    return file
            await asyncio.sleep(random.uniform(0, _MAX_POLL_SECONDS))
