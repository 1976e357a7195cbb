"""A worker process and the node's handle to it.

The node sends pickled calls to its own descendant over a private socket pair. No client input is
ever unpickled.
"""

import asyncio
import os
import pickle
import re
import socket
import struct
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import psutil
from cachetools.func import ttl_cache

from lattice_exchange.exchange.shortage_logging import describe_shortage, log_child_error
from lattice_exchange.exchange.workers.cache_files import verify_mappings
from lattice_exchange.exchange.workers.stall_watchdog import StallWatchdog
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.tracing.spans import set_span_attributes

_DEFAULT_TIMEOUT_SECONDS = 600.0
_LENGTH_PREFIX = struct.Struct("<Q")
# The length of the response, and the CPU seconds of the call.
_RESPONSE_PREFIX = struct.Struct("<Qd")
_READ_BUFFER_BYTES = 2**22
_VMSTAT_PATH = Path("/proc/vmstat")


class WorkerExitedError(Exception):
    """The worker process exited or timed out before it answered."""


class WorkerUnusableError(WorkerExitedError):
    """The worker had exited, was stopped, or has mapped a damaged file. No call is at fault."""


class WorkerMemoryError(WorkerExitedError):
    """The call raised `MemoryError`, or the worker exited while the kernel killed for memory."""


class WorkerTimeoutError(WorkerExitedError):
    """The call exceeded the worker's `timeout_seconds`, which is the error's argument."""


class WorkerStarvedError(WorkerTimeoutError):
    """The call has timed out while other processes used most of the CPU time."""


class WorkerBlockedError(WorkerExitedError):
    """The call has neither answered nor used CPU time, as in a deadlock."""


def _skip_setup(*_descriptors: int) -> None:
    """The default `WorkerSetup.function`."""


@dataclass(frozen=True)
class WorkerSetup:
    """A worker first calls `function` with copies of the file `descriptors`.

    The fork server imports the module of `function`.
    """

    function: Callable[..., None] = _skip_setup
    descriptors: tuple[int, ...] = ()


class WorkerProcess:
    """A process that runs one call at a time."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._process: psutil.Process | None = None
        self.timeout_seconds = _DEFAULT_TIMEOUT_SECONDS

    @classmethod
    async def connect(cls, connection: socket.socket) -> Self:
        """Wait until a process runs `serve_calls` on the peer of `connection`."""
        worker = cls(*await asyncio.open_unix_connection(sock=connection, limit=_READ_BUFFER_BYTES))
        with worker.stop_on_error(), suppress(psutil.NoSuchProcess):
            worker._process = psutil.Process(await worker.call_function(os.getpid, ()))
        return worker

    async def call_function(self, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        """Return `function(*arguments)`, or the `LatticeError` that it raised."""
        request = pickle.dumps((function, arguments), protocol=pickle.HIGHEST_PROTOCOL)
        if self.has_exited():
            raise WorkerUnusableError
        oom_kill_count = _read_recent_oom_kill_count()
        watchdog = StallWatchdog(self._process, self.stop)
        try:
            async with asyncio.timeout(self.timeout_seconds):
                self._writer.writelines([_LENGTH_PREFIX.pack(len(request)), request])
                prefix = await self._reader.readexactly(_RESPONSE_PREFIX.size)
                byte_count, cpu_seconds = _RESPONSE_PREFIX.unpack(prefix)
                response = await self._reader.readexactly(byte_count)
        except TimeoutError as error:
            error_type = WorkerStarvedError if watchdog.is_starved else WorkerTimeoutError
            raise error_type(self.timeout_seconds) from error
        except (asyncio.IncompleteReadError, OSError, RuntimeError) as error:
            if watchdog.stalled_status == psutil.STATUS_SLEEPING:
                raise WorkerBlockedError from error
            if watchdog.stalled_status is not None:
                raise WorkerUnusableError from error
            _read_recent_oom_kill_count.cache_clear()
            if _read_recent_oom_kill_count() > oom_kill_count:
                raise WorkerMemoryError from error
            raise WorkerExitedError from error
        finally:
            watchdog.close()
        set_span_attributes(cpu_seconds=round(cpu_seconds, 6))
        if not response:
            raise WorkerUnusableError
        if isinstance(outcome := pickle.loads(response), MemoryError):
            raise WorkerMemoryError
        return outcome

    def has_exited(self) -> bool:
        """Return whether the process has closed its connection."""
        return self._reader.at_eof()

    def stop(self) -> None:
        """Kill the process. Its parent reaps it."""
        self._writer.close()
        if self._process is not None:
            # psutil needs a file descriptor. Without one, the closed connection ends the process.
            with suppress(psutil.NoSuchProcess, OSError):
                self._process.kill()

    @contextmanager
    def stop_on_error(self) -> Iterator[None]:
        """Kill the process if the context raises or is cancelled, since a call may be running."""
        try:
            yield
        except BaseException:
            self.stop()
            raise


WorkerFactory = Callable[[], Awaitable[WorkerProcess]]


@ttl_cache(maxsize=1, ttl=1.0)
def _read_recent_oom_kill_count() -> int:
    """Return the number of processes that Linux has killed for memory, or 0 on another system."""
    with suppress(OSError):
        if match := re.search(r"^oom_kill (\d+)", _VMSTAT_PATH.read_text(), re.MULTILINE):
            return int(match[1])
    return 0


def serve_calls(connection: socket.socket) -> None:
    """Answer the node's calls until it closes `connection`. An empty response reports damage."""
    with suppress(ConnectionError), connection.makefile("rb") as stream:
        while prefix := stream.read(_LENGTH_PREFIX.size):
            started_at = time.process_time()
            response = _execute_verified_request(stream.read(*_LENGTH_PREFIX.unpack(prefix)))
            cpu_seconds = time.process_time() - started_at
            connection.sendall(_RESPONSE_PREFIX.pack(len(response), cpu_seconds) + response)


def _execute_verified_request(request: bytes) -> bytes:
    if not verify_mappings():
        return b""
    response = _execute_request(request)
    return response if verify_mappings() else b""


def _execute_request(request: bytes) -> bytes:
    try:
        function, arguments = pickle.loads(request)
        return pickle.dumps(function(*arguments), protocol=pickle.HIGHEST_PROTOCOL)
    except LatticeError as error:
        return pickle.dumps(LatticeError(error.code, error.message))
    except MemoryError:
        return pickle.dumps(MemoryError())
    except Exception as error:
        log_child_error("worker_call_failed", error)
        message = f"a worker raised {type(error).__name__}; see the log of the exchange node"
        # A full disk is an outage of this node, not a property of the call.
        is_outage = isinstance(error, OSError) or describe_shortage(error) is not None
        code = ErrorCode.UNAVAILABLE if is_outage else ErrorCode.INTERNAL_ERROR
        return pickle.dumps(LatticeError(code, message))
