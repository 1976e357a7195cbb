"""Errors and coverage on left-out sources."""

import pandas as pd

from calibration.corpus.catalogue import get_layout, get_source, is_real
from calibration.error_fit import MIN_COVERAGE
from calibration.fit import FitResult
from calibration.requests import RequestKey
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Stage
from lattice_exchange.valuation.estimation.error_model import ErrorMargins

_COLUMNS = ["coverage", "width", "mae", "bias"]


def tabulate_errors(fit: FitResult) -> pd.DataFrame:
    """Return the result of `describe_error` for each sample."""
    return pd.DataFrame(
        describe_error(x.key, x.measurements.stage, x.measurements.metric, x.true_score, *estimate)
        for x, estimate in zip(fit.samples, zip(fit.scores, fit.margins, strict=True), strict=True)
    )


def describe_error(
    key: RequestKey,
    stage: Stage,
    metric: Metric,
    true_score: float,
    score: float,
    margins: ErrorMargins,
) -> dict[str, object]:
    """Return one row of a table of errors. Errors and widths are in points."""
    lower, upper = margins.compute_interval(score)
    return vars(key) | {
        "source": get_source(key.market_name),
        "layout": get_layout(key.market_name),
        "is_real": is_real(key.market_name),
        "stage": stage,
        "metric": metric,
        "coverage": 100.0 * (lower <= true_score <= upper),
        "width": 100 * (min(upper, 1) - max(lower, 0)),
        "bias": 100 * (score - true_score),
        "mae": 100 * abs(score - true_score),
    }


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
    return _format_sections(sections)


def format_coverage(table: pd.DataFrame) -> str:
    """Summarize rows of `describe_error` by layout. Rankings state the screening stages."""
    final = table[table.stage.isin(FINAL_STAGES.values())]
    layouts = table.groupby(["layout", "is_real", "stage"])
    summary = layouts[_COLUMNS].mean()
    summary["markets"], summary["intervals"] = layouts.market_name.nunique(), layouts.size()
    by_metric = final.groupby(["layout", "is_real", "stage", "metric"]).coverage.mean()
    by_market = final.groupby(["layout", "market_name", "stage"])[_COLUMNS].mean()
    return _format_sections(
        {
            "By layout": summary,
            "Coverage of quotes by metric": by_metric.unstack("metric"),
            "Quotes by market": by_market.unstack("stage"),
        }
    )


def _format_sections(sections: dict[str, pd.DataFrame]) -> str:
    return "\n\n".join(f"{title}\n{x.round(2).to_string()}" for title, x in sections.items())
