"""Screenshots of every console page on a synthetic market.

python -m benchmarks.interfaces.screenshots OUTPUT_DIRECTORY
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
from playwright.sync_api import Browser

from benchmarks.interfaces.browser import launch_browser, open_console
from lattice_exchange import ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.dishonest_seller import build_command
from lattice_exchange.simulation.generation import MarketSpec, generate_market

# Display names for the 8 synthetic classes.
CLASS_NAMES = np.array(
    [
        "nevus",
        "melanoma",
        "basal cell carcinoma",
        "benign keratosis",
        "actinic keratosis",
        "squamous carcinoma",
        "vascular lesion",
        "dermatofibroma",
    ]
)
GROUP_NAMES = np.array(["skin types I-II", "skin types III-IV", "skin types V-VI"])
PHONE_VIEWPORT = {"width": 375, "height": 700}
SPEC = MarketSpec(
    seller_count=8,
    min_seller_rows=20_000,
    max_seller_rows=50_000,
    buyer_count=1,
    include_groups=True,
)


def write_market(directory: Path) -> None:
    generate_market(directory, SPEC)
    for path in directory.rglob("*.npz"):
        with np.load(path) as arrays:
            columns = dict(arrays, labels=CLASS_NAMES[arrays["labels"]])
        if "groups" in columns:
            columns["groups"] = GROUP_NAMES[np.unique(columns["groups"], return_inverse=True)[1]]
        np.savez(path, **columns)


def save_pages(
    browser: Browser, cluster: LocalCluster, api_key: str, paths: dict[str, str], directory: Path
) -> None:
    viewport = {"width": 1200, "height": 700}
    page = open_console(browser, cluster, api_key, viewport=viewport, device_scale_factor=1.5)
    for name, path in paths.items():
        page.goto(f"/console{path}")
        page.screenshot(path=directory / f"{name}.png", full_page=True)
        page.set_viewport_size(PHONE_VIEWPORT)
        page.screenshot(path=directory / f"{name}-phone.png", full_page=True)
        page.set_viewport_size(viewport)


def save_screenshots(cluster: LocalCluster, browser: Browser, directory: Path) -> None:
    client, state = cluster.create_client("b0000"), cluster.state
    task = client.create_task(
        train=cluster.market.get_buyer_path("b0000", "train"),
        validation=cluster.market.get_buyer_path("b0000", "validation"),
        model=ModelSpec(kind="mlp", hidden_units=128, l2_penalty=5.0),
        name="Lesion triage",
    )
    seller_ids = [seller.seller_id for seller in client.rank_sellers(task).sellers]
    payment = client.settle_quote(client.request_quote(task, seller_ids[:1]))
    client.wait_for_delivery(payment)
    cluster.create_operator_client().update_party(seller_ids[4], paused=True)
    quote = client.request_quote(task, seller_ids[:5])
    buyer_paths = {
        "quote": f"/quotes/{quote.quote_id}",
        "buyer": "",
        "comparison": f"/comparison?quote_ids={quote.quote_id}&quote_ids={payment.quote_id}",
        "new-task": "/tasks/new",
        "task": f"/tasks/{task.task_id}?rank=true",
        "payment": f"/payments/{payment.payment_id}",
        "statement": "/statement",
    }
    operator_paths = {name: f"/{name}" for name in ("sellers", "audits", "ledger", "actions")}
    operator_paths["party"] = f"/parties/{seller_ids[0]}"
    operator_paths["payment-split"] = f"/ledger/payments/{payment.payment_id}"
    save_pages(browser, cluster, state.buyer_api_keys["b0000"], buyer_paths, directory)
    save_pages(browser, cluster, state.seller_api_keys[seller_ids[0]], {"clinic": ""}, directory)
    save_pages(
        browser, cluster, state.operator_api_key, operator_paths | {"cluster": ""}, directory
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    options = ClusterOptions(
        node_count=2, worker_count=2, commands={"s0007": build_command("false-sketch")}
    )
    with tempfile.TemporaryDirectory() as directory:
        write_market(Path(directory, "market"))
        with (
            LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster,
            launch_browser() as browser,
        ):
            save_screenshots(cluster, browser, output_directory)


if __name__ == "__main__":
    main()
