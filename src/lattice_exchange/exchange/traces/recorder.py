"""Gives each request an ID and a trace, and decides at its end where the trace is kept.

- The latest `RECENT_TRACE_COUNT` traces stay in memory, whatever their outcome.
- Slow and failed ones also go to the node's disk, each kind to its own log, so that a flood of
  refusals displaces no slow request. They do not go to the store, whose outage they may describe.
- Those, and the ones whose caller has sampled them, are exported if there is a collector.
- No request waits for the disk or the collector.
"""

import asyncio
import re
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice
from pathlib import Path

import msgspec
from opentelemetry.trace import SpanContext, get_current_span
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.traces.rotating_log import RotatingLog
from lattice_exchange.protocol.api_traces import (
    REQUEST_ID_PATTERN,
    TRACE_PARENT_HEADER,
    RequestSummary,
    Trace,
)
from lattice_exchange.tracing.critical_path import flatten_spans
from lattice_exchange.tracing.spans import RequestScope, Span, enter_request

FLUSH_INTERVAL_SECONDS = 0.5
RECENT_TRACE_COUNT = 10_000
MAX_LOG_FILE_BYTES = 32 * 2**20
CALLER_LEFT_STATUS = 499

# A stalled disk must not exhaust the memory.
_MAX_UNWRITTEN_COUNT = 50_000
_LOG_NAMES = ("access", "slow", "failed")
_REQUEST_ID_REGEX = re.compile(REQUEST_ID_PATTERN)
_TRACE_ID_REGEX = re.compile(r"\A(?!0{32})[0-9a-f]{32}\Z")
_PROPAGATOR = TraceContextTextMapPropagator()


@dataclass
class RequestOutcome:
    """What the server fills in while it answers. A probe is recorded only if it fails."""

    request_id: str
    method: str = ""
    path_template: str = ""
    status: int = CALLER_LEFT_STATUS
    is_probe: bool = False
    duration_seconds: float = 0.0


