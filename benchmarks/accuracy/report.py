"""Markdown tables and the plot of the accuracy benchmark."""

import itertools
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.accuracy.collection import METRICS
from benchmarks.accuracy.evaluation import (
    HARMFUL_GAIN,
    Estimate,
    MarketEvaluation,
    compute_mean,
    predict_best_constants,
    summarize_errors,
)
from benchmarks.accuracy.projektor import FORMS, get_projektor_gains
from benchmarks.accuracy.records import RunRecord, Workspace
from benchmarks.accuracy.workload import LARGE_SELLER_ROW_COUNT, read_tasks

KIND_NAMES = {"logistic_regression": "Logistic regression", "mlp": "MLP"}
METRIC_NAMES = {"accuracy": "accuracy", "balanced_accuracy": "balanced accuracy", "auroc": "AUROC"}
_ERROR_COLUMNS = ("Quotes", "MAE", "Bias", "Rank", "Coverage", "Width")
_MIN_DELIVERED_GAIN = 2.0


class MarketResult:
    """One market's run, with the estimates of each method that it is compared with."""

    def __init__(self, workspace: Workspace, run: RunRecord, other_labels: Sequence[str]) -> None:
        self.name, self.run = workspace.name, run
        self.evaluation = MarketEvaluation(read_tasks(workspace.market), workspace.truth)
        self.estimates = self.evaluation.list_estimates(run)
        self.comparisons = {"Constant": predict_best_constants(self.estimates)}
        for form in FORMS:
            self.comparisons[f"projektor {form}"] = self._list_projektor_estimates(form)
        for label in other_labels:
            other_run = workspace.read_run(label) or RunRecord()
            self.comparisons[f"`{label}`"] = self.evaluation.list_estimates(other_run)

    def _list_projektor_estimates(self, form: str) -> list[Estimate]:
        return [
            self.evaluation.build_estimate(index, metric, mix, gain)
            for index, task in enumerate(self.evaluation.tasks)
            for metric, gains in get_projektor_gains(self.evaluation.truth, task)[form].items()
            for mix, gain in zip(task.mixes, gains, strict=True)
        ]


def format_report(results: Sequence[MarketResult]) -> str:
    """Return every table as Markdown."""
    sections = {
        f"{KIND_NAMES[kind]}, {METRIC_NAMES[metric]}": _format_errors(results, kind, metric)
        for metric, kind in itertools.product(METRICS, KIND_NAMES)
    }
    sections |= {
        f"Mixes with a seller above {LARGE_SELLER_ROW_COUNT:,} rows": _format_accuracy_subset(
            results, lambda result: [e for e in result.estimates if e.has_large_seller]
        ),
        "Mixes that a search chose": _format_accuracy_subset(
            results, lambda result: result.evaluation.list_estimates(result.run, "search")
        ),
        "Optimized weighting": _format_accuracy_subset(
            results, lambda result: result.evaluation.list_estimates(result.run, "optimized")
        ),
        "Search regret": _format_regrets(results),
        "Lines that sell a harmful seller": _format_harmful_sales(results),
        "Priced over delivered gain": _format_purchases(results),
    }
    failures = [f"- {result.name}: {text}" for result in results for text in result.run.failures]
    sections["Failed requests"] = "\n".join(failures) or "None."
    return "\n".join(f"### {title}\n\n{body}\n" for title, body in sections.items())


def write_plot(results: Sequence[MarketResult], path: Path) -> None:
    """Plot the predicted against the true accuracy gain, by model kind and market."""
    figure = Figure(figsize=(2.7 * len(results) + 0.4, 5.6), layout="constrained")
    grid = figure.subplots(len(KIND_NAMES), len(results), squeeze=False)
    for kind, row in zip(KIND_NAMES, grid, strict=True):
        for result, axes in zip(results, row, strict=True):
            estimates = _select_estimates(result.estimates, kind, "accuracy")
            for is_large, color in ((False, "tab:blue"), (True, "tab:orange")):
                points = [e for e in estimates if e.has_large_seller == is_large]
                gains = [e.true_gain for e in points], [e.predicted_gain for e in points]
                axes.scatter(*gains, s=9, color=color, alpha=0.7, linewidths=0)
            axes.axline((0, 0), slope=1, color="gray", linewidth=0.7)
            axes.set_title(f"{result.name}: {KIND_NAMES[kind]}", fontsize=9)
    figure.supxlabel(
        f"True accuracy gain in points (orange: a seller above {LARGE_SELLER_ROW_COUNT:,} rows)"
    )
    figure.supylabel("Predicted gain")
    figure.savefig(path, dpi=110)


