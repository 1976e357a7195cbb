"""Prints this machine's speed with all cores busy, so that unlike processors can be compared.

The kernel trains a small network, which mixes matrix products with interpreter overhead as a
valuation does. It uses none of the product's code, so its figures compare across commits.
"""

import json
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from lattice_exchange.simulation.cluster.options import get_core_count

DURATION_SECONDS = 5.0


def measure_steps_per_second(seed: int) -> float:
    """Return the rate of gradient steps on 256 rows, with 64 inputs and 128 hidden units."""
    random = np.random.default_rng(seed)
    rows = random.standard_normal((20_000, 64), np.float32)
    first, second = (random.standard_normal(s, np.float32) / 8 for s in ((64, 128), (128, 8)))
    step_count, started_at = 0, time.perf_counter()
    while (elapsed_seconds := time.perf_counter() - started_at) < DURATION_SECONDS:
        batch = rows[random.integers(len(rows), size=256)]
        hidden = np.maximum(batch @ first, 0)
        errors = np.tanh(hidden @ second) - batch[:, :8]
        first -= 1e-5 * batch.T @ (errors @ second.T * (hidden > 0))
        second -= 1e-5 * hidden.T @ errors
        step_count += 1
    return step_count / elapsed_seconds


def main() -> None:
    """Print the processor's name and the mean rate of its cores."""
    core_count = get_core_count()
    with ProcessPoolExecutor(core_count) as pool:
        rate = np.mean(list(pool.map(measure_steps_per_second, range(core_count))))
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    names = [line.partition(": ")[2] for line in lines if line.startswith("model name")]
    print(
        json.dumps({"processor": names[:1], "cores": core_count, "steps_per_second": round(rate)})
    )


if __name__ == "__main__":
    main()
