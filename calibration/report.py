"""Errors and coverage on left-out sources."""

from collections.abc import Iterable

import pandas as pd

from calibration.corpus.catalogue import get_source, is_real
from calibration.fit import StageFit

_CONDITIONS = {
    "All": "width > 0",
    "Large sellers, real": "is_standard and is_real",
    "Large sellers, synthetic": "is_standard and not is_real",
    "A seller under 20,000 rows": "not is_large",
    "600 validation rows": "split == 'small_validation'",
    "No pilots": "level == 'sketch'",
    "Pilots of format 1": "level == 'projected'",
    "A dozen sellers or more, real": "has_dozens and is_real",
    "A dozen sellers or more, synthetic": "has_dozens and not is_real",
    "Classes without a known row": "presence_variance > 1e-5",
    "Rows in clusters": "design_effect > 3",
    "Over 40 classes": "log_class_count > log(40)",
    "Over 1,024 features": "log_feature_count > log(1025)",
    "Over 256 hidden units": "log_hidden_units > log(257)",
    "Buyer of 10,000 rows": "log(5e3) < log_buyer_row_count < log(5e4)",
    "Buyer of 100,000 rows": "log_buyer_row_count > log(5e4)",
    "Class weights": "class_weighting > 0",
    "Grouped labels": "merged_class_share > 0",
    "Optimized weighting": "log_buyer_row_weight != 0",
}
_SAMPLE_FIELDS = (
    *("market_name", "task_index", "seller_ids", "stage", "split", "level"),
    *("is_large", "is_standard", "is_varied", "has_dozens"),
)


def tabulate_errors(fits: Iterable[StageFit]) -> pd.DataFrame:
    """Return a row for each sample and metric. Gains, errors and widths are in points."""
    rows = []
    for fit in fits:
        for sample, predictions in zip(fit.samples, fit.predictions, strict=True):
            intervals, name = fit.get_left_out_constants(sample).intervals, sample.market_name
            shared = {field: getattr(sample, field) for field in _SAMPLE_FIELDS}
            shared |= {"source": get_source(name), "is_real": is_real(name)}
            shared |= sample.covariates._asdict()
            for metric, prediction in predictions.items():
                scores, (true_score, baseline) = sample.scores[metric], sample.true_scores[metric]
                surrogate_error = sample.compute_error(metric, scores.scores["surrogate"])
                values = {
                    "metric": metric,
                    "presence_variance": scores.presence_variance,
                    "design_effect": sample.noise[metric].design_effect,
                    "true_gain": 100 * (true_score - baseline),
                    "bias": 100 * sample.compute_error(metric, prediction.score),
                    "surrogate_mae": 100 * abs(surrogate_error),
                    "width": 200 * prediction.compute_half_width(intervals[metric]),
                }
                rows.append(shared | values)
    table = pd.DataFrame(rows)
    return table.assign(
        mae=table.bias.abs(), coverage=100.0 * (table.bias.abs() <= table.width / 2)
    )


def format_summary(table: pd.DataFrame) -> str:
    """Average the result of `tabulate_errors` within each source, and then over the sources."""

    def average_sources(rows: pd.DataFrame, columns: list[str]) -> pd.DataFrame:
        by_source = rows.groupby(["stage", "metric", "source"])[columns].mean()
        return by_source.groupby(["stage", "metric"]).mean()

    standard, columns = table[table.is_standard], ["mae", "surrogate_mae", "coverage", "width"]
    parts = {
        "Large sellers, real": average_sources(standard[standard.is_real], columns),
        "Large sellers, synthetic": average_sources(standard[~standard.is_real], columns),
        "All": average_sources(table[~table.is_varied], ["mae", "coverage"]),
    }
    return pd.concat(parts, axis=1).round(2).to_string()


def format_report(table: pd.DataFrame) -> str:
    """Return `format_summary`, and the final estimates' errors by source and by condition."""
    final = table[~table.stage.str.endswith("screening")]
    usual = final[~final.is_varied]
    groups = dict(iter(usual.groupby("source"))) | {"Varied evidence": final[final.is_varied]}
    groups |= {name: usual.query(condition) for name, condition in _CONDITIONS.items()}
    means = pd.concat(
        {
            name: rows.groupby(["stage", "metric"])[["coverage", "mae", "bias"]].mean()
            for name, rows in groups.items()
        }
    ).unstack(["stage", "metric"])
    sections = {
        "Mean over sources": format_summary(table),
        "Coverage": means["coverage"].round().to_string(),
        "Mean absolute error": means["mae"].round(2).to_string(),
        "Bias": means["bias"].round(2).to_string(),
    }
    return "\n\n".join(f"{title}\n{text}" for title, text in sections.items())
