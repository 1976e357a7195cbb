"""The steps of preparing a directory, and of running its workload."""

import asyncio
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

from benchmarks.load.harness import (
    aging,
    checks,
    deployment,
    enrollment,
    impairment,
    links,
    load,
    sample,
)
from benchmarks.load.harness.observer import observe_market
from benchmarks.load.harness.records import (
    LedgerCheck,
    Period,
    Purchase,
    append_record,
    iterate_records,
)
from benchmarks.load.harness.setup import Host, get_core_count
from benchmarks.load.harness.traffic import plan_sessions
from lattice_exchange.simulation.cluster import processes
from lattice_exchange.simulation.market_directory import format_seller_id

FAULT_ACTIONS = {
    "kill": lambda _, record: processes.kill_processes([record]),
    "start": deployment.restart_process,
    "pause": lambda _, record: impairment.send_signal([record], signal.SIGSTOP),
    "resume": lambda _, record: impairment.send_signal([record], signal.SIGCONT),
}
# Longer than a node needs to notice a frozen seller.
_DETECTION_SECONDS = 10.0


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    """What one run does.

    Attributes:
        run_index: Seeds the traffic. A repeated index would repeat the tasks of its first run.
        periods: Sessions an hour, and seconds.
        session_seconds: Replaces the workload's.
        drain_seconds: How long after the last period requests may still be answered.
        start_time: The Unix time at which several driver hosts start.
        faults: Seconds after the start, a key of `FAULT_ACTIONS`, and a process of this host.
        sample_scope: `first-answers`, `requests` of all kinds, or also their `captured-gain`.
    """

    run_index: int
    periods: Sequence[tuple[float, float]]
    session_seconds: float | None = None
    drain_seconds: float = 600.0
    process_count: int = min(8, get_core_count())
    start_time: float | None = None
    faults: Sequence[tuple[float, str, str]] = ()
    sample_size: int = 8
    sample_scope: str = "captured-gain"


def prepare_host(host: Host) -> None:
    """Start this host's servers and parties, and wait until the whole market is piloted."""
    deployment.start_servers(host)
    if not (host.list_seller_indices() or host.list_buyer_indices()):
        return
    with host.create_operator_client() as operator:
        enrollment.publish_schema(host, operator, aging.create_first_market(host))
        if host.is_first_driver:
            enrollment.raise_daily_quotas(operator)
        enrollment.admit_buyers(host, operator)
        enrollment.enroll_sellers(host, operator)
        if host.setup.export_count:
            enrollment.publish_schema(host, operator, host.market)
            with ThreadPoolExecutor(get_core_count()) as executor:
                list(executor.map(partial(aging.age_seller, host), host.list_seller_indices()))
            enrollment.wait_for_sellers(host, host.seller_ids)
    if host.workload.day_seconds:
        processes.stop_processes(deployment.list_processes(host, "seller"))
        for index in host.list_seller_indices():
            config_file = host.get_seller_config_file(format_seller_id(index))
            proxy_url = "http://{}:{}".format(*links.get_proxy_address(host, index))
            enrollment.add_seller_settings(config_file, proxy_url=proxy_url)


def start_host(host: Host) -> None:
    """Start whatever is not running on a prepared host, and then impair its sellers."""
    deployment.start_servers(host)
    sellers = [x for x in deployment.list_processes(host, "seller") if x.id in host.seller_ids]
    if sellers and host.workload.day_seconds:
        deployment.start_harness_process(host, "links")
    for record in sellers:
        deployment.restart_process(host, record)
    running_ids = {
        x.id for x in deployment.list_processes(host, "harness") if processes.is_running(x)
    }
    if sellers and "impairment" not in running_ids:
        enrollment.wait_for_sellers(host, [record.id for record in sellers])
        deployment.start_harness_process(host, "impairment")
        time.sleep(_DETECTION_SECONDS)


def run_workload(host: Host, options: RunOptions) -> None:
    """Send this host's share of the load, then run the sample, and compare with the ledger."""
    enrollment.wait_for_sellers(host, set(host.seller_ids) - set(host.faulty_seller_ids))
    sessions = []
    with observe_market(host, options.run_index):
        if options.periods:
            send_load(host, options)
        if options.sample_size and host.is_first_driver:
            is_short = options.sample_scope == "first-answers"
            arguments = host, options.run_index, options.sample_size
            sessions = asyncio.run(sample.run_sample(*arguments, has_only_first_answers=is_short))
    _check_ledger(host, options.run_index)
    if sessions and options.sample_scope == "captured-gain":
        sample.record_captured_gains(host, options.run_index, sessions)
    for session in sessions:
        session.client.close()


def send_load(host: Host, options: RunOptions) -> None:
    """Run this host's sessions of all periods, and apply the faults meanwhile."""
    workload, buyer_count = host.workload, host.market.spec.buyer_count
    workload = replace(
        workload, session_seconds=options.session_seconds or workload.session_seconds
    )
    plans = plan_sessions(
        workload, host.seller_ids, buyer_count, options.periods, options.run_index
    )
    drivers = load.DriverProcesses(host, plans, options.run_index, options.process_count)
    start_time = end_time = options.start_time or time.time() + load.get_drawing_seconds(host)
    for rate, seconds in options.periods:
        if host.is_first_driver:
            period = Period(options.run_index, end_time, seconds, rate)
            append_record(host.results_directory, host.name, period)
        end_time += seconds

    def apply_faults() -> None:
        for seconds, action, process_id in sorted(options.faults):
            time.sleep(max(0, start_time + seconds - time.time()))
            FAULT_ACTIONS[action](host, deployment.get_process(host, process_id))

    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(apply_faults)
        drivers.run_sessions(start_time, end_time + options.drain_seconds)
        faults.result()


def _check_ledger(host: Host, run_index: int) -> None:
    """Check the purchases of all runs so far, because a restart could lose an earlier one."""
    payments, buyer_ids = [], set()
    for buyer_index in host.list_buyer_indices():
        with host.create_buyer_client(buyer_index) as client:
            buyer_ids.add(client.get_account().account_id)
            payments += client.iterate_payments()
    records = iterate_records(host.results_directory)
    purchases = [x for x in records if isinstance(x, Purchase) and x.buyer_id in buyer_ids]
    with host.create_operator_client() as operator:
        violations = checks.check_ledger(operator, purchases, payments)
    check = LedgerCheck(run_index, sum(bool(x.payment_id) for x in purchases), violations)
    append_record(host.results_directory, host.name, check)
