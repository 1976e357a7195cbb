"""Formats the records of all hosts as Markdown. The last lines have the headline figures."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from benchmarks.load.harness import checks, limits, records, usage
from benchmarks.load.harness.observer import METRIC_TITLES
from benchmarks.load.harness.records import Request
from benchmarks.load.harness.sample import BASELINE_SECONDS, IDLE_SECONDS
from benchmarks.load.harness.setup import ONLY_HOST_NAME, Host
from benchmarks.load.markets.reference_scores import compute_captured_gain

QUOTE_KINDS = ("mix", "search", "budget", "target", "simulated")
_KINDS = (
    *("first_answer", *limits.FIRST_ANSWER_STEPS, *QUOTE_KINDS),
    *("payment", "slow_seller_payment", "delivery", "deletion"),
)
_LISTED_ITEM_COUNT = 8
# Servers that use more before the sample are still working, for example on abandoned requests.
_MAX_IDLE_CORE_COUNT = 2.0


class Report:
    """The figures of one prepared directory. `run_index` selects a run, or None the enrollment."""

    def __init__(self, host: Host, results_directory: Path, run_index: int | None) -> None:
        self._host, self._run_index = host, run_index
        self._records = defaultdict(list)
        for record in records.iterate_records(results_directory):
            if getattr(record, "run_index", run_index) == run_index:
                self._records[type(record)].append(record)
        self._host_samples = usage.group_samples(self._records[records.HostSample], "host_name")
        self._hosts = usage.CounterHistory(self._host_samples)
        self._nodes = usage.CounterHistory(
            usage.group_samples(self._records[records.NodeSample], "api_url")
        )
        self._requests = self._records[Request]
        spec, population = host.market.spec, host.market.population
        self._market = limits.MarketShape(
            population.width, population.class_count, spec.seller_count, spec.reference_row_count
        )
        rates = [item.flops_per_second for item in self._records[records.Processor]]
        self._flops_per_second = float(np.mean(rates or [math.nan]))
        self._headlines: list[str] = []
        layout = host.setup.layout
        self._has_all_servers = (
            ONLY_HOST_NAME in self._host_samples
            or self._host_samples.keys() >= {*layout.node_hosts, *layout.replica_hosts}
        )

    def count_violations(self) -> Counter[str]:
        """Return the number of wrong answers of each kind."""
        violations = Counter(f"{x.kind}:{name}" for x in self._requests for name in x.violations)
        changes = self._records[records.CommitmentChange]
        violations.update(checks.check_commitments(self._requests, changes))
        violations.update(
            x for check in self._records[records.LedgerCheck] for x in check.violations
        )
        return violations

    def format_text(self) -> str:
        """Return all sections that have records."""
        sections = []
        if self._run_index is None:
            sections += self._iterate_enrollment_sections()
        else:
            sections += self._iterate_load_sections()
            sections += self._iterate_sample_sections()
            sections += [self._describe_checks(), "\n".join(self._headlines)]
        return "\n\n".join(filter(None, sections))

    def describe_setup(self) -> str:
        """Return the sizes of the market and of the exchange."""
        host, spec = self._host, self._host.market.spec
        layout = host.setup.layout
        names = ", ".join({item.name for item in self._records[records.Processor]})
        return (
            f"`{host.setup.workload_name}`: {spec.seller_count} sellers of {spec.seller_rows[0]:,} "
            f"to {spec.seller_rows[1]:,} rows ({host.market.seller_row_counts.sum() / 1e6:.1f} "
            f"million), {spec.buyer_count} buyers, {len(layout.node_hosts)} nodes of "
            f"{layout.worker_count} workers. {names}, {self._flops_per_second / 1e9:.0f} GFLOP/s "
            "a core."
        )

    def _iterate_enrollment_sections(self) -> Iterator[str]:
        times = defaultdict(dict)
        for event in self._records[records.SellerEvent]:
            times[event.event].setdefault(event.seller_id, event.time)
        start_time, rows = min(times["started"].values()), []
        for name in (x for x in ("started", "listed", "piloted") if x in times):
            seller_times = times[name]
            seconds = np.percentile(list(seller_times.values()), [50, 90, 100]) - start_time
            last_id = max(seller_times, key=seller_times.__getitem__)
            row_count = self._host.market.seller_row_counts[int(last_id[1:])]
            started_seconds = times["started"][last_id] - start_time
            last = f"{row_count:,} rows, started at {started_seconds:.0f} s"
            rows.append([name, *(f"{value:.0f}" for value in seconds), last])
        yield _format_table(["Sellers", "Half, s", "90%", "Last", "The last one"], rows)
        if rejected_count := len(times["rejected"]):
            yield f"Rejected sellers, which the traffic omits: {rejected_count}."
        end_times = np.percentile(list(times["piloted"].values()), [90, 100])
        yield "Until 90% were piloted:"
        yield self._format_hosts(start_time, end_times[0])
        yield f"CPU seconds: {self._format_roles(start_time, end_times[1], 1)}."

    def _iterate_load_sections(self) -> Iterator[str]:
        periods = self._records[records.Period]
        requests = [request for request in self._requests if request.phase == "load"]
        if not requests:
            return
        for period in periods:
            start_time, end_time = period.started_at, period.started_at + period.duration_seconds
            # A session's quotes belong to the period in which the session started.
            indices = {
                x.session_index
                for x in requests
                if x.kind == "first_answer" and start_time <= x.scheduled_at < end_time
            }
            rate, seconds = period.sessions_per_hour, period.duration_seconds
            yield f"**{rate:,.0f} sessions an hour for {seconds:.0f} s**"
            yield self._format_requests([x for x in requests if x.session_index in indices])
            yield self._format_hosts(start_time, end_time)
            yield self._format_node_seconds(start_time, end_time)
        start_time, end_time = periods[0].started_at, max(x.finished_at for x in requests)
        yield _format_minutes(requests, start_time)
        lags = [request.send_lag_seconds for request in requests]
        answer_count = sum(x.kind == "first_answer" and not x.is_miss for x in requests)
        yield (
            f"CPU seconds for each answered session, until the last answer: "
            f"{self._format_roles(start_time, end_time, max(1, answer_count))}. "
            f"The driver's send lag had a p99 of {np.percentile(lags, 99):.2f} s."
        )
        self._add_load_headlines(requests, periods[-1])

    def _add_load_headlines(self, requests: Sequence[Request], period: records.Period) -> None:
        start_time, end_time = period.started_at, period.started_at + period.duration_seconds
        for title, kinds in (("First answers", ["first_answer"]), ("Further quotes", QUOTE_KINDS)):
            selected = [x for x in requests if x.kind in kinds]
            sent = [x for x in selected if start_time <= x.scheduled_at < end_time]
            count = sum(not x.is_miss and start_time <= x.finished_at < end_time for x in selected)
            self._headlines.append(
                f"{title} an hour, last period: {3_600 * count / period.duration_seconds:.0f} "
                f"of {3_600 * len(sent) / period.duration_seconds:.0f} offered, "
                f"p99 {_format_p99(sent)} s"
            )

    def _format_requests(self, requests: Sequence[Request]) -> str:
        rows = []
        for kind in _KINDS:
            if not (selected := [request for request in requests if request.kind == kind]):
                continue
            answered = [request for request in selected if not request.is_miss]
            latencies = [request.latency_seconds for request in answered] or [math.nan]
            rows.append(
                [
                    kind,
                    f"{len(selected)}; {len(selected) - len(answered)}",
                    "; ".join(f"{x:.3g}" for x in np.percentile(latencies, [50, 90, 99, 100])),
                    self._describe_limit(kind, requests),
                    _describe_slowest(answered),
                ]
            )
        headings = ["Request", "Sent; missed", "p50; p90; p99; last, s"]
        return _format_table([*headings, "Limit: GFLOP; MB; round trips", "The slowest 1%"], rows)

    def _describe_limit(self, kind: str, requests: Sequence[Request]) -> str:
        flops = megabytes = 0.0
        for step in limits.FIRST_ANSWER_STEPS if kind == "first_answer" else [kind]:
            if selected := [request for request in requests if request.kind == step]:
                flops += np.mean([limits.count_flops(x, self._market) for x in selected])
                megabytes += (
                    np.mean([limits.count_sent_bytes(x, self._market) for x in selected]) / 1e6
                )
        return (
            f"{flops / 1e9:.3g}; {megabytes:.0f}; {limits.count_round_trips(kind)}" if flops else ""
        )

    def _format_hosts(self, start_time: float, end_time: float) -> str:
        rows, seconds = [], end_time - start_time
        states = ("computing", "kernel", "disk_wait", "stolen", "idle")
        for name, increases in sorted(self._hosts.get_increases(start_time, end_time).items()):
            samples = [x for x in self._host_samples[name] if start_time <= x.time <= end_time]
            if not samples:
                continue
            total = sum(increases[f"cpu.{state}"] for state in states)
            roles = {x[5:]: y / seconds for x, y in increases.items() if x.startswith("role.")}
            rows.append(
                [
                    f"{name} ({samples[0].core_count})",
                    "; ".join(f"{100 * increases[f'cpu.{x}'] / total:.0f}" for x in states),
                    _format_largest(roles, "{:.1f}"),
                    "; ".join(
                        f"{increases[x] / seconds / 1e6:.0f}"
                        for x in ("sent_bytes", "written_bytes")
                    ),
                    f"{max(x.used_memory_bytes for x in samples) / 2**30:.0f}; "
                    f"{min(x.free_disk_bytes for x in samples) / 2**30:.0f}",
                ]
            )
        headings = ["Host (cores)", "Computing; kernel; disk wait; stolen; idle, %", "Busy cores"]
        headings += ["Sent; written, MB/s", "Memory; free disk, GiB"]
        return _format_table(headings, rows) if rows else ""

    def _format_node_seconds(self, start_time: float, end_time: float) -> str:
        rates = defaultdict(dict)
        for key, seconds in self._nodes.get_total_increase(start_time, end_time).items():
            name, _, labels = key.partition(" ")
            rates[METRIC_TITLES[name]][labels] = seconds / (end_time - start_time)
        lines = [f"- {name}: {_format_largest(x, '{:.2f}')}" for name, x in sorted(rates.items())]
        return "\n".join(["Mean number in progress, on all nodes:", "", *lines])

    def _format_roles(self, start_time: float, end_time: float, divisor: int) -> str:
        increases = self._hosts.get_total_increase(start_time, end_time)
        roles = {x[5:]: y / divisor for x, y in increases.items() if x.startswith("role.")}
        return _format_largest(roles, "{:.1f}")

    def _iterate_sample_sections(self) -> Iterator[str]:
        requests = [request for request in self._requests if request.phase == "sample"]
        if not requests:
            return
        idle_end_time = min(request.scheduled_at for request in requests) - IDLE_SECONDS / 2
        idle = self._hosts.get_total_increase(idle_end_time - BASELINE_SECONDS, idle_end_time)
        idle_rates = usage.get_server_seconds(idle) / BASELINE_SECONDS
        if not self._has_all_servers:
            yield "CPU seconds need the results of every node and replica: see `report --results`."
            idle_rates *= math.nan
        elif (core_count := idle_rates.sum()) > _MAX_IDLE_CORE_COUNT:
            yield f"No CPU seconds: the servers used {core_count:.1f} cores before the sample."
            idle_rates *= math.nan
        steps, rows, cpu_seconds = defaultdict(list), [], {}
        for request in requests:
            is_purchase = request.kind.endswith(("payment", "delivery", "renewal"))
            steps["purchase" if is_purchase else request.kind].append(request)
        for kind, selected in steps.items():
            # The window reaches into the pauses, for work that follows an answer.
            start_time = min(request.scheduled_at for request in selected) - IDLE_SECONDS / 4
            end_time = max(request.finished_at for request in selected) + IDLE_SECONDS * 3 / 4
            seconds = usage.get_server_seconds(self._hosts.get_total_increase(start_time, end_time))
            counted = [
                request for request in selected if request.kind not in ("delivery", "renewal")
            ]
            answer_count = sum(not request.is_miss for request in counted)
            seconds = (seconds - idle_rates * (end_time - start_time)) / (answer_count or math.nan)
            cpu_seconds[kind] = seconds.sum()
            flops = np.mean([limits.count_flops(request, self._market) for request in counted])
            rows.append(
                [
                    kind,
                    f"{len(counted)}; {len(counted) - answer_count}",
                    f"{np.median([request.latency_seconds for request in selected]):.3g}",
                    "{:.3g}; {:.2f}".format(*seconds),
                    f"{flops / self._flops_per_second:.2g}" if flops else "",
                ]
            )
        yield f"**One kind at a time.** The idle use of {idle_rates.sum():.2f} cores is deducted."
        headings = ["Request", "Sent; missed", "p50, s", "CPU s: nodes; replicas", "Limit, CPU s"]
        yield _format_table(headings, rows)
        if gains := self._records[records.CapturedGain]:
            yield self._describe_gains(gains)
        total = sum(cpu_seconds.get(kind, math.nan) for kind in limits.FIRST_ANSWER_STEPS)
        self._headlines.append(f"CPU seconds per first answer: {total:.2f}")

    def _describe_gains(self, gains: Sequence[records.CapturedGain]) -> str:
        delivered = [x.free if x.delivered is None else x.delivered for x in gains]
        ratio = compute_captured_gain(delivered, [x.free for x in gains], [x.pooled for x in gains])
        sold = [gain for gain in gains if gain.delivered is not None]
        self._headlines.append(
            f"Captured gain: {ratio:.2f}, with {len(sold)} of {len(gains)} tasks sold, and "
            f"{sum(x.delivered < x.free for x in sold)} of those below the free model"
        )
        rows = [
            [
                x.model_kind,
                *("no sale" if y is None else f"{y:.1f}" for y in (x.free, x.delivered, x.pooled)),
            ]
            for x in gains
        ]
        return _format_table(["Test scores", "Free", "Delivered", "Pooled"], rows)

    def _describe_checks(self) -> str:
        misses = [x for x in self._requests if x.is_miss and x.kind != "first_answer"]
        messages = {f"{x.kind}:{x.outcome}": x.message for x in misses}
        counts = Counter(f"{request.kind}:{request.outcome}" for request in misses)
        lines = [f"- Missed {x} {count} times. {messages[x]}" for x, count in counts.most_common()]
        ledger_checks = self._records[records.LedgerCheck]
        payments = sum(check.payment_count for check in ledger_checks) if ledger_checks else "No"
        violations = dict(self.count_violations()) or "none"
        lines.append(
            f"- {len(self._requests)} requests were checked. {payments} confirmed payments were "
            f"compared with the ledger. Wrong answers: {violations}."
        )
        return "\n".join(lines)


def _format_minutes(requests: Sequence[Request], start_time: float) -> str:
    lines = []
    for title, kinds in (("first answers", ["first_answer"]), ("further quotes", QUOTE_KINDS)):
        minutes = defaultdict(list)
        for request in (request for request in requests if request.kind in kinds):
            minutes[int((request.scheduled_at - start_time) // 60)].append(request)
        values = (_format_p99(minutes[index]) for index in range(max(minutes, default=-1) + 1))
        lines.append(f"- Each minute's p99 of {title}, s: {', '.join(values)}")
    return "\n".join(lines)


def _format_p99(requests: Sequence[Request]) -> str:
    """A miss counts as infinitely slow."""
    latencies = [math.inf if x.is_miss else x.latency_seconds for x in requests]
    return f"{np.percentile(latencies, 99, method='higher'):.3g}" if latencies else "-"


def _describe_slowest(requests: Sequence[Request]) -> str:
    if not requests:
        return ""
    slowest = sorted(requests, key=lambda x: -x.latency_seconds)[: math.ceil(len(requests) / 100)]
    sizes = {
        "training rows": lambda request: request.task.train_row_count,
        "validation rows": lambda request: request.task.validation_row_count,
        "sellers": lambda request: request.seller_count,
    }
    parts = [f"{np.mean([x.task.model_kind == 'mlp' for x in slowest]):.0%} MLP"]
    for name, get_size in sizes.items():
        if mean_size := np.mean(list(map(get_size, requests))):
            parts.append(f"{np.mean(list(map(get_size, slowest))) / mean_size:.1f} × {name}")  # noqa: RUF001
    return ", ".join(parts)


def _format_largest(values: dict[str, float], template: str) -> str:
    largest = Counter(values).most_common(_LISTED_ITEM_COUNT)
    return ", ".join(f"{name} {template.format(value)}" for name, value in largest)


def _format_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (headings, ["---"] * len(headings), *rows))