class TraceRecorder:
    """The traces of the requests that have entered the exchange at this node."""

    def __init__(
        self,
        node_id: str,
        log_directory: Path,
        metrics: NodeMetrics,
        slow_request_seconds: float,
        endpoint: str | None = None,
    ) -> None:
        self._node_id = node_id
        self._metrics = metrics
        self._slow_request_seconds = slow_request_seconds
        self._recent: deque[bytes] = deque(maxlen=RECENT_TRACE_COUNT)
        self._logs = {
            name: RotatingLog(log_directory / f"{name}.jsonl", MAX_LOG_FILE_BYTES)
            for name in _LOG_NAMES
        }
        self._unwritten = defaultdict[str, deque[bytes]](partial(deque, (), _MAX_UNWRITTEN_COUNT))
        self._unexported: deque[tuple[Trace, SpanContext | None]] = deque(
            maxlen=_MAX_UNWRITTEN_COUNT
        )
        self._flush_lock = asyncio.Lock()
        self._exporter = None
        if endpoint is not None:  # Only then are the SDK, protobuf and an HTTP client loaded.
            from lattice_exchange.exchange.traces.otlp_export import TraceExporter

            self._exporter = TraceExporter(endpoint, node_id)

    @contextmanager
    def trace_request(self, request_id: str, trace_parent: str) -> Iterator[RequestOutcome]:
        """Record the block as one request. An invalid argument counts as absent."""
        if not _REQUEST_ID_REGEX.match(request_id):
            request_id = secrets.token_hex(16)
        outcome, root = RequestOutcome(request_id), Span("", "work", time.monotonic())
        finish = partial(self._finish_trace, outcome, root, trace_parent)
        with enter_request(RequestScope(request_id, root, finish)):
            try:
                yield outcome
            finally:
                outcome.duration_seconds = time.monotonic() - root.started_at
                self._metrics.request_seconds.labels(
                    outcome.method, outcome.path_template, int(outcome.status)
                ).observe(outcome.duration_seconds)

    async def find_traces(self, text: str | None, limit: int) -> list[Trace]:
        """Return the latest traces with the request or trace ID `text`, or else the slow ones."""
        await self.flush_traces()
        return await asyncio.to_thread(self._find_traces, list(self._recent), text, limit)

    async def flush_traces(self) -> None:
        """Write and export the finished traces. Call it every `FLUSH_INTERVAL_SECONDS`."""
        async with self._flush_lock:
            if self._unwritten:
                lines_by_log, traces = dict(self._unwritten), list(self._unexported)
                self._unwritten.clear()
                self._unexported.clear()
                await asyncio.to_thread(self._write_traces, lines_by_log, traces)

    async def close(self) -> None:
        """Write and export what remains."""
        await self.flush_traces()
        if self._exporter is not None:
            await asyncio.to_thread(self._exporter.close)

    def _finish_trace(self, outcome: RequestOutcome, root: Span, trace_parent: str) -> None:
        has_failed = outcome.status >= 400
        if outcome.is_probe and not has_failed:
            return
        route = f"{outcome.method} {outcome.path_template}".strip()
        root.name = route or "unrouted"
        spans, caller = flatten_spans(root), _parse_trace_parent(trace_parent)
        if caller is not None:
            trace_id = f"{caller.trace_id:032x}"
        elif not _TRACE_ID_REGEX.match(trace_id := outcome.request_id):
            trace_id = secrets.token_hex(16)
        party_id, code = root.attributes.get("party_id"), root.attributes.get("error")
        summary = RequestSummary(
            outcome.request_id,
            trace_id,
            self._node_id,
            # Not the market's clock, which is unavailable in an outage.
            round(time.time() - spans[0].duration_seconds, 6),  # noqa: TID251
            route,
            int(outcome.status),
            round(outcome.duration_seconds, 6),
            None if party_id is None else str(party_id),
            None if code is None else str(code),
        )
        self._metrics.record_spans(route, spans)
        self._recent.append(line := msgspec.json.encode(trace := Trace(summary, spans)))
        self._unwritten["access"].append(msgspec.json.encode(summary))
        is_slow = spans[0].duration_seconds >= self._slow_request_seconds
        if is_slow or has_failed:
            self._unwritten["slow" if is_slow else "failed"].append(line)
        is_sampled = caller is not None and caller.trace_flags.sampled
        if self._exporter is not None and (is_slow or has_failed or is_sampled):
            self._unexported.append((trace, caller))

    def _write_traces(
        self, lines_by_log: dict[str, deque[bytes]], traces: list[tuple[Trace, SpanContext | None]]
    ) -> None:
        for name, lines in lines_by_log.items():
            try:
                self._logs[name].append_lines(lines)
            except OSError:  # The readiness probe reports a full or read-only disk.
                self._metrics.unwritten_log_lines.inc(len(lines))
        if self._exporter is not None:
            for trace, caller in traces:
                self._exporter.export_trace(trace, caller)

    def _find_traces(self, recent: list[bytes], text: str | None, limit: int) -> list[Trace]:
        if text is None:
            lines = self._logs["slow"].find_lines(b'{"request":')
        else:
            pattern = b'_id":' + msgspec.json.encode(text)
            lines = chain(
                (line for line in reversed(recent) if pattern in line),
                self._logs["slow"].find_lines(pattern),
                self._logs["failed"].find_lines(pattern),
            )

        def decode_distinct_lines() -> Iterator[Trace]:
            seen_lines = set()
            for line in lines:
                with suppress(msgspec.DecodeError):  # It was cut off.
                    trace = msgspec.json.decode(line, type=Trace)
                    is_match = text in (None, trace.request.request_id, trace.request.trace_id)
                    if is_match and line not in seen_lines:
                        seen_lines.add(line)
                        yield trace

        return list(islice(decode_distinct_lines(), limit))


def _parse_trace_parent(value: str) -> SpanContext | None:
    if not value:
        return None
    context = get_current_span(_PROPAGATOR.extract({TRACE_PARENT_HEADER: value})).get_span_context()
    return context if context.is_valid else None
