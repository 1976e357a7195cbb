"""The object server that runs beside each replica, as a child process of its supervisor.

It has a process of its own, so that transfers never delay the supervisor's answers. It starts at
once, because its clients never trust one server alone.
"""

import asyncio
import contextlib
import os
import sys
from pathlib import Path

import msgspec
import structlog

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.process_logging import configure_logging
from lattice_exchange.store.replication.config import ReplicaConfig

_EXEC_SCRIPT = Path(__file__).with_name("exec_child.py")
_MIN_RESTART_SECONDS = 0.25
_MAX_RESTART_SECONDS = 8.0

_logger = structlog.get_logger()


async def supervise_object_server(config: ReplicaConfig) -> None:
    """Run the server until cancelled, and restart it whenever it ends."""
    loop, delay_seconds = asyncio.get_running_loop(), _MIN_RESTART_SECONDS
    while True:
        start_time = loop.time()
        try:
            cause = f"exit_code={await _run_process(config)}"
        except OSError as error:
            cause = str(error)
        _logger.warning("object_server_restarting", cause=cause)
        if loop.time() - start_time > _MAX_RESTART_SECONDS:
            delay_seconds = _MIN_RESTART_SECONDS
        await asyncio.sleep(delay_seconds)
        delay_seconds = min(2 * delay_seconds, _MAX_RESTART_SECONDS)


async def _run_process(config: ReplicaConfig) -> int:
    launcher = [sys.executable, "-I", "-S", str(_EXEC_SCRIPT), str(os.getpid())]
    command = [sys.executable, "-P", "-m", __name__, msgspec.json.encode(config).decode()]
    process = await asyncio.create_subprocess_exec(
        *launcher, *command, stdin=asyncio.subprocess.DEVNULL
    )
    try:
        return await process.wait()
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def _serve_objects(config: ReplicaConfig) -> None:
    # Imported here because the supervisor needs no HTTP library.
    from lattice_exchange.objects.server import ServerConfig, serve_objects

    configure_logging()
    server_config = ServerConfig(
        directory=config.object_directory or str(Path(config.data_directory) / "objects"),
        bind_host=config.bind_host or config.endpoint.host,
        port=config.endpoint.get_object_port(),
        tls=config.tls,
        addresses=tuple(endpoint.object_address for endpoint in config.endpoints),
        scrub_bytes_per_second=config.scrub_megabytes_per_second * 2**20,
    )
    try:
        with contextlib.suppress(KeyboardInterrupt):
            asyncio.run(serve_objects(server_config))
    except (OSError, LatticeError) as error:
        _logger.error("object_server_failed", cause=str(error))
        sys.exit(1)


if __name__ == "__main__":
    _serve_objects(msgspec.json.decode(sys.argv[1], type=ReplicaConfig))
