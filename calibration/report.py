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
    "Over 10 sellers": "log_seller_count > log(10)",
    "Over 40 classes": "log_class_count > log(40)",
    "Over 1,024 features": "log_feature_count > log(1025)",
    "Over 256 hidden units": "log_hidden_units > log(257)",
    "Buyer of 10,000 rows": "log(5e3) < log_buyer_row_count < log(5e4)",
    "Buyer of 100,000 rows": "log_buyer_row_count > log(5e4)",
    "Class weights": "class_weighting > 0",
    "Grouped labels": "merged_class_share > 0",
    "Optimized weighting": "log_buyer_row_weight != 0",
}


def tabulate_errors(fits: Iterable[StageFit]) -> pd.DataFrame:
    """Return a row for each sample and metric. Gains, errors and widths are in points."""
    rows = []
    for fit in fits:
        for sample, predictions in zip(fit.samples, fit.predictions, strict=True):
            source = get_source(sample.market_name)
            names = [
                "market_name",
                "task_index",
                "stage",
                "split",
                "level",
                "is_large",
                "is_standard",
            ]
            shared = {name: getattr(sample, name) for name in names} | sample.covariates._asdict()
            shared |= {"source": source, "is_real": is_real(sample.market_name)}
            for metric, prediction in predictions.items():
                scores, (true_score, true_baseline) = (
                    sample.scores[metric].scores,
                    sample.true_scores[metric],
                )
                true_gain = true_score - true_baseline
                half_width = prediction.compute_half_width(
                    fit.constants[source].intervals[metric], sample.baseline_variances[metric]
                )
                values = {
                    "true_gain": true_gain,
                    "bias": prediction.score - scores["baseline"] - true_gain,
                    "surrogate_mae": abs(scores["surrogate"] - scores["baseline"] - true_gain),
                    "width": 2 * half_width,
                }
                rows.append(shared | {"metric": metric} | {k: 100 * x for k, x in values.items()})
    table = pd.DataFrame(rows)
    return table.assign(
        mae=table.bias.abs(), coverage=100.0 * (table.bias.abs() <= table.width / 2)
    )


def format_report(table: pd.DataFrame) -> str:
    """Summarize the result of `tabulate_errors`. The constant is each task's median true gain."""
    standard = table[table.is_standard]
    tasks = standard.groupby(["market_name", "task_index", "stage", "metric"]).true_gain
    standard = standard.assign(constant_mae=(standard.true_gain - tasks.transform("median")).abs())
    columns = ["mae", "bias", "surrogate_mae", "constant_mae", "coverage", "width"]
    by_source = standard.groupby(["stage", "metric", "is_real", "source"])[columns].mean()
    final = table[~table.stage.str.endswith("screening")]
    by_condition = pd.concat(
        {
            name: final.query(condition).groupby(["stage", "metric"])[["coverage", "mae"]].mean()
            for name, condition in _CONDITIONS.items()
        }
    ).unstack(["stage", "metric"])
    sections = {
        "Large sellers, by source": by_source.query(
            "metric == 'accuracy' and stage in ['logistic', 'mlp']"
        ),
        "Large sellers, mean over sources": by_source.groupby(
            ["stage", "metric", "is_real"]
        ).mean(),
        "Coverage of final estimates": by_condition["coverage"].round(),
        "Mean absolute error of final estimates": by_condition["mae"],
    }
    return "\n\n".join(f"{title}\n{part.round(2).to_string()}" for title, part in sections.items())
