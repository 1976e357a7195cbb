"""Errors and coverage by source and by mix size. A cell is `logistic regression / MLP`."""

from collections import defaultdict
from collections.abc import Callable, Sequence

from benchmarks.accuracy.report import KIND_NAMES, MarketResult, format_table
from calibration.corpus.catalogue import get_source
from calibration.corpus.truth import METRICS
from calibration.error_fit import MIN_COVERAGE
from testing.accuracy.error_statistics import Estimate, summarize_errors

_CELL_FORMATS = {
    "Quotes": "{0.count}",
    "MAE": "{0.mean_absolute_error:.1f}",
    "Bias": "{0.bias:+.1f}",
    "Coverage": "{0.coverage:.0%}",
    "Width": "{0.mean_width:.1f}",
}
_ROW_COUNT_LIMITS = (20_000, 100_000, 500_000, 5_000_000)


def format_scores(results: Sequence[MarketResult]) -> str:
    """Return Markdown tables of the quotes and the rankings in `results`."""
    quotes = [estimate for result in results for estimate in result.estimates]
    rankings = [estimate for result in results for estimate in result.rankings]
    sections = {
        "Quotes": _format_groups(quotes, lambda _: "All"),
        "Rankings": _format_groups(rankings, lambda _: "All"),
        "Quotes by source": _format_groups(quotes, lambda x: f"`{get_source(x.market_name)}`"),
        "Quotes by mix size": _format_groups(sorted(quotes, key=lambda x: x.row_count), _name_size),
        f"Markets under {MIN_COVERAGE:.0%}": _format_misses(quotes),
        "Failed requests": str(sum(result.failures.total() for result in results)),
    }
    return "\n".join(f"### {title}\n\n{body}\n" for title, body in sections.items())


def _name_size(estimate: Estimate) -> str:
    return f"Up to {next(x for x in _ROW_COUNT_LIMITS if estimate.row_count <= x):,} rows"


def _format_groups(estimates: Sequence[Estimate], get_group: Callable[[Estimate], str]) -> str:
    groups = defaultdict(list)
    for estimate in estimates:
        groups[get_group(estimate), estimate.metric, estimate.kind].append(estimate)
    rows = []
    for name in dict.fromkeys(map(get_group, estimates)):
        for metric in METRICS:
            selections = (groups[name, metric, kind] for kind in KIND_NAMES)
            summaries = [selection and summarize_errors(selection) for selection in selections]
            cells = [
                " / ".join(cell_format.format(x) if x else "-" for x in summaries)
                for cell_format in _CELL_FORMATS.values()
            ]
            rows.append([name, metric, *cells])
    return format_table(["Group", "Metric", *_CELL_FORMATS], rows)


def _format_misses(estimates: Sequence[Estimate]) -> str:
    groups = defaultdict(list)
    for estimate in estimates:
        groups[estimate.market_name, KIND_NAMES[estimate.kind], estimate.metric].append(estimate)
    rows = [
        [*key, *(cell_format.format(summary) for cell_format in _CELL_FORMATS.values())]
        for key, group in groups.items()
        if (summary := summarize_errors(group)).coverage < MIN_COVERAGE
    ]
    table = format_table(["Market", "Model", "Metric", *_CELL_FORMATS], rows)
    return f"{len(rows)} of {len(groups)} combinations of a market, model and metric.\n\n{table}"
