"""The error of the estimate when it may use only some of the evidence.

Each variant is refitted and scored on held-out markets. Run `calibration.fit` first.

Usage: python -m calibration.ablation MARKET_DIRECTORY
"""

import argparse
import functools
import math
import pickle
from multiprocessing import Pool
from pathlib import Path

import numpy as np

from calibration.fit import Row, cross_validate, get_folds, stack_rows

SIZE_TERMS = ("law_projection", "row_count", "pilot_reliability")
DISTANCE_TERMS = ("distance", "class_balance")
TASK_TERMS = ("l2_penalty", "hidden_units", "class_count", "dimension", "buyer_row_count")

# Each variant names the score that it corrects, the other scores it sees, and its covariates.
VARIANTS = {
    "Distance only": ("baseline", (), DISTANCE_TERMS),
    "Pilots only": ("pilot", ("baseline",), ()),
    "Distance, pilots and the law": ("pilot", ("baseline",), DISTANCE_TERMS + SIZE_TERMS),
    "Surrogates only": ("linear", ("baseline", "quadratic"), ("seller_loss",)),
}


def get_score(row: Row, name: str) -> float:
    """Undo the compression of one classifier's margin. A missing one is the anchor."""
    return row.covariates["score"] + 4 * math.sinh(row.covariates.get(f"{name}_margin", 0) / 4)


def measure_variant(rows: list[Row], name: str) -> float:
    """Return the held-out MAE of the variant `name`."""
    if name in VARIANTS:
        anchor_name, score_names, terms = VARIANTS[name]
        anchors = np.array([get_score(row, anchor_name) for row in rows])
        scores = np.array([[get_score(row, key) for key in score_names] for row in rows])
        values = np.array([[row.covariates[key] for key in terms + TASK_TERMS] for row in rows])
        covariates = np.column_stack([anchors, np.arcsinh((scores.T - anchors).T / 4), values])
    else:
        anchors = np.array([row.covariates["score"] for row in rows])
        omitted = SIZE_TERMS if name == "All but the law and the size" else ()
        keys = [key for key in rows[0].covariates if key not in omitted]
        covariates = np.array([[row.covariates[key] for key in keys] for row in rows])
    errors = np.array([row.true_score for row in rows]) - anchors
    return float(np.abs(cross_validate(covariates, errors, get_folds(rows))).mean())


def measure_without_pilots(rows: list[Row]) -> float:
    """Return the held-out MAE on the random share of tasks that were also valued without pilots."""
    residuals = cross_validate(*stack_rows(rows), get_folds(rows))
    return float(np.abs(residuals[[not row.covariates["has_pilots"] for row in rows]]).mean())


def main() -> None:
    """Run the command."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market_directory", type=Path)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    pooled_rows = [
        row
        for row in pickle.loads((options.market_directory / "samples" / "rows").read_bytes())
        if row.metric == "accuracy" and not row.covariates["buyer_row_weight"]
    ]
    rows = [row for row in pooled_rows if row.covariates["has_pilots"]]
    names = [*VARIANTS, "All but the law and the size", "All"]
    stages = [[row for row in rows if row.stage == stage] for stage in ("logistic", "mlp")]
    with Pool(options.processes) as pool:
        columns = [pool.map(functools.partial(measure_variant, stage), names) for stage in stages]
        stages_with_bare = [[r for r in pooled_rows if r.stage == s[0].stage] for s in stages]
        bare_errors = pool.map(measure_without_pilots, stages_with_bare)
    print(f"| Evidence | Logistic ({len(stages[0])} mixes) | MLP ({len(stages[1])} mixes) |")
    for name, *errors in zip(names, *columns, strict=True):
        print(f"| {name} | {errors[0]:.2f} | {errors[1]:.2f} |")
    print(f"| All but the pilots | {bare_errors[0]:.2f} | {bare_errors[1]:.2f} |")


if __name__ == "__main__":
    main()
