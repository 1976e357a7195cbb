"""Runs one exchange node until SIGINT or SIGTERM, or until its key or its release is obsolete."""

import asyncio
import gc
import logging
import resource
import signal
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec
import structlog
import uvloop
from filelock import FileLock, Timeout
from structlog.typing import EventDict

from lattice_exchange.exchange.archiver_process import supervise_archiver
from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.child_processes import supervise_child
from lattice_exchange.exchange.cluster_version import MigrationProgress, require_supported_version
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.console.router import build_console_router, handle_error
from lattice_exchange.exchange.http.app import create_app
from lattice_exchange.exchange.http.server import ApiServer
from lattice_exchange.exchange.process_layout import plan_processes
from lattice_exchange.exchange.shortage_logging import summarize_shortage
from lattice_exchange.exchange.wiring.lifecycle import open_node, run_market_services
from lattice_exchange.migrations.node_copies.startup_import import StartupImport
from lattice_exchange.migrations.store.runner import (
    complete_upgrade,
    wait_for_store,
    wait_until_migrated,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.store.base import Store
from lattice_exchange.tracing.spans import get_request_id

_UPGRADE_INTERVAL_SECONDS = 1.0
_IMPORT_INTERVAL_SECONDS = 5.0
_CHILD_MODULE = "lattice_exchange.exchange.child_main"
# Longer than a server takes to end its requests.
_CHILD_EXIT_TIMEOUT_SECONDS = 10.0


def run_node(config: ExchangeConfig) -> None:
    """Run the node in this process and its children. Only one can use `config.data_directory`."""
    config, *child_configs = plan_processes(config)
    for child in child_configs:
        if not Path(child.signing_key_file).exists():
            message = f"{child.signing_key_file} does not exist; repeat `lattice exchange init`"
            raise LatticeError(ErrorCode.INVALID_FILE, message)
    _configure_logging(config.node_id)
    if config.market.pilot_requests_per_day is not None:
        structlog.get_logger().warning("obsolete_setting", name="market.pilot_requests_per_day")
    _raise_file_descriptor_limit()
    Path(config.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
    try:
        with FileLock(Path(config.data_directory) / "node.lock", timeout=0):
            uvloop.run(_serve_node(config, child_configs))
    except Timeout:
        message = f"another node is using data_directory={config.data_directory!r}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message) from None


async def _serve_node(config: ExchangeConfig, child_configs: Sequence[ExchangeConfig]) -> None:
    startup_import = StartupImport(config)

    async def prepare_store(store: Store) -> MigrationProgress:
        progress = await wait_until_migrated(store, config)
        await wait_for_store(partial(startup_import.import_copies, store))
        return progress

    async with open_node(config, prepare_store) as node, run_market_services(node):
        server = ApiServer(
            create_app(
                node.build_api_services(),
                [build_console_router(config.max_task_bytes)],
                handle_error,
            ),
            (config.listen_host, config.api_port),
            TlsFiles(config.ca_file, config.certificate_file, config.key_file),
            config.max_connection_count,
        )
        # Uvicorn raises a caught signal again when it returns, which would skip the cleanup.
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, server.handle_exit)
        # A full collection would otherwise traverse every imported module, and stall all requests.
        gc.freeze()
        structlog.get_logger().info("node_started", api_url=config.api_url)
        version = node.cluster_version

        async def convert_earlier_records() -> None:
            await complete_upgrade(node.store, config, node.leases, version, node.nodes)

        finish_import = partial(startup_import.finish_import, node.store, node.archive)
        # The children start now, so that only this process has migrated and compiled.
        parent_loops = list(map(_supervise_buyer_process, child_configs))
        if config.process_role != "buyers":
            parent_loops += [
                run_periodically(convert_earlier_records, _UPGRADE_INTERVAL_SECONDS),
                run_periodically(finish_import, _IMPORT_INTERVAL_SECONDS),
                supervise_archiver(config),
            ]
        async with run_in_background(
            *parent_loops,
            _stop_server(server, node.signer.is_revoked),
            _stop_server(server, version.is_unsupported),
        ):
            await server.serve()
        node.signer.require_valid_key()
        require_supported_version(version.progress.cluster_version, version.latest_version)


async def _supervise_buyer_process(config: ExchangeConfig) -> None:
    # JSON has no infinity.
    settings_line = msgspec.msgpack.encode(config).hex().encode()
    await supervise_child(_CHILD_MODULE, settings_line, _CHILD_EXIT_TIMEOUT_SECONDS)


async def _stop_server(server: ApiServer, must_stop: asyncio.Event) -> None:
    await must_stop.wait()
    server.should_exit = True


def _configure_logging(node_id: str) -> None:
    """Log JSON lines to stderr. Tracebacks omit local variables, which hold buyers' data."""
    # Unlike structlog's own writers, the standard library's handler does not raise on a full disk.
    logging.basicConfig(format="%(message)s")
    logger = logging.getLogger("lattice_exchange")
    logger.setLevel(logging.INFO)
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            lambda _logger, _method, event: {**event, "node_id": node_id},
            _add_request_id,
            summarize_shortage,
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=lambda *_: logger,
    )


def _add_request_id(_logger: object, _method: str, event: EventDict) -> EventDict:
    return (
        event if (request_id := get_request_id()) is None else {**event, "request_id": request_id}
    )


def _raise_file_descriptor_limit() -> None:
    """Each seller costs one descriptor in the node, and one mapped file in every worker."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = 65_536 if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, limit), hard_limit))
