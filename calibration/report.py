"""Errors and coverage on left-out sources."""

import pandas as pd

from calibration.corpus.catalogue import get_layout, get_source, is_real
from calibration.error_fit import MIN_COVERAGE
from calibration.fit import FitResult
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES

_COLUMNS = ["coverage", "width", "mae", "bias"]


def tabulate_errors(fit: FitResult) -> pd.DataFrame:
    """Return a row for each sample. Errors and widths are in points."""
    rows = []
    for sample, score, errors in zip(fit.samples, fit.scores, fit.quantiles, strict=True):
        name, (lower, upper) = sample.key.market_name, errors.compute_interval(score)
        values = {
            "source": get_source(name),
            "layout": get_layout(name),
            "is_real": is_real(name),
            "stage": sample.measurements.stage,
            "metric": sample.measurements.metric,
            "coverage": 100.0 * (lower <= sample.true_score <= upper),
            "width": 100 * (min(upper, 1) - max(lower, 0)),
            "bias": 100 * (score - sample.true_score),
            "mae": 100 * abs(score - sample.true_score),
        }
        rows.append(vars(sample.key) | values)
    return pd.DataFrame(rows)


def format_report(table: pd.DataFrame) -> str:
    """Summarize the result of `tabulate_errors`."""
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
