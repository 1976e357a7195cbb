"""Slow, resumable verification of every object on a server's disk."""

import asyncio
import time
from contextlib import suppress

import structlog

from lattice_exchange.objects.base import (
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
)
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.volume import LIVE_PREFIX, Volume
from lattice_exchange.protocol.errors import LatticeError

_CURSOR_NAME = "scrub-cursor"
_DAMAGED_PREFIX = "damaged/"
_CURSOR_INTERVAL_SECONDS = 60.0
_RETRY_SECONDS = 60.0
# The rate also counts the seek that a small object costs.
_MIN_CHARGED_BYTES = 2**17

_logger = structlog.get_logger()


class Scrubber:
    """Marks damaged copies for `repair_objects`, and never removes one.

    Attributes:
        scrubbed_bytes: The size of all objects that it has verified.
    """

    def __init__(self, backend: DirectoryBackend, volume: Volume) -> None:
        self.scrubbed_bytes = 0
        self._backend = backend
        self._volume = volume

    async def run(self, bytes_per_second: float, pause_seconds: float) -> None:
        """Verify all objects repeatedly, with `pause_seconds` between two passes."""
        while True:
            try:
                await self._finish_pass(bytes_per_second)
            except (OSError, LatticeError) as error:
                _logger.warning("scrub_interrupted", cause=str(error))
                await asyncio.sleep(min(pause_seconds, _RETRY_SECONDS))
            else:
                await asyncio.sleep(pause_seconds)

    def list_damaged_names(self) -> list[str]:
        """Return the names that failed a scrub, and have been neither rewritten nor deleted."""
        markers = self._backend.list_names(_DAMAGED_PREFIX)
        names = [marker.removeprefix(_DAMAGED_PREFIX) for marker in markers]
        return [name for name in names if self._backend.has_object(LIVE_PREFIX + name)]

    def clear_damage(self, path: str) -> None:
        """Forget the damage of the objects that `path` includes."""
        if self._backend.has_object(_DAMAGED_PREFIX + path):
            self._backend.remove_objects(_DAMAGED_PREFIX + path)

    async def _finish_pass(self, bytes_per_second: float) -> None:
        await asyncio.to_thread(self._backend.remove_staged_files)
        cursor = await asyncio.to_thread(self._backend.find_object, _CURSOR_NAME) or b""
        names = self._backend.iterate_names(LIVE_PREFIX, after=cursor.decode(errors="replace"))
        save_time = time.monotonic()
        while (name := await asyncio.to_thread(next, names, "")) != "":
            byte_count = await asyncio.to_thread(self._verify_copy, name.removeprefix(LIVE_PREFIX))
            self.scrubbed_bytes += byte_count
            if time.monotonic() - save_time > _CURSOR_INTERVAL_SECONDS:
                with suppress(OSError):  # A full disk is still scrubbed.
                    await asyncio.to_thread(
                        self._backend.replace_object, _CURSOR_NAME, name.encode()
                    )
                save_time = time.monotonic()
            await asyncio.sleep(max(byte_count, _MIN_CHARGED_BYTES) / bytes_per_second)
        await asyncio.to_thread(self._backend.remove_objects, _CURSOR_NAME)

    def _verify_copy(self, name: str) -> int:
        try:
            byte_count = len(self._volume.read_content(name))
        except ObjectDeletedError:  # A crash interrupted its deletion.
            self._volume.delete_objects(self._volume.find_tombstone(name) or name)
        except ObjectNotFoundError:
            pass
        except ObjectDamagedError as error:
            _logger.warning("object_damaged", cause=error.message)
            self._backend.create_object(_DAMAGED_PREFIX + name, b"")
        else:
            self.clear_damage(name)
            return byte_count
        return 0
