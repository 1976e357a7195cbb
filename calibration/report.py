"""Errors and coverage on left-out sources."""

from dataclasses import asdict

import pandas as pd

from calibration.corpus.catalogue import get_layout, get_source, is_real
from calibration.error_fit import MIN_COVERAGE
from calibration.fit import FitResult
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES

_COLUMNS = ["coverage", "width", "mae", "uncorrected_mae", "bias", "uncorrected_bias"]


def tabulate_errors(fit: FitResult) -> pd.DataFrame:
    """Return a row for each sample and metric. Errors and widths are in points."""
    rows, quantiles = [], iter(fit.quantiles)
    for sample in fit.samples:
        name, is_final = sample.key.market_name, sample.stage in FINAL_STAGES.values()
        shared = asdict(sample.key) | {"stage": sample.stage, "source": get_source(name)}
        shared |= {"layout": get_layout(name), "is_real": is_real(name)}
        for metric, measurements in sample.measurements.items():
            errors, error, score = next(quantiles), sample.compute_error(metric), measurements.score
            reported_score = errors.correct_score(score) if is_final else score
            lower, upper = errors.compute_interval(score, reported_score)
            values = {
                "metric": metric,
                "coverage": 100.0 * (lower <= score + error <= upper),
                "width": 100 * (min(upper, 1) - max(lower, 0)),
                "bias": 100 * (reported_score - score - error),
                "uncorrected_bias": -100 * error,
            }
            rows.append(shared | values)
    table = pd.DataFrame(rows)
    return table.assign(mae=table.bias.abs(), uncorrected_mae=table.uncorrected_bias.abs())


def format_report(table: pd.DataFrame) -> str:
    """Summarize the result of `tabulate_errors`. An uncorrected error lacks the fitted median."""
    final = table[table.stage.isin(FINAL_STAGES.values())]
    usual, usual_final = (x[(x.state == "full") & ~x.is_varied] for x in (table, final))

    def average_groups(rows: pd.DataFrame, *keys: str) -> pd.DataFrame:
        return rows.groupby([*keys, "stage"])[_COLUMNS].mean().unstack("stage")

    by_source = usual.groupby(["stage", "metric", "source"])[_COLUMNS].mean()
    summary = by_source.groupby(["stage", "metric"]).mean()
    summary["lowest_source"] = by_source.coverage.groupby(["stage", "metric"]).min()
    is_low = usual.groupby(["stage", "metric", "market_name"]).coverage.mean() < 100 * MIN_COVERAGE
    summary[f"markets_under_{MIN_COVERAGE:.0%}"] = 100 * is_low.groupby(["stage", "metric"]).mean()
    sections = {
        "Mean over sources": summary,
        "By source": average_groups(usual_final, "source"),
        "By layout": average_groups(usual_final, "is_real", "layout"),
        "By evidence": average_groups(final, "is_varied", "state"),
    }
    return "\n\n".join(f"{title}\n{x.round(2).to_string()}" for title, x in sections.items())
