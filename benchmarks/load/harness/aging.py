"""Three years of a seller's changes, compressed into `export_count` exports, and a new encoder.

A seller first lists half of its rows, and exports the others in equal parts. It erases a patient
after each export, up to once for each week. No clock is changed, so nothing expires meanwhile.
"""

import itertools
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.load.harness import deployment
from benchmarks.load.harness.setup import Host
from benchmarks.load.markets.generation import WorkloadMarket, write_blocks
from benchmarks.load.markets.rows import Rows
from lattice_exchange.simulation.cluster import processes
from lattice_exchange.simulation.market_directory import format_seller_id

_WEEK_COUNT = 156
_START_TIMEOUT_SECONDS = 120.0


def create_first_market(host: Host) -> WorkloadMarket:
    """Return the market before the change of encoder."""
    return WorkloadMarket(replace(host.market.spec, encoder_version=1))


def get_first_row_count(host: Host, index: int) -> int:
    """Return the size of a seller's first listing."""
    row_count = int(host.market.seller_row_counts[index])
    return row_count // 2 if host.setup.export_count else row_count


def write_next_rows(path: Path, blocks: Iterator[Rows], start: int, stop: int) -> Iterator[Rows]:
    """Write the rows `start` to `stop`, with which `blocks` begins. Return the later blocks."""
    unused_blocks = []

    def iterate_used_blocks() -> Iterator[Rows]:
        remaining_count = stop - start
        while remaining_count > 0:
            block = next(blocks)
            yield block.select_rows(slice(remaining_count))
            if remaining_count < len(block.labels):
                unused_blocks.append(block.select_rows(slice(remaining_count, None)))
            remaining_count -= len(block.labels)

    write_blocks(path, iterate_used_blocks(), stop - start, first_record_id=start)
    return itertools.chain(unused_blocks, blocks)


def age_seller(host: Host, index: int) -> None:
    """Apply all exports and erasures to a listed seller, and move it to the second schema."""
    seller_id, export_count = format_seller_id(index), host.setup.export_count
    config_file = host.get_seller_config_file(seller_id)
    export_file, options = config_file.with_name("export.npz"), ("--config", config_file)
    first_count, row_count = get_first_row_count(host, index), host.market.seller_row_counts[index]
    blocks = create_first_market(host).iterate_seller_blocks(index)
    blocks = write_next_rows(export_file, blocks, 0, first_count)
    boundaries = np.linspace(first_count, row_count, export_count + 1).astype(int).tolist()
    erasure_indices = set(np.linspace(0, export_count - 1, _WEEK_COUNT).astype(int))
    for export_index, (start, stop) in enumerate(itertools.pairwise(boundaries)):
        blocks = write_next_rows(export_file, blocks, start, stop)
        deployment.run_lattice("seller", "add", export_file, *options)
        deployment.run_lattice("seller", "commit", *options)
        if export_index in erasure_indices:
            deployment.run_lattice("seller", "erase", "--record-id", export_index, *options)
    write_next_rows(export_file, host.market.iterate_seller_blocks(index), 0, int(row_count))
    processes.stop_processes([deployment.get_process(host, seller_id)])
    deployment.run_lattice(
        *("seller", "change-schema", export_file, "--allow-partial", *options),
        *("--schema-version", host.schema_version),
    )
    export_file.unlink()
    deployment.start_seller(host, seller_id)

    def has_committed() -> bool:
        try:
            deployment.run_lattice("seller", "commit", "--allow-partial", *options)
        except RuntimeError as error:
            if '"unavailable"' not in str(error):  # The node is still starting.
                raise
            return False
        return True

    deployment.wait_until(host, has_committed, _START_TIMEOUT_SECONDS)
