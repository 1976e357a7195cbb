"""Time and peak memory of streaming each file format. See docs/measurements/components.md."""

import multiprocessing
import re
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.reader import stream_table

ROW_COUNTS = (200_000, 2_000_000)
WIDTH = 64


def write_file(path: Path, row_count: int) -> None:
    """Write random rows in the format that the suffix of `path` names."""
    # Imported here, so that the measured processes load only what the reader needs.
    import pyarrow.csv
    import pyarrow.parquet

    random = np.random.default_rng(0)
    columns = random.standard_normal((WIDTH, row_count), np.float32)
    labels = random.integers(8, size=row_count)
    if path.suffix == ".npz":
        np.savez(path, features=np.ascontiguousarray(columns.T), labels=labels)
        return
    table = pyarrow.table([*columns, labels], [*(f"f{index}" for index in range(WIDTH)), "label"])
    write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    write_table(table, path)


def measure_reading(path: Path, expected_row_count: int) -> str:
    """Return the elapsed time, and this process's peak resident memory, as a table cell."""
    start_seconds = time.perf_counter()
    row_count = sum(len(block.labels) for block in stream_table(path))
    elapsed_seconds = time.perf_counter() - start_seconds
    if row_count != expected_row_count:
        raise AssertionError(f"expected {expected_row_count} rows, got {row_count}")
    peak_kibibytes = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
    return f"{elapsed_seconds:.2f} s, {peak_kibibytes // 1024} MiB"


def main() -> None:
    """Print one Markdown row for each format. Each measurement runs in a new process."""
    print("| Format |", " | ".join(f"{count:,} rows" for count in ROW_COUNTS), "|")
    print("| --- " * (1 + len(ROW_COUNTS)) + "|")
    context = multiprocessing.get_context("spawn")
    for name in ("NPZ", "Parquet", "CSV"):
        cells = []
        for row_count in ROW_COUNTS:
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory) / f"table.{name.lower()}"
                write_file(path, row_count)
                with ProcessPoolExecutor(1, context) as executor:
                    cells.append(executor.submit(measure_reading, path, row_count).result())
        print(f"| {name} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
