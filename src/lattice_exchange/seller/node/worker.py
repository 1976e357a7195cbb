"""The subprocess that reads records, and the node's handle on it.

The process that talks to the network never opens the record store and never imports NumPy. The
worker has no socket and no log: its only output is the result of a job. It exits when idle, which
returns all of its memory to the system.
"""

import asyncio
import os
import pickle
import sys
from importlib import import_module
from pathlib import Path
from typing import Any, cast

from lattice_exchange.seller.failures import WorkerError

DEFAULT_ENGINE_NAME = "lattice_exchange.seller.records.engine:Engine"
_LENGTH_BYTE_COUNT = 8


class Worker:
    """Runs methods of an engine, one at a time, in a subprocess that starts on demand."""

    def __init__(self, engine_name: str, data_directory: Path, idle_seconds: float) -> None:
        # Without -P, a file in the working directory could replace any module of the worker.
        self._arguments = (
            *("-P", "-m", "lattice_exchange.seller.worker_main"),
            *(engine_name, data_directory, _find_import_root(engine_name)),
        )
        self._idle_seconds = idle_seconds
        self._lock = asyncio.Lock()
        self._process: asyncio.subprocess.Process | None = None
        self._idle_timer: asyncio.TimerHandle | None = None

    async def run_job(self, method_name: str, *arguments: object) -> Any:
        """Return the result of the engine's method. Cancellation ends the subprocess.

        Raises:
            WorkerError: The method raised an exception, or the subprocess died.
        """
        async with self._lock:
            if self._idle_timer is not None:
                self._idle_timer.cancel()
            try:
                result, failure = await self._send_job(pickle.dumps((method_name, arguments)))
            except BaseException as error:
                self._release_process()
                if isinstance(error, asyncio.IncompleteReadError | OSError):
                    raise WorkerError(f"the worker died during {method_name}") from None
                raise
            loop = asyncio.get_running_loop()
            self._idle_timer = loop.call_later(self._idle_seconds, self._release_process)
        if failure is not None:
            raise WorkerError(*failure)
        return result

    async def stop(self) -> None:
        """End the subprocess and wait for it. A later job starts another."""
        process = self._process
        self._release_process()
        if process is not None:
            await process.wait()

    async def _send_job(self, job: bytes) -> Any:
        if self._process is None or self._process.returncode is not None:
            self._process = await asyncio.create_subprocess_exec(
                sys.executable,
                *self._arguments,
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.DEVNULL,
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"},
            )
        stdin = cast(asyncio.StreamWriter, self._process.stdin)
        stdout = cast(asyncio.StreamReader, self._process.stdout)
        stdin.write(job)
        await stdin.drain()
        byte_count = int.from_bytes(await stdout.readexactly(_LENGTH_BYTE_COUNT))
        return pickle.loads(await stdout.readexactly(byte_count))

    def _release_process(self) -> None:
        """Close the subprocess's input, which makes it exit even in the middle of a job."""
        if self._process is not None and self._process.stdin is not None:
            self._process.stdin.close()
        self._process = None


def _find_import_root(engine_name: str) -> Path:
    """Return the directory that holds the top-level package of `engine_name`."""
    package = import_module(engine_name.partition(".")[0])
    return Path(next(iter(package.__path__))).parent


def encode_reply(reply: object) -> bytes:
    """Return the bytes that the subprocess writes for one job."""
    payload = pickle.dumps(reply)
    return len(payload).to_bytes(_LENGTH_BYTE_COUNT) + payload
