"""Forks a node's workers from one process that has already imported their code.

They share its modules and compiled kernels, and a new one starts in milliseconds. The server of
`multiprocessing` is not used because it is global to a process, and inherits its environment.
"""

import asyncio
import gc
import importlib
import os
import select
import signal
import socket
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress

import psutil

from lattice_exchange.exchange.shortage_logging import log_child_error
from lattice_exchange.exchange.workers.worker_process import (
    WorkerExitedError,
    WorkerProcess,
    serve_calls,
)
from lattice_exchange.protocol.errors import LatticeError

_SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(
    ["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1"
)
# By default glibc returns a valuation's temporary arrays to the kernel, and faults them in again.
_ALLOCATOR_ENVIRONMENT = dict.fromkeys(
    ["MALLOC_MMAP_THRESHOLD_", "MALLOC_TRIM_THRESHOLD_"], str(32 * 2**20)
)
_MAX_DESCRIPTOR_COUNT = 8
_SERVER_PROGRAM = f"import sys, {__name__} as server; server.serve_forks(sys.argv[1])"

# In a worker, its copies of `WorkerSetup.descriptors`.
_received_descriptors: list[int] = []


def build_worker_environment() -> dict[str, str]:
    """Return this process's environment, with the allocator and BLAS settings of a worker."""
    return _ALLOCATOR_ENVIRONMENT | os.environ | _SINGLE_THREAD_ENVIRONMENT


class ForkServer:
    """The node's handle to the server, which it starts on first use and after an exit."""

    def __init__(self, setup_function: Callable[..., None]) -> None:
        self._setup_function = setup_function
        self._server: tuple[asyncio.subprocess.Process, socket.socket] | None = None
        self._start_lock = asyncio.Lock()

    async def start_worker(self, descriptors: Sequence[int], nice_increment: int) -> WorkerProcess:
        """Return a new worker that has run the setup function, or raise `WorkerExitedError`."""
        server_socket = await self._connect_server()
        node_socket, worker_socket = socket.socketpair()
        # If the server has exited, the first call to the worker reports it.
        with worker_socket, suppress(ConnectionError):
            socket.send_fds(server_socket, [b"\0"], [worker_socket.fileno(), *descriptors])
        worker = await WorkerProcess.connect(node_socket)
        with worker.stop_on_error():
            arguments = self._setup_function, nice_increment
            if isinstance(await worker.call_function(_set_up_worker, arguments), LatticeError):
                raise WorkerExitedError
        return worker

    async def aclose(self) -> None:
        """Kill the server and reap it. Its workers continue."""
        if self._server is not None:
            (process, server_socket), self._server = self._server, None
            server_socket.close()
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _connect_server(self) -> socket.socket:
        async with self._start_lock:
            if self._server is None or not _can_fork(self._server[0]):
                await self.aclose()
                self._server = await self._start_server()
            return self._server[1]

    async def _start_server(self) -> tuple[asyncio.subprocess.Process, socket.socket]:
        node_socket, server_socket = socket.socketpair()
        with node_socket, server_socket:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-c", _SERVER_PROGRAM, self._setup_function.__module__),
                stdin=server_socket.fileno(),
                env=build_worker_environment(),
            )
            return process, node_socket.dup()


def _can_fork(server: asyncio.subprocess.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        is_running = server.returncode is None
        return is_running and psutil.Process(server.pid).status() != psutil.STATUS_STOPPED
    return False


def serve_forks(module_name: str) -> None:
    """Import `module_name`, and fork a worker for each socket that arrives on standard input."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    importlib.import_module(module_name)
    # A collection would write to every object, and so copy its page in each worker.
    gc.freeze()
    signal.signal(signal.SIGCHLD, _reap_workers)
    with socket.socket(fileno=os.dup(sys.stdin.fileno())) as node_socket:
        with open(os.devnull) as null_file:
            os.dup2(null_file.fileno(), sys.stdin.fileno())
        while descriptors := socket.recv_fds(node_socket, 1, _MAX_DESCRIPTOR_COUNT)[1]:
            try:
                if os.fork() == 0:
                    node_socket.close()
                    _run_worker(*descriptors)
            except OSError as error:  # The node sees the worker's socket close, and tries again.
                log_child_error("worker_fork_failed", error)
            for descriptor in descriptors:
                os.close(descriptor)


def _reap_workers(*_signal_arguments: object) -> None:
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _run_worker(socket_descriptor: int, *setup_descriptors: int) -> None:
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        _received_descriptors.extend(setup_descriptors)
        threading.Thread(target=_exit_with_node, args=[socket_descriptor], daemon=True).start()
        serve_calls(socket.socket(fileno=socket_descriptor))
    except BaseException as error:
        log_child_error("worker_failed", error)
    finally:
        os._exit(0)


def _exit_with_node(socket_descriptor: int) -> None:
    """Exit when the node's end of the socket closes, even in the middle of a call."""
    poller = select.poll()
    poller.register(socket_descriptor, select.POLLHUP)
    poller.poll()
    os._exit(0)


def _set_up_worker(setup_function: Callable[..., None], nice_increment: int) -> None:
    os.nice(nice_increment)
    setup_function(*_received_descriptors)
