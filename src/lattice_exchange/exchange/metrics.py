"""Prometheus metrics of one exchange node. No label identifies a party."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    Metric,
    ProcessCollector,
)
from prometheus_client.core import CounterMetricFamily
from prometheus_client.registry import Collector

from lattice_exchange.protocol.api_traces import TraceSpan

_LATENCY_BUCKETS_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 120)
_LOOP_SAMPLE_INTERVAL_SECONDS = 0.25


class _SpanSeconds(Collector):
    """Sums in a dictionary, because a labelled `Counter` would take a lock for each span."""

    def __init__(self) -> None:
        self.seconds = defaultdict[tuple[str, str, str], float](float)

    def collect(self) -> Iterator[Metric]:
        description = "Time that requests waited for a span, and for none of its children."
        family = CounterMetricFamily(
            "lattice_span_seconds", description, labels=["route", "span", "kind"]
        )
        for labels, seconds in self.seconds.items():
            family.add_metric(labels, seconds)
        yield family


class NodeMetrics:
    """The node's collectors. Other components may add theirs to `registry`."""

    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        self.request_seconds = self._create_histogram(
            "http_request_seconds", "HTTP request latency.", ["method", "route", "status"]
        )
        self.job_seconds = self._create_histogram(
            "worker_job_seconds", "Time that a job ran in a worker.", ["function"]
        )
        self.queue_seconds = self._create_histogram(
            "worker_queue_seconds", "Time that a job waited for a worker.", ["function"]
        )
        self.loop_delay_seconds = self._create_histogram(
            "event_loop_delay_seconds", "How late the node's event loop runs a timer.", []
        )
        self._span_seconds = _SpanSeconds()
        self.registry.register(self._span_seconds)
        self.unwritten_log_lines = Counter(
            "lattice_unwritten_log_lines",
            "Lines of the request logs that the disk has refused.",
            registry=self.registry,
        )
        self.quotes = Counter(
            "lattice_quotes", "Quotes issued.", ["status"], registry=self.registry
        )
        self.predictions = Counter(
            "lattice_market_predictions",
            "Valuations, by whether the node's cache had predicted their inputs.",
            ["outcome"],
            registry=self.registry,
        )
        self.worker_restarts = Counter(
            "lattice_worker_restarts", "Worker processes replaced.", registry=self.registry
        )
        self.interrupted_jobs = Counter(
            "lattice_interrupted_jobs",
            "Valuations whose caller had left, and whose worker was replaced for a waiting job.",
            registry=self.registry,
        )
        self.queued_jobs = Gauge(
            "lattice_queued_jobs", "Jobs that wait for a worker.", registry=self.registry
        )
        self.profile_cache_bytes = Gauge(
            "lattice_profile_cache_bytes", "Size of the cached profiles.", registry=self.registry
        )
        self.profile_loads = Counter(
            "lattice_profile_loads",
            "Profiles that entered the cache.",
            ["source"],
            registry=self.registry,
        )
        self.cached_profiles = Gauge(
            "lattice_cached_profiles", "Sellers in the market index.", registry=self.registry
        )

    def record_job(self, function_name: str, queue_seconds: float, run_seconds: float) -> None:
        """Record one finished worker job."""
        self.queue_seconds.labels(function_name).observe(queue_seconds)
        self.job_seconds.labels(function_name).observe(run_seconds)

    def record_spans(self, route: str, spans: Iterable[TraceSpan]) -> None:
        """Add the critical path of one request for `route`."""
        seconds = self._span_seconds.seconds
        for span in spans:
            name = span.name if span.depth else "request"
            seconds[route, name, span.kind] += span.critical_seconds

    async def measure_loop_delay(self) -> None:
        """Sample `loop_delay_seconds` until cancelled."""
        while True:
            due_at = time.monotonic() + _LOOP_SAMPLE_INTERVAL_SECONDS
            await asyncio.sleep(_LOOP_SAMPLE_INTERVAL_SECONDS)
            self.loop_delay_seconds.observe(max(time.monotonic() - due_at, 0.0))

    def _create_histogram(self, name: str, description: str, label_names: list[str]) -> Histogram:
        return Histogram(
            f"lattice_{name}",
            description,
            label_names,
            buckets=_LATENCY_BUCKETS_SECONDS,
            registry=self.registry,
        )
