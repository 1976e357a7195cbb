"""A buyer's first answer on new training rows: an upload, a ranking and a search.

python -m benchmarks.interfaces.first_answer DIRECTORY [--features N] [--rows N ...]

DIRECTORY keeps the market and a cluster of two nodes and three replicas, for later runs with the
same --features and no more rows. Each first answer prints one JSON line. Meanwhile, /health is
requested to show stalls of the event loop, and deposits, which wait for the store and the archive.
"""

import argparse
import itertools
import json
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import httpx
import numpy as np
import psutil
from playwright.sync_api import Page

from benchmarks.interfaces.browser import launch_browser, open_console
from benchmarks.interfaces.features import BUYER_ID, click_button, run_buyer_command, submit_task
from benchmarks.load.markets.wide import WideFamily
from benchmarks.load.resources import measure_resources
from benchmarks.load.workload import read_rows
from lattice_exchange import Client, ModelSpec
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.cluster.processes import list_live_processes
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.generation import MarketSpec, generate_market

Files = dict[str, Path]


def write_market(directory: Path, width: int, row_count: int, seller_count: int) -> None:
    FAMILIES["wide"] = partial(WideFamily, width=width)
    spec = MarketSpec(
        family="wide",
        seller_count=seller_count,
        min_seller_rows=20_000,
        max_seller_rows=20_000,
        buyer_count=1,
        min_train_rows=row_count,
        max_train_rows=row_count,
    )
    generate_market(directory, spec)


def write_new_rows(cluster: LocalCluster, row_count: int, path: Path) -> None:
    """Shuffle the rows, so that no chunk equals an earlier one."""
    features, labels = read_rows(cluster.market.get_buyer_path(BUYER_ID, "train"))
    indices = np.random.default_rng().choice(len(labels), row_count, replace=False)
    np.savez(path, features=features[indices], labels=labels[indices])


def use_sdk(client: Client, files: Files, model: ModelSpec) -> Iterator[str]:
    task = client.create_task(**files, model=model)
    yield "task"
    client.rank_sellers(task)
    yield "ranking"
    client.request_quote(task, max_seller_count=2)
    yield "search"


def use_command_line(cluster: LocalCluster, files: Files, model: ModelSpec) -> Iterator[str]:
    options = [f"--{split}={path}" for split, path in files.items()]
    task = run_buyer_command(cluster, "create-task", *options, f"--model={model.kind}")
    yield "task"
    run_buyer_command(cluster, "rank", task["task_id"])
    yield "ranking"
    run_buyer_command(cluster, "quote", task["task_id"], "--max-sellers", 2)
    yield "search"


def use_console(page: Page, files: Files, model: ModelSpec) -> Iterator[str]:
    submit_task(page, files, model, name="")
    yield "task"
    page.goto(f"{page.url}?rank=true")
    yield "ranking"
    page.get_by_label("Most sellers").fill("2")
    click_button(page, "Search for the best mix", "/quotes/")
    yield "search"


def measure_seconds(cluster: LocalCluster) -> Counter[str]:
    """Return the CPU time of each role, and the elapsed time of each kind of worker job."""
    usage = measure_resources(cluster.state, cluster.state_directory)
    seconds = Counter({f"cpu_{role}": total for role, total in usage.cpu_seconds.items()})
    for process in list_live_processes(cluster.state.archivers):
        seconds["cpu_archiver"] += sum(process.cpu_times()[:2])
    for (_, kind, name), total in usage.node_seconds.items():
        seconds[f"job_{name}"] += total * (kind == "job")
    return seconds


def measure_private_mib(cluster: LocalCluster) -> float:
    """Return the memory of the nodes and their workers that the kernel cannot reclaim."""
    total_bytes = 0
    for record in cluster.state.list_processes("exchange"):
        for process in [node := psutil.Process(record.pid), *node.children(recursive=True)]:
            with suppress(psutil.Error):
                total_bytes += (memory := process.memory_info()).rss - memory.shared
    return total_bytes >> 20


