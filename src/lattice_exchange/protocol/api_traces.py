"""Wire types of requests' traces."""

from typing import Literal

import msgspec

REQUEST_ID_HEADER = "X-Request-ID"
TRACE_PARENT_HEADER = "traceparent"
REQUEST_ID_PATTERN = r"\A[0-9A-Za-z_-]{8,64}\Z"

AttributeValue = str | float
SpanKind = Literal["work", "queue", "remote"]
"""`queue` waits for a busy resource, and `remote` for a store, another node or a clinic."""


class TraceSpan(msgspec.Struct, frozen=True, omit_defaults=True):
    """One step of a request.

    Attributes:
        depth: 0 for the request. A span's parent is the last earlier one with a lower depth.
        offset_seconds: From the start of the request.
        critical_seconds: How long the request waited for this span and for none of its children.
    """

    name: str
    kind: SpanKind
    depth: int
    offset_seconds: float
    duration_seconds: float
    critical_seconds: float
    attributes: dict[str, AttributeValue] = {}


class RequestSummary(msgspec.Struct, frozen=True):
    """One line of the access log.

    Attributes:
        request_id: Shared by all attempts of one call of the SDK.
        trace_id: That of the caller's `traceparent`, if it sent one.
        route: The method and the path's template. It is empty if no route matched.
        status: 499 if the caller left before the response.
        duration_seconds: Until the response. A payment's spans continue until it is settled.
        code: That of the `ErrorResponse`.
    """

    request_id: str
    trace_id: str
    node_id: str
    started_at: float
    route: str
    status: int
    duration_seconds: float
    party_id: str | None = None
    code: str | None = None


class Trace(msgspec.Struct, frozen=True):
    """A request, and its spans in all processes."""

    request: RequestSummary
    spans: list[TraceSpan]

    @property
    def dominant_span(self) -> TraceSpan:
        """The span for which the request waited longest."""
        return max(self.spans, key=lambda span: span.critical_seconds)


class TraceList(msgspec.Struct, frozen=True):
    """Traces, newest first. Those of the nodes at `unreachable_urls` are missing."""

    traces: list[Trace]
    unreachable_urls: list[str] = []
