"""How often tokens miss a rounded copy of a record, and how often they match another record."""

import argparse
from pathlib import Path

import numpy as np

from lattice_exchange.seller.records.keys import find_first_indices
from lattice_exchange.seller.records.tokens import (
    TokenHasher,
    add_outlier_limits,
    fit_token_scaling,
)

SCALING_ROW_COUNT = 1_000
ROUNDINGS = {
    "Six decimals": lambda features: features.round(6),
    "Four decimals": lambda features: features.round(4),
    "float16": lambda features: features.astype(np.float16),
    "bfloat16": lambda features: ((features.view("u4") + 0x8000) & 0xFFFF0000).view("f4"),
}


def measure_tokens(features: np.ndarray, scaling: np.ndarray) -> list[str]:
    """Return the misses of each rounding, the matched other rows and their largest distance."""
    hasher = TokenHasher(bytes(32), add_outlier_limits(scaling))
    tokens = hasher.compute_tokens(features)
    cells = [
        str((hasher.compute_tokens(round_features(features)) != tokens).all(axis=1).sum())
        for round_features in ROUNDINGS.values()
    ]
    first_indices = np.min([find_first_indices(column, column) for column in tokens.T], axis=0)
    is_matched = first_indices != np.arange(len(features))
    distances = np.linalg.norm(features[is_matched] - features[first_indices[is_matched]], axis=1)
    spread = np.linalg.norm(features.std(axis=0))
    return [*cells, str(is_matched.sum()), f"{distances.max(initial=0) / spread:.1%}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="*", help="NPY matrices of embeddings")
    parser.add_argument("--row-count", type=int, default=500_000)
    arguments = parser.parse_args()
    random = np.random.default_rng(0)
    print(f"| Features | Scaling | {' | '.join(ROUNDINGS)} | Matched others | Farthest |")
    print("| --- " * 8 + "|")
    for path in [None, *arguments.files]:
        if path is None:
            name, features = "Gaussian", random.standard_normal((arguments.row_count, 64), "f4")
        else:
            name = f"{path.parent.name}/{path.stem}"
            features = np.load(path, mmap_mode="r")[: arguments.row_count].astype("f4")
            # A stored matrix may already be float16, which rounding would not change.
            features *= 1 + 2**-11 * (random.random(features.shape, "f4") - 0.5)
        for scaling_name, row_count in (("Fitted", SCALING_ROW_COUNT), ("None", 0)):
            cells = measure_tokens(features, fit_token_scaling(features[:row_count]))
            print(f"| {name} {features.shape} | {scaling_name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
