"""The CPU time of tracing one quote, in this design and with OpenTelemetry's SDK for each span."""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from opentelemetry.sdk.trace import TracerProvider

from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.traces.recorder import TraceRecorder
from lattice_exchange.tracing.spans import start_span

REQUEST_COUNT = 5_000


def record_spans(open_span, span_count):
    for _ in range(span_count // 3):
        with open_span("quote.stage"), open_span("store.batch"), open_span("store.replica"):
            pass


async def time_recorder(span_count, slow_request_seconds):
    """It includes the access log, the metrics and the thread that writes the files."""
    with tempfile.TemporaryDirectory() as directory:
        traces = TraceRecorder("node", Path(directory), NodeMetrics(), slow_request_seconds)
        started_at = time.process_time()
        for index in range(REQUEST_COUNT):
            with traces.trace_request("", "") as outcome:
                outcome.status = 200
                record_spans(lambda name: start_span(name, address="host:1"), span_count)
            if index % 100 == 0:
                await traces.flush_traces()
        return (time.process_time() - started_at) / REQUEST_COUNT


def time_sdk(span_count):
    """Only the spans, which no processor receives."""
    start = TracerProvider().get_tracer("benchmark").start_as_current_span
    started_at = time.process_time()
    for _ in range(REQUEST_COUNT):
        with start("request"):
            record_spans(lambda name: start(name, attributes={"address": "host:1"}), span_count)
    return (time.process_time() - started_at) / REQUEST_COUNT


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spans", type=int, default=15)
    span_count = parser.parse_args().spans
    for _ in range(3):
        fast, slow = (asyncio.run(time_recorder(span_count, limit)) for limit in (600, 0))
        sdk = time_sdk(span_count)
        print(f"ms a request: fast {1e3 * fast:.3f}, slow {1e3 * slow:.3f}, SDK {1e3 * sdk:.3f}")


if __name__ == "__main__":
    main()
