"""Prints requests' traces as text."""

import msgspec

from lattice_exchange.cli.output import format_value, print_result, print_table
from lattice_exchange.protocol.api_traces import Trace, TraceList, TraceSpan

_SUMMARY_COLUMNS = ("request_id", "started_at", "party_id", "route", "status", "duration_seconds")


def print_traces(result: TraceList, *, has_spans: bool) -> None:
    """Print each trace's spans, or else one row for each trace."""
    if has_spans and result.traces:
        for trace in result.traces:
            _print_spans(trace)
    else:
        rows = list(map(_summarize_trace, result.traces))
        print_result(rows, as_json=False, text_fields=(*_SUMMARY_COLUMNS, "longest_wait"))
    for url in result.unreachable_urls:
        print(f"warning: {url} did not answer, so its traces are missing")


def _print_spans(trace: Trace) -> None:
    print_result(_summarize_trace(trace), as_json=False)
    print()
    print_table(
        ("start_ms", "duration_ms", "critical_ms", "kind", "span"),
        (
            (
                f"{1e3 * span.offset_seconds:.1f}",
                f"{1e3 * span.duration_seconds:.1f}",
                f"{1e3 * span.critical_seconds:.1f}",
                span.kind,
                "  " * span.depth + _describe_span(span),
            )
            for span in trace.spans
        ),
    )
    print()


def _summarize_trace(trace: Trace) -> dict[str, object]:
    span = trace.dominant_span
    longest_wait = f"{span.critical_seconds:.3f} s in {_describe_span(span)}"
    return msgspec.structs.asdict(trace.request) | {"longest_wait": longest_wait}


def _describe_span(span: TraceSpan) -> str:
    return f"{span.name} {format_value(span.attributes)}" if span.attributes else span.name
