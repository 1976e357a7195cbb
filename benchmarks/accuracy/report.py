"""Markdown tables and the plot of the accuracy benchmark."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import astuple
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from calibration.corpus.catalogue import get_source, is_real, load_market
from calibration.corpus.truth import METRICS
from testing.accuracy.error_statistics import Estimate, summarize_errors
from testing.accuracy.evaluation import MAIN_CONDITION, RANKING_CONDITION, MarketEvaluation
from testing.accuracy.projektor import FORMS
from testing.accuracy.records import TaskRecord, read_run
from testing.accuracy.runs import ResultDirectory

KIND_NAMES = {"logistic_regression": "Logistic", "mlp": "MLP"}
_ERROR_COLUMNS = ("Quotes", "MAE", "Bias", "Rank", "Coverage", "Width", "Constant")
_PLOT_COLUMN_COUNT = 5


class MarketResult:
    """One market's run, and the estimates of each method that it is compared with."""

    def __init__(
        self, results: ResultDirectory, label: str, other_labels: Sequence[str], name: str
    ) -> None:
        market = load_market(results.corpus_directory, name)
        evaluation = MarketEvaluation(market, results.read_scores(name))

        def list_estimates(records: list[TaskRecord], is_ranking: bool = False) -> list[Estimate]:
            estimates = (each for record in records for each in evaluation.list_estimates(record))
            return [x for x in estimates if (x.condition == RANKING_CONDITION) == is_ranking]

        run = read_run(results.get_run_path(label, name))
        self.name = name
        self.estimates = list_estimates(run)
        self.rankings = list_estimates(run, is_ranking=True)
        self.comparisons = {
            f"`{other}`": list_estimates(read_run(results.get_run_path(other, name)))
            for other in other_labels
        } | {form: list_estimates(results.read_projektor_run(name, form, run)) for form in FORMS}
        self.regrets = [each for record in run for each in evaluation.list_regrets(record)]
        self.values = [
            evaluation.measure_value(record) for record in run if record.task.purchased_mix
        ]
        self.failures = Counter(failure for record in run for failure in record.failures)


Groups = dict[str, list[MarketResult]]


def format_report(results: Sequence[MarketResult], *, by_market: bool) -> str:
    """Return every table, with a row for each source or, if `by_market`, for each market."""
    totals = _group_results(results, lambda name: "Real" if is_real(name) else "Synthetic")
    groups = _group_results(results, str if by_market else get_source) | totals
    sections = {
        f"{MAIN_CONDITION}: {metric}": _format_errors(
            groups, "kind", KIND_NAMES, metric=metric, condition=MAIN_CONDITION
        )
        for metric in METRICS
    }
    conditions = sorted({each.condition for result in results for each in result.estimates})
    for kind, name in KIND_NAMES.items():
        sections[f"{name}: all requests"] = _format_errors(totals, "metric", METRICS, kind=kind)
    for metric in METRICS:
        sections[f"By request: {metric}"] = _format_errors(
            totals, "condition", conditions, metric=metric
        )
    sections["Coverage of all requests"] = _format_coverage(groups)
    sections["Searches and purchases"] = _format_decisions(groups)
    failures = [
        f"- {result.name}, {count} times: {text}"
        for result in results
        for text, count in result.failures.items()
    ]
    sections["Failed requests"] = "\n".join(failures) or "None."
    return "\n".join(f"### {title}\n\n{body}\n" for title, body in sections.items())


