"""Tells a node's loops that its database has changed, from inside or from another process."""

import asyncio
import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_PIPE_NAME = "changes.fifo"


class ChangeSignal:
    """A counter of changes that any number of tasks can wait on without missing one."""

    def __init__(self) -> None:
        self.version = 0
        self._event = asyncio.Event()

    def notify(self) -> None:
        """Wake every waiting task."""
        self.version += 1
        self._event.set()
        self._event = asyncio.Event()

    async def wait_for_change(self, seen_version: int, timeout_seconds: float | None) -> None:
        """Return once `version` differs from `seen_version`, or after `timeout_seconds`."""
        if self.version == seen_version:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self._event.wait()

    @contextmanager
    def listen(self, data_directory: Path) -> Iterator[None]:
        """Receive the calls of `notify_node` for the duration of the block."""
        path = data_directory / _PIPE_NAME
        path.unlink(missing_ok=True)
        os.mkfifo(path, 0o600)
        descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)

        def drain_pipe() -> None:
            os.read(descriptor, 4096)
            self.notify()

        loop = asyncio.get_running_loop()
        loop.add_reader(descriptor, drain_pipe)
        try:
            yield
        finally:
            loop.remove_reader(descriptor)
            os.close(descriptor)
            path.unlink(missing_ok=True)


def notify_node(data_directory: Path) -> None:
    """Wake the node that uses `data_directory`, if one is running."""
    _write_to_node(data_directory, b"\0")


def is_node_running(data_directory: Path) -> bool:
    """Return whether a node is using `data_directory`."""
    return _write_to_node(data_directory, b"")


def _write_to_node(data_directory: Path, content: bytes) -> bool:
    try:
        descriptor = os.open(data_directory / _PIPE_NAME, os.O_WRONLY | os.O_NONBLOCK)
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ENXIO):
            return False
        raise
    with suppress(BlockingIOError, BrokenPipeError):
        os.write(descriptor, content)
    os.close(descriptor)
    return True
