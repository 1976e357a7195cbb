"""Each buyer feature through the SDK, plain HTTP, the command line and the console, by input size.

python -m benchmarks.interfaces.features [SCENARIO ...]

Prints median seconds. Every repeat uses a new task, so no answer comes from a cache of results.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import httpx
import msgspec
import numpy as np
import pandas as pd
from playwright.sync_api import Page

from benchmarks.interfaces.browser import launch_browser, open_console
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import MESSAGEPACK_MEDIA_TYPE, encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.cluster.processes import list_live_processes
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.market_directory import MarketDirectory

BUYER_ID = "b0000"
MIX = ["s0000", "s0001"]
MODEL = ModelSpec(kind="mlp", l2_penalty=5.0)
SPLITS = ("train", "validation")


class Scenario(NamedTuple):
    family: str
    train_row_count: int
    validation_row_count: int
    input_width: int | None = None


SCENARIOS = {
    "usual": Scenario("dermatology", 500, 3_000),
    "ten-times": Scenario("dermatology", 5_000, 30_000),
    "256x24": Scenario("spherical", 500, 3_000),
    "6144-wide": Scenario("dermatology", 500, 3_000, input_width=6_144),
}


def write_market(directory: Path, scenario: Scenario) -> None:
    spec = MarketSpec(
        family=scenario.family,
        seller_count=3,
        min_seller_rows=20_000,
        max_seller_rows=20_000,
        buyer_count=1,
        min_train_rows=scenario.train_row_count,
        max_train_rows=scenario.train_row_count,
        validation_rows=scenario.validation_row_count,
    )
    manifest = generate_market(directory, spec)
    random = np.random.default_rng(0)
    train_path = MarketDirectory(directory).get_buyer_path(BUYER_ID, "train")
    train = dict(np.load(train_path))
    # With half of its labels shuffled, a training set of any size leaves something to buy.
    random.shuffle(train["labels"][::2])
    np.savez(train_path, **train)
    if scenario.input_width is None:
        return
    mixing = random.standard_normal((manifest.width, scenario.input_width), np.float32)
    for path in directory.rglob("*.npz"):
        with np.load(path) as arrays:
            features, labels = arrays["features"] @ mixing, arrays["labels"]
        features += random.standard_normal(features.shape, np.float32)
        np.savez(path, features=features.astype(np.float16), labels=labels)


def write_csv_files(market: MarketDirectory) -> None:
    for split, path in get_buyer_files(market, ".csv").items():
        with np.load(market.get_buyer_path(BUYER_ID, split)) as arrays:
            frame = pd.DataFrame(arrays["features"].astype(np.float32)).add_prefix("f")
            frame.assign(label=arrays["labels"]).to_csv(path, index=False, float_format="%.5g")


def get_buyer_files(market: MarketDirectory, suffix: str = ".npz") -> dict[str, Path]:
    return {split: market.get_buyer_path(BUYER_ID, split).with_suffix(suffix) for split in SPLITS}


def use_sdk(cluster: LocalCluster, name: str) -> Iterator[str]:
    """Use each feature, and yield its name once it has finished."""
    client = cluster.create_client(BUYER_ID)
    client.create_task(**get_buyer_files(cluster.market, ".csv"), name=name)
    yield "Create a logistic task from CSV"
    task = client.create_task(**get_buyer_files(cluster.market), model=MODEL, name=name)
    yield "Create a task"
    client.request_quote(task, MIX)
    yield "First quote, 2 sellers"
    client.rank_sellers(task)
    yield "Rank sellers"
    quote = client.request_quote(task, max_seller_count=2)
    yield "Search"
    payment = client.settle_quote(quote)
    yield "Pay"
    client.download_model(payment, cluster.state_directory / "model.npz")
    yield "Deliver and download"
    list(client.iterate_statement())
    yield "Statement"


def use_http(cluster: LocalCluster, name: str) -> Iterator[str]:
    http = httpx.Client(
        base_url=cluster.state.api_urls[0],
        headers={"Authorization": f"Bearer {cluster.state.buyer_api_keys[BUYER_ID]}"},
        verify=create_anonymous_context(cluster.state.ca_file),
        timeout=600,
        event_hooks={"response": [httpx.Response.raise_for_status]},
    )
    arrays = [np.load(cluster.market.get_buyer_path(BUYER_ID, split)) for split in SPLITS]
    request = TaskRequest(*(encode_dataset(**split) for split in arrays), MODEL, name=name)
    response = http.post(
        api_routes.CREATE_TASK.path,
        content=msgspec.msgpack.encode(request),
        headers={"Content-Type": MESSAGEPACK_MEDIA_TYPE},
    )
    task = {"task_id": response.json()["task_id"]}
    yield "Create a task"
    http.post(api_routes.CREATE_QUOTE.path, json=task | {"seller_ids": MIX})
    yield "First quote, 2 sellers"
    http.post(api_routes.RANK_SELLERS.path, json=task)
    yield "Rank sellers"
    quote = http.post(api_routes.CREATE_QUOTE.path, json=task | {"max_seller_count": 2}).json()
    yield "Search"
    body, query = {"quote": quote, "idempotency_key": name}, {"wait_seconds": 30}
    payment = {"status": "held"}
    while payment["status"] == "held":
        payment = http.post(api_routes.CREATE_PAYMENT.path, json=body, params=query).json()
    yield "Pay"
    delivery_path = api_routes.GET_DELIVERY.format_path(payment_id=payment["payment_id"])
    while http.get(delivery_path).json()["status"] != "delivered":
        time.sleep(0.05)
    http.get(api_routes.GET_MODEL.format_path(payment_id=payment["payment_id"]))
    yield "Deliver and download"
    http.get(api_routes.LIST_STATEMENT.path)
    yield "Statement"


def run_buyer_command(cluster: LocalCluster, *arguments: object) -> dict:
    state = cluster.state
    command = [sys.executable, "-m", "lattice_exchange", "buyer", "--api-url", state.api_urls[0]]
    command += ["--ca-file", state.ca_file, "--api-key", state.buyer_api_keys[BUYER_ID]]
    return json.loads(subprocess.check_output([*command, *map(str, arguments), "--json"]))


def use_command_line(cluster: LocalCluster, name: str) -> Iterator[str]:
    run_command = partial(run_buyer_command, cluster)

    def list_file_options(suffix: str) -> list[str]:
        files = get_buyer_files(cluster.market, suffix)
        return [f"--{split}={path}" for split, path in files.items()]

    run_command("create-task", *list_file_options(".csv"), "--name", name)
    yield "Create a logistic task from CSV"
    model = [f"--model={MODEL.kind}", f"--l2-penalty={MODEL.l2_penalty}"]
    task_id = run_command("create-task", *list_file_options(".npz"), *model, "--name", name)[
        "task_id"
    ]
    yield "Create a task"
    run_command("quote", task_id, *(f"--seller={seller_id}" for seller_id in MIX))
    yield "First quote, 2 sellers"
    run_command("rank", task_id)
    yield "Rank sellers"
    quote = run_command("quote", task_id, "--max-sellers", 2)
    yield "Search"
    payment = run_command("pay", quote["quote_id"])
    yield "Pay"
    run_command(
        "download", payment["payment_id"], "--output", cluster.state_directory / "model.npz"
    )
    yield "Deliver and download"
    run_command("statement")
    yield "Statement"


def click_button(page: Page, label: str, expected_path: str) -> None:
    page.get_by_role("button", name=label).click()
    page.wait_for_load_state()
    if page.get_by_role("alert").count() or expected_path not in page.url:
        raise SystemExit(f"{label}: {page.get_by_role('main').inner_text()}")


def submit_task(page: Page, files: dict[str, Path], model: ModelSpec, name: str) -> None:
    page.goto("/console/tasks/new")
    page.get_by_label("Name").fill(name)
    page.locator("[name=kind]").select_option(model.kind)
    page.get_by_label("L2 penalty").fill(str(model.l2_penalty))
    for split, path in files.items():
        page.locator(f"[name={split}]").set_input_files(path)
    click_button(page, "Create task", "/tasks/task_")


def use_console(page: Page, cluster: LocalCluster, name: str) -> Iterator[str]:
    submit_task(page, get_buyer_files(cluster.market, ".csv"), ModelSpec(), name)
    yield "Create a logistic task from CSV"
    submit_task(page, get_buyer_files(cluster.market), MODEL, name)
    task_url = page.url
    yield "Create a task"
    for seller_id in MIX:
        page.get_by_label(seller_id).check()
    click_button(page, "Quote the selected sellers", "/quotes/")
    yield "First quote, 2 sellers"
    page.goto(f"{task_url}?rank=true")
    page.get_by_role("columnheader", name="Predicted gain").wait_for()
    yield "Rank sellers"
    page.get_by_label("Most sellers").fill("2")
    click_button(page, "Search for the best mix", "/quotes/")
    yield "Search"
    click_button(page, "Pay", "/payments/")
    page.get_by_role("heading", level=1).get_by_text("settled").wait_for()
    yield "Pay"
    with page.expect_download() as download:
        page.get_by_role("link", name="Download the model").click()
    download.value.path()
    yield "Deliver and download"
    page.goto("/console/statement")
    yield "Statement"


def time_features(cluster: LocalCluster, page: Page, repeat_count: int) -> None:
    interfaces = {
        "SDK": use_sdk,
        "HTTP": use_http,
        "CLI": use_command_line,
        "console": partial(use_console, page),
    }
    seconds = defaultdict(lambda: {name: [] for name in interfaces})
    for repeat_index in range(repeat_count):
        for name, use_interface in interfaces.items():
            start_time = time.monotonic()
            for feature in use_interface(cluster, f"{name}-{repeat_index}"):
                seconds[feature][name].append(time.monotonic() - start_time)
                start_time = time.monotonic()
    print(f"Step | {' / '.join(interfaces)}")
    for feature, samples in seconds.items():
        medians = (f"{statistics.median(row):.2f}" if row else "-" for row in samples.values())
        print(f"{feature} | {' / '.join(medians)}", flush=True)


def print_peak_memory(cluster: LocalCluster) -> None:
    """Print the highest resident set that any process of each server role has had."""
    for role in sorted({record.role for record in cluster.state.processes} - {"seller"}):
        statuses = (
            Path(f"/proc/{process.pid}/status").read_text()
            for process in list_live_processes(cluster.state.list_processes(role))
        )
        peak_kibibytes = max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses)
        print(f"Largest {role} process, MiB | {peak_kibibytes // 1024}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--replicas", type=int, default=3, help="6144-wide stores 9 GB a repeat on 3"
    )
    arguments = parser.parse_args()
    options = ClusterOptions(replica_count=arguments.replicas, node_count=1, worker_count=2)
    for name in arguments.scenarios:
        with tempfile.TemporaryDirectory() as directory:
            market_directory = Path(directory, "market")
            write_market(market_directory, SCENARIOS[name])
            write_csv_files(MarketDirectory(market_directory))
            start_time = time.monotonic()
            with (
                LocalCluster(market_directory, Path(directory, "state"), options) as cluster,
                launch_browser() as browser,
            ):
                print(f"\n{name}: schema and enrollment in {time.monotonic() - start_time:.0f} s")
                page = open_console(browser, cluster, cluster.state.buyer_api_keys[BUYER_ID])
                time_features(cluster, page, arguments.repeats)
                print_peak_memory(cluster)


if __name__ == "__main__":
    main()
