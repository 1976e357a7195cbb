"""Writes a market directory without sellers from an NPZ file of real embeddings."""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.new_tasks.measurement import read_rows

_REFERENCE_ROW_COUNT, _VALIDATION_ROW_COUNT, _TEST_SHARE = 3_000, 3_000, 0.25


def main() -> None:
    """Draw each buyer's rows with Zipf class weights. Its own tables are disjoint."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("embeddings", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--classes", type=int, default=60, help="the first ones are kept")
    parser.add_argument("--train-rows", type=int, nargs="+", default=[2_000, 5_000, 12_000])
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    (features, labels), rng = read_rows(arguments.embeddings), np.random.default_rng(arguments.seed)

    def write_rows(name: str, indices: np.ndarray) -> None:
        (path := arguments.output / name).parent.mkdir(parents=True, exist_ok=True)
        np.savez(path, features=features[indices].astype(np.float16), labels=labels[indices])

    indices = rng.permutation(np.flatnonzero(labels < arguments.classes))
    reference_count = min(_REFERENCE_ROW_COUNT, len(indices) // 10)
    boundaries = reference_count, reference_count + round(_TEST_SHARE * len(indices))
    reference, test, pool = np.split(indices, boundaries)
    write_rows("reference.npz", reference)
    for index, row_count in enumerate(arguments.train_rows):
        weights = (1 / rng.permutation(np.arange(1, arguments.classes + 1)))[labels[pool]]
        size = min(row_count + _VALIDATION_ROW_COUNT, len(pool))
        rows = rng.permutation(rng.choice(pool, size, replace=False, p=weights / weights.sum()))
        write_rows(f"buyers/b{index}/validation.npz", rows[:_VALIDATION_ROW_COUNT])
        write_rows(f"buyers/b{index}/train.npz", rows[_VALIDATION_ROW_COUNT:])
        write_rows(f"buyers/b{index}/test.npz", test)


if __name__ == "__main__":
    main()