def measure_call(function: Callable[[], object]) -> float:
    started_at = time.monotonic()
    function()
    return time.monotonic() - started_at


@contextmanager
def record_maxima(report: dict, probes: dict[str, tuple[Callable, float]]) -> Iterator[None]:
    """Call each probe at its interval in seconds, and add its largest result to `report`."""
    is_finished = threading.Event()

    def run_probe(name: str, probe: Callable[[], float], interval_seconds: float) -> None:
        while not is_finished.wait(interval_seconds):
            report[name] = max(report.get(name, 0), round(probe(), 3))

    with ThreadPoolExecutor() as executor:
        calls = [executor.submit(run_probe, name, *probe) for name, probe in probes.items()]
        try:
            yield
        finally:
            is_finished.set()
    for call in calls:
        call.result()


def create_probes(cluster: LocalCluster, stack: ExitStack) -> dict[str, tuple[Callable, float]]:
    operator = stack.enter_context(cluster.create_operator_client())
    http = stack.enter_context(httpx.Client(verify=create_anonymous_context(cluster.state.ca_file)))

    def request_health() -> None:
        http.get(f"{cluster.state.api_urls[0]}/health").raise_for_status()

    def record_deposit() -> None:
        operator.record_deposit(BUYER_ID, 1, idempotency_key=uuid.uuid4().hex)

    return {
        "max_health_seconds": (partial(measure_call, request_health), 0.05),
        "max_deposit_seconds": (partial(measure_call, record_deposit), 0.2),
        "max_private_mib": (partial(measure_private_mib, cluster), 0.5),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path)
    add("--features", type=int, default=768)
    add("--rows", type=int, nargs="+", default=[3_000, 30_000, 200_000])
    add("--sellers", type=int, default=2)
    add("--interfaces", nargs="+", default=["sdk", "cli", "console"])
    add("--models", nargs="+", default=["logistic_regression", "mlp"])
    add("--repeats", type=int, default=1)
    add("--no-probes", action="store_true", help="keep the probes out of the CPU times")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if not (market := directory / "market").exists():
        write_market(market, arguments.features, max(arguments.rows), arguments.sellers)
    with ExitStack() as stack:
        options = ClusterOptions(node_count=2, worker_count=6)
        cluster = stack.enter_context(LocalCluster(market, directory / "state", options))
        client = stack.enter_context(cluster.create_client(BUYER_ID))
        interfaces = {"sdk": partial(use_sdk, client), "cli": partial(use_command_line, cluster)}
        if "console" in arguments.interfaces:
            browser = stack.enter_context(launch_browser())
            page = open_console(browser, cluster, cluster.state.buyer_api_keys[BUYER_ID])
            interfaces["console"] = partial(use_console, page)
        probes = {} if arguments.no_probes else create_probes(cluster, stack)
        validation_file = cluster.market.get_buyer_path(BUYER_ID, "validation")
        files = {"train": directory / "train.npz", "validation": validation_file}
        write_new_rows(cluster, 500, files["train"])
        list(use_sdk(client, files, ModelSpec()))  # Fills the node's caches of the market.
        for row_count, kind, _, name in itertools.product(
            arguments.rows, arguments.models, range(arguments.repeats), arguments.interfaces
        ):
            write_new_rows(cluster, row_count, files["train"])
            report = {"interface": name, "rows": row_count, "model": kind}
            initial_seconds = measure_seconds(cluster)
            with record_maxima(report, probes):
                started_at = time.monotonic()
                for step in interfaces[name](files, ModelSpec(kind=kind)):
                    report[f"{step}_at"] = round(time.monotonic() - started_at, 2)
            seconds = measure_seconds(cluster) - initial_seconds
            print(json.dumps(report | {x: round(y, 2) for x, y in seconds.items()}), flush=True)


if __name__ == "__main__":
    main()
