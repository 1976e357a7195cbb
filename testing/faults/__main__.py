"""A fault run on this machine, and the steps of one on separate machines. See README.md."""

import asyncio
import itertools
import json
import signal
from contextlib import aclosing, closing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
import uvloop

from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.truth_cache import TruthCache
from testing.faults import deployment, local_run, quote_accuracy
from testing.faults.availability import format_worst_runs, measure_availability
from testing.faults.checker import check_history
from testing.faults.history import (
    HISTORY_FILE_NAME,
    FaultRecord,
    History,
    append_fault,
    read_clock,
    read_faults,
    read_history,
)
from testing.faults.injector import Injector
from testing.faults.layout import Layout
from testing.faults.quote_load import create_large_task
from testing.faults.quote_processes import QuoteProcesses, read_quote_samples
from testing.faults.report import print_violations, summarize_history
from testing.faults.schedule import (
    NODE_AND_SELLER_FAULTS,
    OBJECT_FAULTS,
    REPLICA_FAULTS,
    SINGLE_SITE_FAULTS,
    Fault,
    iterate_faults,
    schedule_faults,
    schedule_overlapping_faults,
)
from testing.faults.workload import Workload, WorkloadOptions
from testing.markets import generate_test_market

CRASH_TIMEOUT_SECONDS = 5.0
# Saturated periods repeat while warmer caches still raise the rate by this factor.
MIN_WARM_UP_GAIN = 1.05
# Every machine must have found the leader before any of them applies the fault.
LEAD_SECONDS = 0.5

