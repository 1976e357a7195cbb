"""Sends traces to an OpenTelemetry collector, with OTLP over HTTP."""

from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import SpanContext, SpanKind, Status, StatusCode, TraceFlags

from lattice_exchange import __version__
from lattice_exchange.protocol.api_traces import AttributeValue, Trace

_MAX_QUEUED_SPAN_COUNT = 32_768
_EXPORT_DELAY_MILLISECONDS = 1_000
_EXPORT_TIMEOUT_SECONDS = 2.0
_SCOPE = InstrumentationScope("lattice_exchange", __version__)


class TraceExporter:
    """Exports from the SDK's own thread, which drops spans while the collector is behind."""

    def __init__(self, endpoint: str, node_id: str) -> None:
        self._processor = BatchSpanProcessor(
            OTLPSpanExporter(endpoint, timeout=_EXPORT_TIMEOUT_SECONDS),
            max_queue_size=_MAX_QUEUED_SPAN_COUNT,
            schedule_delay_millis=_EXPORT_DELAY_MILLISECONDS,
        )
        self._id_generator = RandomIdGenerator()
        self._resource = Resource.create(
            {
                "service.name": "lattice-exchange",
                "service.version": __version__,
                "service.instance.id": node_id,
            }
        )

    def export_trace(self, trace: Trace, caller: SpanContext | None) -> None:
        """Queue the spans of `trace`, as descendants of `caller`."""
        request, ancestors = trace.request, [caller]
        trace_id, flags = int(request.trace_id, 16), TraceFlags(TraceFlags.SAMPLED)
        for span in trace.spans:
            context = SpanContext(trace_id, self._id_generator.generate_span_id(), False, flags)
            ancestors[span.depth + 1 :] = [context]
            attributes: dict[str, AttributeValue] = {
                **{f"lattice.{name}": value for name, value in span.attributes.items()},
                "lattice.kind": span.kind,
                "lattice.critical_seconds": span.critical_seconds,
            }
            kind = SpanKind.CLIENT if span.kind == "remote" else SpanKind.INTERNAL
            has_failed = "error" in span.attributes
            if not span.depth:
                kind, has_failed = SpanKind.SERVER, request.status >= 500
                method, _, route = request.route.partition(" ")
                attributes |= {
                    "lattice.request_id": request.request_id,
                    "http.request.method": method,
                    "http.route": route,
                    "http.response.status_code": request.status,
                }
            start_time = round(request.started_at * 1e9) + round(span.offset_seconds * 1e9)
            self._processor.on_end(
                ReadableSpan(
                    span.name,
                    context,
                    ancestors[span.depth],
                    self._resource,
                    attributes,
                    kind=kind,
                    status=Status(StatusCode.ERROR if has_failed else StatusCode.UNSET),
                    start_time=start_time,
                    end_time=start_time + round(span.duration_seconds * 1e9),
                    instrumentation_scope=_SCOPE,
                )
            )

    def close(self) -> None:
        """Export the queued spans. It blocks."""
        self._processor.shutdown()  # type: ignore[no-untyped-call]
