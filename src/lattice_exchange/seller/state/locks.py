"""File locks: one node and one writer per data directory, and a bound on concurrent enrollments."""

import asyncio
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from filelock import BaseFileLock, FileLock, Timeout

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_NODE_LOCK_NAME = "node.lock"
_MAX_POLL_SECONDS = 0.5
# With thousands of waiting nodes, trying every slot on each poll would take a whole core.
_ATTEMPTS_PER_POLL = 4


def lock_data_directory(data_directory: Path) -> BaseFileLock:
    """Claim `data_directory` for this node until the lock is released or the process ends.

    Raises:
        LatticeError: Another node is using it.
    """
    # The timeout outlasts a concurrent `is_node_running`.
    file_lock = _try_lock(data_directory / _NODE_LOCK_NAME, timeout_seconds=2.0)
    if file_lock is None:
        raise LatticeError(ErrorCode.UNAVAILABLE, f"another node is using {data_directory}")
    return file_lock


def is_node_running(data_directory: Path) -> bool:
    """Return whether a node is using `data_directory`."""
    file_lock = _try_lock(data_directory / _NODE_LOCK_NAME)
    if file_lock is not None:
        file_lock.release()
    return file_lock is None


def get_writer_lock(data_directory: Path) -> BaseFileLock:
    """Return the lock that every writer of records or of a segment's files holds."""
    directory = data_directory / "records"
    directory.mkdir(exist_ok=True, mode=0o700)
    return FileLock(directory / "writer.lock")


@asynccontextmanager
async def hold_writer_lock(data_directory: Path) -> AsyncIterator[None]:
    """Wait for the writer lock without blocking the event loop, and keep it for the block."""
    path = Path(get_writer_lock(data_directory).lock_file)
    while (file_lock := _try_lock(path)) is None:  # noqa: ASYNC110 (another process holds it)
        await asyncio.sleep(random.uniform(0, _MAX_POLL_SECONDS))
    try:
        yield
    finally:
        file_lock.release()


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
        self._file_lock: BaseFileLock | None = None

    @asynccontextmanager
    async def hold_slot(self) -> AsyncIterator[None]:
        """Wait until the node has a slot, and keep it for the block."""
        async with self._lock:
            file_lock = self._file_lock = self._file_lock or await self._acquire_slot()
            self._holder_count += 1
        try:
            yield
        finally:
            self._holder_count -= 1
            if self._holder_count == 0:
                self._file_lock = None
                file_lock.release()
                await self._on_release()

    async def _acquire_slot(self) -> BaseFileLock:
        while True:
            for path in random.sample(self._paths, min(len(self._paths), _ATTEMPTS_PER_POLL)):
                if file_lock := _try_lock(path):
                    return file_lock
            await asyncio.sleep(random.uniform(0, _MAX_POLL_SECONDS))


def _try_lock(path: Path, timeout_seconds: float = 0.0) -> BaseFileLock | None:
    file_lock = FileLock(path)
    try:
        file_lock.acquire(timeout_seconds)
    except Timeout:
        return None
    return file_lock
