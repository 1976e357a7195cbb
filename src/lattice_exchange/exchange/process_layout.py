"""Divides a large node into processes, because one event loop serves only so many workers.

Each process is a member of the market with its own ID, ports, signing key, cache and workers. The
parent serves only the sellers and the leases, so that no buyer's request delays those. Each child
serves only buyers. See journal/node-processes.md for the designs that this one has beaten.
"""

import math
from pathlib import Path

from msgspec.structs import replace

from lattice_exchange.exchange.config import ExchangeConfig

# A node with at most this many workers is one process by default.
MAX_SINGLE_PROCESS_WORKER_COUNT = 12
WORKERS_PER_BUYER_PROCESS = 8

# The parent's workers verify proofs and aggregate pilots. They are mostly idle, so they are extra.
_WORKERS_PER_PARENT_WORKER = 4
_MIN_PARENT_WORKER_COUNT = 2
_PARENT_CACHE_DIVISOR = 4


def count_buyer_processes(worker_count: int) -> int:
    """Return the default number of children of a node with `worker_count` workers."""
    if worker_count <= MAX_SINGLE_PROCESS_WORKER_COUNT:
        return 0
    return math.ceil(worker_count / WORKERS_PER_BUYER_PROCESS)


def plan_processes(config: ExchangeConfig) -> list[ExchangeConfig]:
    """Return the configuration of the node's own process, followed by those of its children."""
    if not (ports := config.buyer_process_ports):
        return [config]
    # The node's usual API port must lead to a process that serves buyers.
    *other_api_ports, parent_api_port = (api_port for api_port, _ in ports)
    common = replace(
        config, buyer_process_ports=(), failure_domain=config.failure_domain or config.node_id
    )
    worker_count = config.worker_count
    parent = replace(
        common,
        process_role="sellers",
        api_port=parent_api_port,
        worker_count=max(_MIN_PARENT_WORKER_COUNT, worker_count // _WORKERS_PER_PARENT_WORKER),
        result_cache_bytes_per_worker=max(
            2**20, config.result_cache_bytes_per_worker // _PARENT_CACHE_DIVISOR
        ),
    )
    key_file, children = Path(config.signing_key_file), []
    for index, api_port in enumerate([config.api_port, *other_api_ports]):
        name = f"buyers-{index}"
        child = replace(
            common,
            process_role="buyers",
            node_id=f"{config.node_id}-{name}",
            data_directory=str(Path(config.data_directory) / name),
            signing_key_file=str(key_file.parent / name / key_file.name),
            derivation_key_file=config.derivation_key_file or config.signing_key_file,
            api_port=api_port,
            gateway_port=ports[index][1],
            worker_count=max(1, len(range(index, worker_count, len(ports)))),
        )
        children.append(child)
    return [parent, *children]


def list_buyer_api_urls(config: ExchangeConfig) -> list[str]:
    """Return the URLs that buyers should call. The first is `config.api_url`."""
    return [x.api_url for x in plan_processes(config) if x.process_role != "sellers"]
