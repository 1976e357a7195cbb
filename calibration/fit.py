"""Fit the calibration on the markets that `simulate` wrote, and report its held-out errors.

Usage: python -m calibration.fit MARKET_DIRECTORY --output calibration.npz
"""

import argparse
import dataclasses
import functools
import pickle
from dataclasses import dataclass
from multiprocessing import Pool
from pathlib import Path
from typing import get_args

import numpy as np

from calibration.markets import is_projected
from calibration.projection import fit_projection
from calibration.regression import (
    COVERAGE,
    ConsensusRows,
    fit_consensus,
    fit_correction,
    fit_width,
)
from calibration.samples import Sample, build_samples
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.calibration import (
    Calibration,
    Regression,
    Stage,
    build_projection_terms,
)
from lattice_exchange.valuation.estimation.covariates import stack_opinions
from lattice_exchange.valuation.estimation.estimator import build_anchor, compute_consensus

FOLD_COUNT = 5
_CONSENSUS_ROW_COUNT = 160
_CONSENSUS_SAMPLE_COUNT = 1_500


@dataclass(frozen=True)
class Row:
    """One mix under one metric. Scores are in points."""

    stage: Stage
    metric: Metric
    family: str
    seed: int
    task_index: int
    covariates: dict[str, float]
    true_score: float
    baseline_score: float
    projection_covariates: FloatArray


def load_samples(path: Path) -> list[Sample]:
    """Return the samples of one market at every stage, through a cache beside it."""
    cache_path = path.parent / "samples" / path.name
    if not cache_path.exists():
        cache_path.parent.mkdir(exist_ok=True)
        cache_path.write_bytes(pickle.dumps(build_samples(path)))
    samples: list[Sample] = pickle.loads(cache_path.read_bytes())
    return samples + [
        dataclasses.replace(
            sample,
            evidence=dataclasses.replace(sample.evidence, stage="mlp_screening", network=None),
        )
        for sample in samples
        if sample.evidence.stage == "mlp"
    ]


def draw_consensus_rows(path: Path) -> list[tuple[Stage, ConsensusRows]]:
    """Return a few rows of each MLP sample of one market."""
    random = np.random.default_rng(int(path.stem))
    drawn = []
    for sample in load_samples(path):
        evidence = sample.evidence
        if evidence.stage != "logistic":
            rows = random.choice(len(sample.labels), _CONSENSUS_ROW_COUNT, replace=False)
            opinions = stack_opinions(evidence.predictions, evidence.baseline, evidence.network)
            regime = np.fromiter(evidence.regime.values(), dtype=float)
            choices = sample.true_probabilities[:, rows].argmax(axis=0)
            drawn.append((evidence.stage, (opinions.take(rows, axis=2), regime, choices)))
    return drawn


def build_rows(calibration: Calibration, path: Path) -> list[Row]:
    """Return the covariates and the true score of each sample of one market, under each metric."""
    rows = []
    for sample in load_samples(path):
        consensus = compute_consensus(sample.evidence, calibration)
        for metric in get_args(Metric):
            scorer = Scorer.from_sorted_labels(sample.labels, metric)
            baseline_score = float(
                np.mean([*map(scorer.compute_score, sample.baseline_probabilities)])
            )
            anchor = build_anchor(scorer, sample.evidence, consensus, baseline_score)
            identity = (
                sample.evidence.stage,
                metric,
                sample.family,
                sample.seed,
                sample.task_index,
            )
            true_score = scorer.compute_score(sample.true_probabilities)
            rows.append(
                Row(
                    *identity,
                    anchor.covariates,
                    true_score,
                    baseline_score,
                    sample.projection_covariates,
                )
            )
    return rows


def cross_validate(covariates: FloatArray, errors: FloatArray, groups: np.ndarray) -> FloatArray:
    """Return each row's predicted minus true error, from a fit that left its group out."""
    residuals = np.empty(len(errors))
    for group in np.unique(groups):
        is_held = groups == group
        regression = fit_correction(covariates[~is_held], errors[~is_held])
        predicted = (
            regression.expand_covariates(covariates[is_held]) @ regression.correction_weights
        )
        residuals[is_held] = predicted - errors[is_held]
    return residuals


def stack_rows(rows: list[Row]) -> tuple[FloatArray, FloatArray]:
    """Return the covariates of `rows`, and each one's true score minus its anchor."""
    covariates = np.array([list(row.covariates.values()) for row in rows])
    errors = np.array([row.true_score - row.covariates["score"] for row in rows])
    return covariates, errors


def get_folds(rows: list[Row]) -> np.ndarray:
    """Assign whole markets to folds."""
    return np.array([row.seed % FOLD_COUNT for row in rows])


