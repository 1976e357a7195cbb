"""Prometheus metrics of one exchange node. No label identifies a party."""

from contextlib import AbstractContextManager

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    ProcessCollector,
    Summary,
)

_LATENCY_BUCKETS_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 120)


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
        self.quote_stage_seconds = Summary(
            "lattice_quote_stage_seconds",
            "Time in each stage of a quote.",
            ["stage"],
            registry=self.registry,
        )
        self.quotes = Counter(
            "lattice_quotes", "Quotes issued.", ["status"], registry=self.registry
        )
        self.worker_restarts = Counter(
            "lattice_worker_restarts", "Worker processes replaced.", registry=self.registry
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

    def time_quote_stage(self, stage: str) -> AbstractContextManager[object]:
        """Record the duration of the context under `stage`."""
        return self.quote_stage_seconds.labels(stage).time()

    def _create_histogram(self, name: str, description: str, label_names: list[str]) -> Histogram:
        return Histogram(
            f"lattice_{name}",
            description,
            label_names,
            buckets=_LATENCY_BUCKETS_SECONDS,
            registry=self.registry,
        )
