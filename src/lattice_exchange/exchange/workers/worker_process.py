"""A worker process and the node's handle to it.

The node sends pickled calls to its own child over a private socket pair. No client input is ever
unpickled.
"""

import asyncio
import gc
import os
import pickle
import signal
import socket
import struct
import sys
import threading
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Self

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# With more workers than cores, the node's event loop must not wait for a core.
_NICE_INCREMENT = 5
_LENGTH_PREFIX = struct.Struct("<Q")
_SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(
    ["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1"
)

# By default glibc returns a valuation's temporary arrays to the kernel, and faults them in again.
_ALLOCATOR_ENVIRONMENT = dict.fromkeys(
    ["MALLOC_MMAP_THRESHOLD_", "MALLOC_TRIM_THRESHOLD_"], str(32 * 2**20)
)


class WorkerExitedError(Exception):
    """The worker process exited before it answered."""


@dataclass(frozen=True)
class WorkerSetup:
    """A worker inherits the file `descriptors`, and first calls `function(*descriptors)`."""

    function: Callable[..., None]
    descriptors: tuple[int, ...] = ()


class WorkerProcess:
    """A child process that runs one call at a time."""

    def __init__(
        self,
        process: asyncio.subprocess.Process,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        self._process = process
        self._reader = reader
        self._writer = writer

    @classmethod
    async def start(cls, descriptors: Sequence[int] = ()) -> Self:
        """Start a worker with one BLAS thread, which inherits the file `descriptors`."""
        node_socket, worker_socket = socket.socketpair()
        with worker_socket:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", __name__, str(worker_socket.fileno())),
                stdin=asyncio.subprocess.PIPE,
                pass_fds=[worker_socket.fileno(), *descriptors],
                env=_ALLOCATOR_ENVIRONMENT | os.environ | _SINGLE_THREAD_ENVIRONMENT,
            )
        return cls(process, *await asyncio.open_unix_connection(sock=node_socket, limit=2**22))

    async def run_setup(self, setup: WorkerSetup) -> None:
        """Run `setup`, then exempt the imported modules from garbage collection."""
        if isinstance(await self.call_function(setup.function, setup.descriptors), LatticeError):
            raise WorkerExitedError
        await self.call_function(gc.freeze, ())

    async def call_function(self, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        """Return `function(*arguments)`, or the `LatticeError` that it raised."""
        request = pickle.dumps((function, arguments), protocol=pickle.HIGHEST_PROTOCOL)
        try:
            self._writer.writelines([_LENGTH_PREFIX.pack(len(request)), request])
            (size,) = _LENGTH_PREFIX.unpack(await self._reader.readexactly(_LENGTH_PREFIX.size))
            return pickle.loads(await self._reader.readexactly(size))
        except (asyncio.IncompleteReadError, OSError, RuntimeError) as error:
            raise WorkerExitedError from error

    async def stop(self) -> None:
        """Kill the process and reap it."""
        self._writer.close()
        with suppress(ProcessLookupError):
            self._process.kill()
        await self._process.wait()


def _exit_with_node() -> None:
    """Exit when the node's end of stdin closes, even in the middle of a call."""
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def _execute_request(request: bytes) -> bytes:
    try:
        function, arguments = pickle.loads(request)
        return pickle.dumps(function(*arguments), protocol=pickle.HIGHEST_PROTOCOL)
    except LatticeError as error:
        return pickle.dumps(LatticeError(error.code, error.message))
    except Exception as error:
        with suppress(OSError):  # The log's disk may be full.
            traceback.print_exc()
        message = f"a worker raised {type(error).__name__}; see the log of the exchange node"
        # A full disk or exhausted memory is an outage of this node, not a property of the call.
        is_outage = isinstance(error, OSError | MemoryError)
        code = ErrorCode.UNAVAILABLE if is_outage else ErrorCode.INTERNAL_ERROR
        return pickle.dumps(LatticeError(code, message))


def _serve_calls(socket_descriptor: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(_NICE_INCREMENT)
    threading.Thread(target=_exit_with_node, daemon=True).start()
    with socket.socket(fileno=socket_descriptor) as connection, connection.makefile("rb") as stream:
        while prefix := stream.read(_LENGTH_PREFIX.size):
            response = _execute_request(stream.read(*_LENGTH_PREFIX.unpack(prefix)))
            connection.sendall(_LENGTH_PREFIX.pack(len(response)) + response)


if __name__ == "__main__":
    _serve_calls(int(sys.argv[1]))