MarketOption = Annotated[Path, typer.Option(envvar="FAULTS_MARKET", resolve_path=True)]
StateOption = Annotated[Path, typer.Option(envvar="FAULTS_STATE", resolve_path=True)]
FaultLogOption = Annotated[Path, typer.Option(envvar="FAULTS_LOG")]
HostsOption = Annotated[str, typer.Option(help="Host names, separated by commas.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


@app.command("local")
def run_locally(
    run_directory: Path,
    clock_offset_seconds: Annotated[
        int, typer.Option(help="One node's clock is behind by this much, and the other's ahead.")
    ] = 3_600,
    seed: int = 0,
) -> None:
    """Check two nodes and three replicas under each kind of fault that one machine allows."""
    market = generate_test_market(run_directory / "market", seller_count=6, buyer_count=5)
    options = local_run.build_cluster_options(
        market,
        node_count=2,
        clock_offsets_seconds=(-clock_offset_seconds, clock_offset_seconds),
        replica_count=3,
        worker_count=1,
    )
    kinds = local_run.list_local_kinds(REPLICA_FAULTS | OBJECT_FAULTS | NODE_AND_SELLER_FAULTS)
    faults = itertools.islice(iterate_faults(kinds, seed), len(kinds))
    workload = replace(local_run.LOCAL_WORKLOAD, seed=seed)
    with LocalCluster(market.root, run_directory / "state", options) as cluster:
        asyncio.run(local_run.record_history(cluster, workload, faults))
    check_run(cluster.state_directory)


@app.command("create-keys")
def create_keys(directory: Path) -> None:
    """Write the keys that `deploy` needs on every machine."""
    deployment.create_shared_keys(directory)


@app.command("deploy")
def deploy_host(
    host: str,
    market: MarketOption,
    state: StateOption,
    keys: Annotated[Path, typer.Option()],
    client: Annotated[str, typer.Option()],
    replicas: HostsOption,
    nodes: HostsOption,
    sellers: HostsOption,
) -> None:
    """Configure and start this machine's processes. On the client's, also open the market."""
    layout = Layout(host, client, replicas.split(","), nodes.split(","), sellers.split(","))
    deployment.configure_host(layout, MarketDirectory(market), keys, state)
    start_processes(market, state)
    if host == client:
        deployment.open_market(deployment.open_host(market, state))


@app.command("start")
def start_processes(market: MarketOption, state: StateOption) -> None:
    """Start those of this machine's processes that are not running, as after a power loss."""
    cluster = deployment.open_host(market, state)
    for record in cluster.state.processes:
        cluster.start_process(record.id)


@app.command("save-disks")
def save_disks(market: MarketOption, state: StateOption) -> None:
    """Take the snapshots that the `old_disk` faults restore. This pauses each process briefly."""
    Injector(deployment.open_host(market, state), print, CRASH_TIMEOUT_SECONDS).save_disks()


@app.command("load")
def run_load(
    run_directory: Path,
    market: MarketOption,
    state: StateOption,
    seed: int = 0,
    purchase_rate: float = 6.0,
    load_share: Annotated[float, typer.Option(help="Of the measured peak quote rate.")] = 0.8,
    caller_count: Annotated[int, typer.Option(help="Callers that saturate the nodes.")] = 200,
    process_count: Annotated[int, typer.Option(help="Processes that request quotes.")] = 3,
    peak_seconds: Annotated[float, typer.Option(help="The length of a saturated period.")] = 15.0,
) -> None:
    """Measure the peak quote rate, and send traffic until SIGTERM. Then read the final state."""
    cluster = deployment.open_host(market, state)
    create_large_task(cluster)

    async def send_quotes() -> None:
        rates: list[float] = []
        while len(rates) < 3 or rates[-1] > MIN_WARM_UP_GAIN * max(rates[:-1]):
            rates.append(await processes.measure_throughput(caller_count, peak_seconds))
        # The processes start their first period at different times.
        rate = load_share * max(rates[1:])
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, processes.stop_event.set)
        print(json.dumps({"saturated_rates": rates, "offered_rate": rate}), flush=True)
        await processes.send_quotes(rate, run_directory)
        final_rate = await processes.measure_throughput(caller_count, peak_seconds)
        print(json.dumps({"final_saturated_rate": final_rate}), flush=True)

    async def record_history() -> None:
        options = WorkloadOptions(seed, purchase_rate, quote_rate=purchase_rate)
        workload = Workload(cluster, options, run_directory / HISTORY_FILE_NAME)
        async with aclosing(workload):
            await workload.prepare_market()
            async with workload.generate_load():
                await send_quotes()
            await workload.read_history()

    with closing(QuoteProcesses(cluster, seed, process_count)) as processes:
        uvloop.run(record_history())


@app.command("inject")
def inject_faults(
    market: MarketOption,
    state: StateOption,
    fault_log: FaultLogOption,
    start_time: Annotated[float, typer.Option(help="Unix seconds; the same on every machine.")],
    kinds: Annotated[list[str] | None, typer.Argument(help="Default: all but the sites'.")] = None,
    cycle_count: Annotated[int, typer.Option(help="Faults of each kind.")] = 1,
    seed: int = 0,
    overlap: Annotated[bool, typer.Option(help="Add concurrent node and seller faults.")] = False,
) -> None:
    """Follow the seeded schedule. This sets the machine's clock and routes, and fills its disk."""
    cluster, layout = deployment.open_host(market, state), deployment.read_layout(state)
    injector = Injector(cluster, partial(append_fault, fault_log), CRASH_TIMEOUT_SECONDS, layout)
    build_schedule = schedule_overlapping_faults if overlap else schedule_faults
    schedule = build_schedule(kinds or list(SINGLE_SITE_FAULTS), cycle_count, seed)

    async def inject_later(offset_seconds: float, fault: Fault) -> None:
        await asyncio.sleep(start_time + offset_seconds - LEAD_SECONDS - read_clock())
        await injector.inject_fault(fault, start_time + offset_seconds)

    async def run_schedule() -> None:
        await asyncio.gather(*itertools.starmap(inject_later, schedule))

    asyncio.run(run_schedule())


@app.command("mark")
def mark_fault(kind: str, start_time: float, end_time: float, fault_log: FaultLogOption) -> None:
    """Record a fault that another tool applied. A `kind` that ends in `_leader` hit the leader."""
    record = FaultRecord(
        fault_id=f"{kind}-{start_time}",
        kind=kind,
        target="",
        start=start_time,
        end=end_time,
        hits_leader=kind.endswith("_leader"),
    )
    append_fault(fault_log, record)


@app.command("report")
def report_availability(run_directories: list[Path]) -> None:
    """Print the quotes' worst figures for each kind of fault, over all runs."""
    results = []
    for directory in run_directories:
        samples = read_quote_samples(directory)
        results += measure_availability(samples, _read_fault_logs(directory))
    print(format_worst_runs(results))


@app.command("check")
def check_run(run_directory: Path) -> None:
    """Print the figures and violations of a run. The exit status is 1 if there is a violation."""
    history = _read_run(run_directory)
    print(json.dumps(summarize_history(history), indent=1))
    raise typer.Exit(print_violations(check_history(history)))


@app.command("compare-quotes")
def compare_quotes(
    run_directory: Path,
    market: MarketOption,
    truth_cache: Annotated[Path, typer.Option()],
    mix_count: int = 40,
) -> None:
    """Compare the quotes issued during faults with fault-free quotes and with real training."""
    history = _read_run(run_directory)
    print(json.dumps(quote_accuracy.compare_with_fault_free_quotes(history)), flush=True)
    truth = TruthCache(MarketDirectory(market), truth_cache)
    print(json.dumps(quote_accuracy.compare_with_training(history, truth, mix_count)))


def _read_fault_logs(run_directory: Path) -> list[FaultRecord]:
    return [record for path in run_directory.glob("*.jsonl") for record in read_faults(path)]


def _read_run(run_directory: Path) -> History:
    history = read_history(run_directory / HISTORY_FILE_NAME)
    history.faults += _read_fault_logs(run_directory)
    return history


if __name__ == "__main__":
    app()
