"""Tells a node's background tasks that its state has changed."""

import asyncio
from contextlib import suppress


class ChangeSignal:
    """A counter of changes that any number of tasks can wait on without missing one."""

    def __init__(self) -> None:
        self.version = 0
        self._event = asyncio.Event()

    def notify_waiters(self) -> None:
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