def write_plot(results: Sequence[MarketResult], path: Path) -> None:
    """Plot the predicted against the true accuracy gain of large sellers, for each source."""
    groups = _group_results(results, get_source)
    row_count = -(-len(groups) // _PLOT_COLUMN_COUNT)
    figure = Figure(figsize=(2.3 * _PLOT_COLUMN_COUNT, 2.2 * row_count + 0.4), layout="constrained")
    for index, (name, group) in enumerate(groups.items(), 1):
        axes = figure.add_subplot(row_count, _PLOT_COLUMN_COUNT, index, title=name)
        for kind in KIND_NAMES:
            points = _select_estimates(
                (result.estimates for result in group),
                {"kind": kind, "metric": "accuracy", "condition": MAIN_CONDITION},
            )
            gains = [each.true_gain for each in points], [each.predicted_gain for each in points]
            axes.scatter(*gains, s=9, alpha=0.7, linewidths=0)
        axes.axline((0, 0), slope=1, color="gray", linewidth=0.7)
    figure.supxlabel("True accuracy gain in points (blue: logistic regression, orange: MLP)")
    figure.supylabel("Predicted gain")
    figure.savefig(path, dpi=90)


def _group_results(results: Sequence[MarketResult], get_group: Callable[[str], str]) -> Groups:
    groups = defaultdict(list)
    for result in results:
        groups[get_group(result.name)].append(result)
    return groups


def _select_estimates(lists: Iterable[list[Estimate]], fields: dict[str, str]) -> list[Estimate]:
    return [
        estimate
        for estimate in itertools.chain(*lists)
        if all(getattr(estimate, name) == value for name, value in fields.items())
    ]


def _format_errors(groups: Groups, field: str, values: Iterable[str], **fields: str) -> str:
    """Tabulate each group by `field`. An asterisk marks a method that answered fewer requests."""
    methods = list(next(iter(groups.values()))[0].comparisons)
    rows = []
    for (name, group), value in itertools.product(groups.items(), values):
        selection = fields | {field: value}
        if not (estimates := _select_estimates((each.estimates for each in group), selection)):
            continue
        summary = summarize_errors(estimates)
        row = [name, KIND_NAMES.get(value, value), summary.count, summary.mean_absolute_error]
        row += [f"{summary.bias:+.2f}", summary.rank_correlation, f"{summary.coverage:.0%}"]
        row += [summary.mean_width, summary.constant_error]
        for method in methods:
            others = _select_estimates((each.comparisons[method] for each in group), selection)
            mark = "*" * (len(others) < len(estimates))
            error = others and f"{summarize_errors(others).mean_absolute_error:.2f}{mark}"
            row.append(error or None)
        rows.append(row)
    return format_table(["Source", field.capitalize(), *_ERROR_COLUMNS, *methods], rows)


def _format_coverage(groups: Groups) -> str:
    def format_cell(group: list[MarketResult], metric: str) -> str:
        lists = [result.estimates for result in group]
        selections = (_select_estimates(lists, {"metric": metric, "kind": x}) for x in KIND_NAMES)
        return " / ".join(f"{summarize_errors(x).coverage:.0%}" if x else "-" for x in selections)

    rows = ([name, *(format_cell(group, x) for x in METRICS)] for name, group in groups.items())
    return format_table(["Source", *METRICS], rows)


def _format_decisions(groups: Groups) -> str:
    rows = []
    for name, group in groups.items():
        regrets = [astuple(regret) for result in group for regret in result.regrets]
        values = [value for result in group for value in result.values]
        useful = [value for value in values if value.pooled_margin is not None]
        pairs = [(value.delivered_margin, value.pooled_margin) for value in useful]
        margins = np.mean(pairs or [(0, 0)], axis=0)
        covered = [value.is_covered for value in values if value.is_covered is not None]
        row = [name, *(np.mean(regrets, axis=0) if regrets else [None] * 3)]
        row += [f"{sum(value.is_sold for value in useful)} of {len(useful)}", *margins]
        row.append(margins[0] / margins[1] if margins[1] > 0 else None)
        rows.append([*row, f"{sum(covered)} of {len(covered)}"])
    columns = ["Source", "Search regret", "Largest first", "Nearest first", "Sold"]
    columns += ["Delivered margin", "Pooled margin", "Ratio", "Intervals held"]
    return format_table(columns, rows)


def format_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def format_cell(value: object) -> str:
        return "-" if value is None else f"{value:.2f}" if isinstance(value, float) else str(value)

    lines = [columns, ["---"] * len(columns), *([*map(format_cell, row)] for row in rows)]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