def fit_regression(rows: list[Row]) -> tuple[Regression, str]:
    """Fit one stage and metric. Also return its held-out errors as a line of a Markdown table."""
    covariates, errors = stack_rows(rows)
    families = np.array([row.family for row in rows])
    residuals = cross_validate(covariates, errors, get_folds(rows))
    transferred = cross_validate(covariates, errors, families)
    # A real market lies between a new one of a known family and one of a held-out family.
    regression = fit_width(
        fit_correction(covariates, errors),
        np.vstack([covariates, covariates]),
        np.concatenate([residuals, transferred]),
    )
    widths = np.exp(regression.expand_covariates(covariates) @ regression.width_weights)
    is_typical = np.array(
        [row.covariates["has_pilots"] and not row.covariates["buyer_row_weight"] for row in rows]
    ).astype(bool)

    def summarize_errors(is_selected: BoolArray) -> str:
        magnitudes = np.abs(residuals[is_selected])
        return (
            f"{magnitudes.mean():.2f} ({np.abs(transferred[is_selected]).mean():.2f}), "
            f"{np.mean(magnitudes <= widths[is_selected]):.0%}, "
            f"{2 * widths[is_selected].mean():.1f}"
        )

    cells = [summarize_errors(is_typical & (families == family)) for family in np.unique(families)]
    return regression, f"| {rows[0].stage} | {rows[0].metric} | {' | '.join(cells)} |"


def fit_projected_rows(regression: Regression, rows: list[Row]) -> FloatArray:
    """Fit what `regression` misses on projected markets, and print the held-out errors."""
    values, errors = stack_rows(rows)
    basis = regression.expand_covariates(values)
    errors -= basis @ regression.correction_weights
    widths = np.exp(basis @ regression.width_weights)
    covariates = build_projection_terms(
        np.array([row.projection_covariates for row in rows]),
        regression.standardize_covariates(values),
    )
    folds = get_folds(rows)
    corrections, further_widths = np.empty((2, len(rows)))
    for is_held in (folds == fold for fold in np.unique(folds)):
        model = fit_projection(covariates[~is_held], errors[~is_held], widths[~is_held], COVERAGE)
        corrections[is_held], further_widths[is_held] = model.predict(covariates[is_held])
    before, after = np.abs(errors), np.abs(errors - corrections)
    print(
        f"| {rows[0].stage} | {rows[0].metric} "
        f"| {before.mean():.2f}, {np.mean(before <= widths):.0%} "
        f"| {after.mean():.2f}, {np.mean(after <= np.hypot(widths, further_widths)):.0%} |"
    )
    model = fit_projection(covariates, errors, widths, COVERAGE)
    return np.append(model.weights, model.width_factor)


def main() -> None:
    """Run the command."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market_directory", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    all_paths = sorted(options.market_directory.glob("*.pickle"))
    paths = [path for path in all_paths if not is_projected(int(path.stem))]
    mlp_stages = ("mlp", "mlp_screening")
    with Pool(options.processes) as pool:
        drawn = [item for items in pool.map(draw_consensus_rows, paths, 1) for item in items]
        by_stage = [[rows for stage, rows in drawn if stage == name] for name in mlp_stages]
        stride = max(1, len(by_stage[0]) // _CONSENSUS_SAMPLE_COUNT)
        fits = pool.map(fit_consensus, [samples[::stride] for samples in by_stage])
        arrays = {f"{name}/consensus": fit for name, fit in zip(mlp_stages, fits, strict=True)}
        build_market_rows = functools.partial(build_rows, Calibration(arrays))
        rows = [row for items in pool.map(build_market_rows, paths, 1) for row in items]
        projected_rows = [
            row
            for items in pool.map(build_market_rows, sorted(set(all_paths) - set(paths)), 1)
            for row in items
        ]
        keys = [(stage, metric) for stage in get_args(Stage) for metric in get_args(Metric)]
        groups = [[row for row in rows if (row.stage, row.metric) == key] for key in keys]
        results = pool.map(fit_regression, groups, 1)
    (options.market_directory / "samples" / "rows").write_bytes(pickle.dumps(rows))
    print("MAE on held-out markets (on a held-out family), and the intervals' coverage and width")
    print(f"| Stage | Metric | {' | '.join(sorted({row.family for row in rows}))} |")
    for (stage, metric), (regression, line) in zip(keys, results, strict=True):
        print(line)
        arrays |= {f"{stage}/{metric}/{name}": array for name, array in vars(regression).items()}
    print("Projected markets: held-out MAE and coverage, without and with the further correction")
    for key, (regression, _) in zip(keys, results, strict=True):
        group = [row for row in projected_rows if (row.stage, row.metric) == key]
        arrays[f"{key[0]}/{key[1]}/projection"] = fit_projected_rows(regression, group)
    np.savez_compressed(options.output, **arrays)


if __name__ == "__main__":
    # Imported by name, so that the pickled classes resolve outside this script.
    from calibration import fit

    fit.main()
