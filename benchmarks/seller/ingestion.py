"""Time and peak memory of the clinic's file commands, by format and size."""

import argparse
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.protocol.network.certificates import get_tls_files
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.state.database import SellerState

CLASS_COUNT = 8


def sample_records(row_count: int, width: int) -> tuple[np.ndarray, np.ndarray]:
    generator = np.random.default_rng(row_count)
    features = generator.standard_normal((row_count, width), np.float32)
    return features, generator.integers(CLASS_COUNT, size=row_count)


def write_records(path: Path, row_count: int, width: int, written_count: int) -> None:
    """Write the first rows of a table in the format of `path`, with two for each patient."""
    import pyarrow.csv
    import pyarrow.parquet

    features, labels = (array[:written_count] for array in sample_records(row_count, width))
    categories = {
        "labels": labels,
        "patients": np.array([f"P-{index // 2:07}" for index in range(written_count)]),
        "record_id": np.array([f"ISIC_{index:07}" for index in range(written_count)]),
    }
    if path.suffix == ".npz":
        np.savez(path, features=features, **categories)
        return
    table = pyarrow.table({f"f{index}": features[:, index] for index in range(width)} | categories)
    (pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table)(table, path)


def create_node(directory: Path, width: int) -> Path:
    """Return the configuration file of a node that has a schema and is not running."""
    schema = build_schema(*sample_records(5_000, width))
    with closing(SellerState(directory / "data")) as state, state.edit_settings() as settings:
        state.schema_file.write_bytes(msgspec.msgpack.encode(schema))
        settings.schema_hash = schema.hash
    config = SellerConfig(
        "s0", ("wss://127.0.0.1",), str(state.directory), get_tls_files(directory)
    )
    (directory / "seller.toml").write_bytes(msgspec.toml.encode(config))
    return directory / "seller.toml"


def measure_command(*arguments: object) -> str:
    """Run `lattice seller`, and return its wall time and peak resident memory."""
    start_time = time.perf_counter()
    command = [sys.executable, "-m", "lattice_exchange", "seller", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise RuntimeError(f"{command} ended with wait status {status}")
    return f"{time.perf_counter() - start_time:.1f} s, {usage.ru_maxrss / 1024:.0f} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-counts", type=int, nargs="+", default=[20_000, 200_000, 2_000_000])
    parser.add_argument("--formats", nargs="+", default=["npz", "parquet", "csv"])
    parser.add_argument("--width", type=int, default=64)
    arguments = parser.parse_args()
    print(
        "| Format | Rows | add 95% | add the cumulative export | erase --patient |\n"
        + "| --- " * 5
        + "|"
    )
    for file_format in arguments.formats:
        for row_count in arguments.row_counts:
            with tempfile.TemporaryDirectory() as directory:
                first, whole = (Path(directory, f"{x}.{file_format}") for x in ("first", "whole"))
                # A child inherits its parent's peak memory, so this process must stay small.
                with multiprocessing.get_context("spawn").Pool(1) as pool:
                    for path, count in ((first, row_count * 19 // 20), (whole, row_count)):
                        pool.apply(write_records, (path, row_count, arguments.width, count))
                options = ("--config", create_node(Path(directory), arguments.width))
                erasure = ("erase", "--patient", "P-0000007", "--offline")
                commands = (("add", first), ("add", whole), erasure)
                results = [measure_command(*command, *options) for command in commands]
            print(f"| {file_format} | {row_count:,} | {' | '.join(results)} |", flush=True)


if __name__ == "__main__":
    main()
