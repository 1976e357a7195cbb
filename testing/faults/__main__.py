"""The steps of a fault run on separate machines. docs/guarantees.md gives their order."""

import asyncio
import itertools
import json
import signal
import time
from collections import Counter
from contextlib import aclosing
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
import uvloop

from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.truth_cache import TruthCache
from testing.faults import deployment, quote_accuracy
from testing.faults.checker import check_history
from testing.faults.history import (
    FaultRecord,
    append_fault,
    read_clock,
    read_faults,
    read_history,
    write_history,
)
from testing.faults.injector import Injector
from testing.faults.report import summarize_history
from testing.faults.schedule import (
    NODE_GAP_SECONDS,
    Fault,
    schedule_all_faults,
    schedule_replica_faults,
)
from testing.faults.workload import Workload, WorkloadOptions

LEADER_FAULT_KINDS = ("kill_leader", "pause_leader")
# Every machine must have found the leader before any of them applies the fault.
LEAD_SECONDS = 0.5
EXAMPLES_PER_PROMISE = 5

MarketOption = Annotated[Path, typer.Option(envvar="FAULTS_MARKET", resolve_path=True)]
StateOption = Annotated[Path, typer.Option(envvar="FAULTS_STATE", resolve_path=True)]
FaultLogOption = Annotated[Path, typer.Option(envvar="FAULTS_LOG")]
HostsOption = Annotated[str, typer.Option(help="Host names, separated by commas.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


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
    layout = deployment.Layout(client, replicas.split(","), nodes.split(","), sellers.split(","))
    deployment.configure_host(layout, host, MarketDirectory(market), keys, state)
    start_processes(market, state)
    if host == client:
        deployment.open_market(deployment.open_host(market, state))


@app.command("start")
def start_processes(market: MarketOption, state: StateOption) -> None:
    """Start those of this machine's processes that are not running, as after a power loss."""
    cluster = deployment.open_host(market, state)
    for record in cluster.state.processes:
        cluster.start_process(record.id)


@app.command("load")
def run_load(
    output_file: Path,
    market: MarketOption,
    state: StateOption,
    seed: int = 0,
    purchase_rate: float = 30.0,
    quote_rate: float = 30.0,
) -> None:
    """Send traffic until SIGTERM. Then read the final state, and write the history."""

    async def record_history() -> None:
        options = WorkloadOptions(seed, purchase_rate, quote_rate)
        async with aclosing(Workload(deployment.open_host(market, state), options)) as workload:
            await workload.prepare_market()
            stop_event = asyncio.Event()
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_event.set)
            print("The load has started.", flush=True)
            async with workload.generate_load():
                await stop_event.wait()
            write_history(output_file, await workload.read_history())

    uvloop.run(record_history())


@app.command("inject")
def inject_faults(
    market: MarketOption,
    state: StateOption,
    fault_log: FaultLogOption,
    start_time: Annotated[float, typer.Option(help="Unix seconds; the same on every machine.")],
    cycle_count: Annotated[int, typer.Option(help="Faults of each kind for the replicas.")] = 2,
    seed: int = 0,
    leader_only: Annotated[bool, typer.Option(help="Only kill and pause the leader.")] = False,
) -> None:
    """Follow the seeded schedule. This sets the machine's clock and fills its disk."""
    cluster = deployment.open_host(market, state)
    injector = Injector(cluster, partial(append_fault, fault_log), NODE_GAP_SECONDS)
    if leader_only:
        schedule = schedule_replica_faults(LEADER_FAULT_KINDS, cycle_count, seed)
    else:
        injector.save_disks()
        schedule = schedule_all_faults(cycle_count, seed)

    async def inject_later(offset_seconds: float, fault: Fault) -> None:
        await asyncio.sleep(start_time + offset_seconds - LEAD_SECONDS - read_clock())
        await injector.inject_fault(fault, start_time + offset_seconds)

    async def run_schedule() -> None:
        await asyncio.gather(*itertools.starmap(inject_later, schedule))

    asyncio.run(run_schedule())


@app.command("mark")
def mark_fault(
    kind: str,
    host: str,
    seconds: float,
    fault_log: FaultLogOption,
    start_time: Annotated[float, typer.Option(help="Unix seconds at which it was in force.")],
    minority_nodes: Annotated[str, typer.Option(help="Node indices, separated by commas.")] = "",
) -> None:
    """Record a fault that another tool has applied, and return when that tool should undo it."""
    time.sleep(max(0.0, start_time + seconds - read_clock()))
    record = FaultRecord(
        fault_id=f"{kind}-{start_time}",
        kind=kind,
        target=host,
        start=start_time,
        end=read_clock(),
        minority_node_indices=[int(index) for index in minority_nodes.split(",") if index],
    )
    append_fault(fault_log, record)


@app.command("check")
def check_run(history_file: Path, fault_logs: list[Path]) -> None:
    """Print the figures and violations of a run. The exit status is 1 if there is a violation."""
    history = _read_run(history_file, fault_logs)
    print(json.dumps(summarize_history(history), indent=1))
    counts: Counter[str] = Counter()
    for promise, message in check_history(history):
        counts[promise] += 1
        if counts[promise] <= EXAMPLES_PER_PROMISE:
            print(f"{promise}: {message}")
    print(f"violations: {dict(counts)}")
    raise typer.Exit(1 if counts else 0)


@app.command("compare-quotes")
def compare_quotes(
    history_file: Path,
    fault_logs: list[Path],
    market: MarketOption,
    truth_cache: Annotated[Path, typer.Option()],
    mix_count: int = 40,
) -> None:
    """Compare the quotes issued during faults with fault-free quotes and with real training."""
    history = _read_run(history_file, fault_logs)
    print(json.dumps(quote_accuracy.compare_with_fault_free_quotes(history)), flush=True)
    truth = TruthCache(MarketDirectory(market), truth_cache)
    print(json.dumps(quote_accuracy.compare_with_training(history, truth, mix_count)))


def _read_run(history_file: Path, fault_logs: list[Path]):
    history = read_history(history_file)
    history.faults += itertools.chain.from_iterable(map(read_faults, fault_logs))
    return history


if __name__ == "__main__":
    app()
