"""Flattens a tree of spans, and divides its duration among those that the request waited for."""

from operator import attrgetter

import msgspec

from lattice_exchange.protocol.api_traces import TraceSpan
from lattice_exchange.tracing.spans import Span

# Beyond this count, a trace omits the spans that are not on the critical path.
MAX_SPAN_COUNT = 500

_get_start, _get_end = attrgetter("start"), attrgetter("end")


class _Interval(msgspec.Struct):
    """The request waits for `span` from `start` until `critical_end`."""

    span: Span
    start: float
    end: float
    critical_end: float


def flatten_spans(root: Span) -> list[TraceSpan]:
    """Return the ended `root` and its descendants, each before its children, in order of start.

    A span is cut to its parent's interval. At each instant, the request is taken to wait for the
    running child that ends last, so the `critical_seconds` of all spans sum to the root's duration.
    """
    spans: list[TraceSpan] = []
    origin, root_end = root.started_at, root.ended_at or root.started_at

    def visit_span(interval: _Interval, depth: int) -> None:
        span, start, end, critical_end = msgspec.structs.astuple(interval)
        critical_seconds = max(critical_end - start, 0.0)
        children: list[_Interval] = []
        for child in span.children:
            child_start = max(child.started_at, start)
            child_end = end if child.ended_at is None else min(child.ended_at, end)
            if child_start <= child_end:
                children.append(_Interval(child, child_start, child_end, child_start))
        cursor = critical_end
        for item in sorted(children, key=_get_end, reverse=True):
            if item.start < cursor:
                item.critical_end = min(item.end, cursor)
                critical_seconds -= item.critical_end - item.start
                cursor = item.start
        spans.append(
            TraceSpan(
                span.name,
                span.kind,
                depth,
                round(start - origin, 6),
                round(end - start, 6),
                round(max(critical_seconds, 0.0), 6),
                span.attributes,
            )
        )
        for item in sorted(children, key=_get_start):
            if len(spans) < MAX_SPAN_COUNT or item.critical_end > item.start:
                visit_span(item, depth + 1)

    visit_span(_Interval(root, origin, root_end, root_end), 0)
    return spans
