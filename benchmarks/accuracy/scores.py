"""Each method's errors by source and by mix size. A cell is `logistic regression / MLP`."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import replace
from typing import TypeVar

from benchmarks.accuracy.report import KIND_NAMES, format_table
from benchmarks.accuracy.scoring import (
    CONSTANT_LABEL,
    ESTIMATE_LABELS,
    PROJEKTOR_LABELS,
    RANKING_LABEL,
    RELEASE_LABEL,
    MarketScores,
)
from calibration.corpus.catalogue import get_source
from calibration.error_fit import MIN_COVERAGE
from testing.accuracy.error_statistics import Estimate, summarize_errors

_Key = TypeVar("_Key", bound=Hashable)
_EstimatesByLabel = dict[str, list[Estimate]]
_CLUSTER_LABELS = (*ESTIMATE_LABELS, RELEASE_LABEL)
_COLUMNS = ("Quotes", "MAE", "Bias", "Coverage", "Width", "Rank")
_ROW_COUNT_LIMITS = (50_000, 250_000, 1_000_000, 5_000_000)


def format_scores(markets: Sequence[MarketScores]) -> str:
    """Return Markdown tables of `markets`. Those of no named metric are for accuracy."""

    def select_estimates(
        labels: Iterable[str], is_selected: Callable[[Estimate], bool] = lambda _: True
    ) -> _EstimatesByLabel:
        return {
            label: [*filter(is_selected, (y for x in markets for y in x.estimates.get(label, ())))]
            for label in labels
        }

    labels = (*_CLUSTER_LABELS, CONSTANT_LABEL)
    accuracy = select_estimates(labels, lambda x: x.metric == "accuracy")
    (projektor,) = select_estimates(PROJEKTOR_LABELS[:1]).values()
    requests = {_identify_request(x) for x in projektor if x.metric == "accuracy"}
    compared = select_estimates(
        (*labels, *PROJEKTOR_LABELS), lambda x: _identify_request(x) in requests
    )
    by_size = {label: sorted(x, key=lambda x: x.row_count) for label, x in accuracy.items()}
    sections = {
        "By metric": _format_groups(select_estimates((*labels, RANKING_LABEL)), lambda x: x.metric),
        "By source": _format_groups(accuracy, lambda x: f"`{get_source(x.market_name)}`"),
        "By mix size": _format_groups(by_size, _name_size),
        "The requests that projektor predicted": _format_groups(compared, lambda _: "All"),
        "Those requests by source": _format_groups(
            {label: compared[label] for label in ("fast", *PROJEKTOR_LABELS)},
            lambda x: f"`{get_source(x.market_name)}`",
        ),
        "Intervals of all metrics": _format_intervals(select_estimates(_CLUSTER_LABELS)),
        f"Markets under {MIN_COVERAGE:.0%}": _format_misses(select_estimates(ESTIMATE_LABELS)),
        "Failed requests": "\n".join(f"- {y}" for x in markets for y in x.failures) or "None.",
    }
    return "\n".join(f"### {title}\n\n{body}\n" for title, body in sections.items())


def _identify_request(estimate: Estimate) -> Estimate:
    return replace(estimate, predicted_gain=0.0, gain_interval=(0.0, 0.0))


def _name_size(estimate: Estimate) -> str:
    return f"Up to {next(x for x in _ROW_COUNT_LIMITS if estimate.row_count <= x):,} rows"


def _group_estimates(
    estimates: Iterable[Estimate], get_key: Callable[[Estimate], _Key]
) -> dict[_Key, list[Estimate]]:
    groups = defaultdict(list)
    for estimate in estimates:
        groups[get_key(estimate)].append(estimate)
    return groups


def _format_summary(estimates: Sequence[Estimate]) -> list[str]:
    """Return a cell for each of `_COLUMNS`. A method without intervals has no coverage."""
    if not estimates:
        return ["-"] * len(_COLUMNS)
    summary = summarize_errors(estimates)
    return [
        str(summary.count),
        f"{summary.mean_absolute_error:.2f}",
        f"{summary.bias:+.1f}",
        *((f"{summary.coverage:.0%}", f"{summary.mean_width:.1f}") if summary.mean_width else "--"),
        f"{summary.rank_correlation:.2f}" if summary.rank_correlation else "-",
    ]


def _format_groups(estimates: _EstimatesByLabel, get_group: Callable[[Estimate], str]) -> str:
    groups = {label: _group_estimates(items, get_group) for label, items in estimates.items()}
    rows = []
    for name, label in itertools.product(list(groups["fast"]), estimates):
        if group := groups[label].get(name):
            kinds = (_format_summary([x for x in group if x.kind == kind]) for kind in KIND_NAMES)
            rows.append([name, label, *map(" / ".join, zip(*kinds, strict=True))])
    return format_table(["Group", "Method", *_COLUMNS], rows)


def _find_misses(
    estimates: Sequence[Estimate], get_group: Callable[[str], str]
) -> tuple[dict[tuple[str, str, str], list[Estimate]], int]:
    """Return the (group, model, metric) under `MIN_COVERAGE`, and the number of all of them."""
    groups = _group_estimates(
        estimates, lambda x: (get_group(x.market_name), KIND_NAMES[x.kind], x.metric)
    )
    misses = {key: x for key, x in groups.items() if summarize_errors(x).coverage < MIN_COVERAGE}
    return misses, len(groups)


def _format_intervals(estimates: _EstimatesByLabel) -> str:
    rows = []
    for label, items in estimates.items():
        if items:
            summary = summarize_errors(items)
            counts = (_find_misses(items, get_group) for get_group in (get_source, str))
            ratio = summary.mean_width / summary.mean_absolute_error
            cells = (f"{len(misses)} of {count}" for misses, count in counts)
            rows.append([label, f"{summary.coverage:.0%}", ratio, *cells])
    columns = (f"{name} under {MIN_COVERAGE:.0%}" for name in ("Sources", "Markets"))
    return format_table(["Method", "Coverage", "Width over MAE", *columns], rows)


def _format_misses(estimates: _EstimatesByLabel) -> str:
    rows = [
        [label, *key, *_format_summary(group)]
        for label, items in estimates.items()
        for key, group in _find_misses(items, str)[0].items()
    ]
    return format_table(["Method", "Market", "Model", "Metric", *_COLUMNS], rows)