def _format_errors(results: Sequence[MarketResult], kind: str, metric: str) -> str:
    rows = []
    for result in results:
        others = (_select_estimates(each, kind, metric) for each in result.comparisons.values())
        errors = [summarize_errors(each).mean_absolute_error if each else None for each in others]
        estimates = _select_estimates(result.estimates, kind, metric)
        rows.append([result.name, *_format_summary(estimates), *errors])
    return _format_table(["Market", *_ERROR_COLUMNS, *results[0].comparisons], rows)


def _format_accuracy_subset(results, list_estimates) -> str:
    rows = [
        [result.name, KIND_NAMES[kind], *_format_summary(estimates)]
        for result, kind in itertools.product(results, KIND_NAMES)
        if (estimates := _select_estimates(list_estimates(result), kind, "accuracy"))
    ]
    return _format_table(["Market", "Model", *_ERROR_COLUMNS], rows)


def _format_regrets(results: Sequence[MarketResult]) -> str:
    rows = []
    for result, kind in itertools.product(results, KIND_NAMES):
        regrets = result.evaluation.list_regrets(result.run, "accuracy")
        row = [result.name, KIND_NAMES[kind]]
        for has_budget in (False, True):
            selected = [r for r in regrets if r.kind == kind and r.has_budget == has_budget]
            strategies = ("search", "largest_first", "nearest_first")
            row += [compute_mean([getattr(r, name) for r in selected]) for name in strategies]
        rows.append(row)
    names = ["Search", "Largest first", "Nearest first"]
    return _format_table(["Market", "Model", *names, *(f"{name}, budget" for name in names)], rows)


def _format_harmful_sales(results: Sequence[MarketResult]) -> str:
    rows = []
    for result in results:
        columns = [result.evaluation.list_sold_gains(result.run, x) for x in ("search", "mix")]
        columns.append(result.evaluation.list_marginal_gains(result.run))
        counts = [f"{sum(gain < HARMFUL_GAIN for gain in x)} of {len(x)}" for x in columns]
        rows.append([result.name, *counts])
    names = ["In searches", "In named mixes", "In named mixes, by marginal gain"]
    return _format_table(["Market", *names], rows)


def _format_purchases(results: Sequence[MarketResult]) -> str:
    def format_median_ratio(pairs: list[tuple[float, float]]) -> str | None:
        ratios = [priced / gain for priced, gain in pairs if gain >= _MIN_DELIVERED_GAIN]
        return f"{statistics.median(ratios):.2f} ({len(ratios)})" if ratios else None

    rows = []
    for result, kind in itertools.product(results, KIND_NAMES):
        tasks = result.evaluation.tasks
        purchases = [p for p in result.run.purchases if tasks[p.task_index].model.kind == kind]
        gross = [(p.priced_gain, p.delivered_gain) for p in purchases]
        net = [(p.priced_gain, p.delivered_gain - max(p.reference_gain, 0)) for p in purchases]
        ratios = map(format_median_ratio, (gross, net))
        rows.append([result.name, KIND_NAMES[kind], len(purchases), *ratios])
    columns = ["Market", "Model", "Purchases", "Median ratio", "Net of the reference set's gain"]
    return _format_table(columns, rows)


def _select_estimates(estimates: Iterable[Estimate], kind: str, metric: str) -> list[Estimate]:
    return [e for e in estimates if e.kind == kind and e.metric == metric]


def _format_summary(estimates: Sequence[Estimate]) -> list[object]:
    if not estimates:
        return [None] * len(_ERROR_COLUMNS)
    summary = summarize_errors(estimates)
    return [
        summary.count,
        summary.mean_absolute_error,
        f"{summary.bias:+.2f}",
        summary.rank_correlation,
        f"{summary.coverage:.0%}",
        summary.mean_width,
    ]


def _format_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def format_cell(value: object) -> str:
        return "-" if value is None else f"{value:.2f}" if isinstance(value, float) else str(value)

    lines = [columns, ["---"] * len(columns), *([*map(format_cell, row)] for row in rows)]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
