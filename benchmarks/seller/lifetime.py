"""Privacy spending and estimate errors after many skewed valuations and their purchases.

It runs on a market of calibration/corpus.
"""

import argparse
import random
import tempfile
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from calibration.corpus.catalogue import load_market
from calibration.corpus.truth import TrueScores
from lattice_exchange import Client, LatticeError, ModelSpec
from lattice_exchange.seller.clinic import BatchBudget, Clinic
from lattice_exchange.seller.config import load_config
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.accuracy.collection import collect_run
from testing.accuracy.error_statistics import summarize_errors
from testing.accuracy.evaluation import MarketEvaluation
from testing.accuracy.records import BenchmarkTask, TaskRecord
from testing.accuracy.workload import build_tasks

MAX_MIX_SIZE = 4
SPLITS = ("train", "validation")
SIZE_CLASSES = ((0, 50_000), (50_000, 200_000), (200_000, 800_000), (800_000, 2**21 + 1))


@dataclass(frozen=True)
class Request:
    task_index: int
    seller_ids: tuple[str, ...]
    is_bought: bool


def draw_requests(
    task_count: int, seller_ids: Sequence[str], arguments: argparse.Namespace
) -> list[Request]:
    """Draw tasks and sellers from Zipf distributions. A seller's rank is unrelated to its size."""
    generator = random.Random(arguments.seed)
    ranked_ids = generator.sample(seller_ids, len(seller_ids))

    def draw_by_rank(values: Sequence, count: int) -> list:
        return generator.choices(values, [1 / (rank + 1) for rank in range(len(values))], k=count)

    return [
        Request(
            task_index,
            tuple(sorted(set(draw_by_rank(ranked_ids, generator.randint(1, MAX_MIX_SIZE))))),
            is_bought=generator.random() < arguments.purchase_share,
        )
        for task_index in draw_by_rank(range(task_count), arguments.valuation_count)
    ]


def send_request(client: Client, task, request: Request) -> str:
    """Return the outcome of one valuation and of its purchase."""
    try:
        quote = client.request_quote(task, request.seller_ids)
        if not (request.is_bought and quote.lines):
            return f"{quote.status} quote"
        payment = client.settle_quote(quote)
        if payment.status != "settled":
            return f"voided: {payment.void_reason}"
        return f"delivered: {client.wait_for_delivery(payment).model_source}"
    except LatticeError as error:
        return f"refused: {error.code}"


def run_workload(
    cluster: LocalCluster, tasks: Sequence[BenchmarkTask], arguments: argparse.Namespace
) -> list[Request]:
    """Send the requests, print their outcomes, and check that every seller is still quoted."""
    market, seller_ids = cluster.market, cluster.market.list_seller_ids()
    with ExitStack() as stack, ThreadPoolExecutor(arguments.concurrency) as executor:
        sessions = []
        for task in tasks:
            client = stack.enter_context(cluster.create_client(task.buyer_id))
            files = {name: market.get_buyer_path(task.buyer_id, name) for name in SPLITS}
            sessions.append((client, client.create_task(**files, model=ModelSpec(**task.model))))
        requests = draw_requests(len(sessions), seller_ids, arguments)

        def count_outcomes(requests: list[Request]) -> dict[str, int]:
            outcomes = executor.map(
                lambda request: send_request(*sessions[request.task_index], request), requests
            )
            return dict(Counter(outcomes))

        distinct_count = len({(request.task_index, request.seller_ids) for request in requests})
        print(f"{len(requests)} valuations, {distinct_count} distinct:", count_outcomes(requests))
        final_requests = [Request(0, (seller_id,), False) for seller_id in seller_ids]
        print("each seller alone, afterwards:", count_outcomes(final_requests))
    return requests


def read_budgets(cluster: LocalCluster) -> dict[str, BatchBudget]:
    """Read each seller's spending from its own disk."""
    budgets = {}
    for process in cluster.state.list_processes("seller"):
        with closing(Clinic(load_config(Path(process.config_file)))) as clinic:
            (budgets[process.id],) = clinic.list_budgets()
    return budgets


def print_spending(
    before: dict[str, BatchBudget], after: dict[str, BatchBudget], requests: list[Request]
) -> None:
    def format_range(values: list[float], precision: int = 1) -> str:
        return f"{min(values):,.{precision}f} to {max(values):,.{precision}f}"

    request_counts = Counter(name for request in requests for name in request.seller_ids)
    print("| Rows | Sellers | Valuations | Epsilon before | Epsilon after | Training rho left |")
    print("| --- " * 6 + "|")
    for minimum, limit in SIZE_CLASSES:
        names = [name for name, budget in after.items() if minimum <= budget.record_count < limit]
        if names:
            cells = [
                format_range([after[name].record_count for name in names], 0),
                str(len(names)),
                format_range([request_counts[name] for name in names], 0),
                format_range([before[name].spent_epsilon for name in names]),
                format_range([after[name].spent_epsilon for name in names]),
                format_range([after[name].training_rho for name in names], 3),
            ]
            print(f"| {' | '.join(cells)} |")


def print_errors(evaluation: MarketEvaluation, runs: dict[str, list[TaskRecord]]) -> None:
    print("| Model | When | Quotes | MAE | Rank | Coverage |\n" + "| --- " * 6 + "|")
    for kind in ("logistic_regression", "mlp"):
        for name, run in runs.items():
            estimates = [each for record in run for each in evaluation.list_estimates(record)]
            summary = summarize_errors([entry for entry in estimates if entry.kind == kind])
            print(
                f"| {kind} | {name} | {summary.count} | {summary.mean_absolute_error:.2f} "
                f"| {summary.rank_correlation:.2f} | {summary.coverage:.0%} |"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--corpus", type=Path, default=Path(), help="needed for a real market")
    parser.add_argument("--market", default="dermatology-plain")
    parser.add_argument("--valuation-count", type=int, default=100_000)
    parser.add_argument("--purchase-share", type=float, default=0.01)
    parser.add_argument("--worker-count", type=int, default=3)
    parser.add_argument("--concurrency", type=int, default=8)
    parser.add_argument("--seed", type=int, default=301)
    arguments = parser.parse_args()
    market = load_market(arguments.corpus, arguments.market)
    tasks = [
        replace(task, purchased_mix=(), candidate_ids=())
        for task in build_tasks(market)
        if (task.metric, task.split, task.options) == ("accuracy", "validation", {})
    ]
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=arguments.worker_count)
    with tempfile.TemporaryDirectory() as directory:
        market.write_directory(Path(directory))
        with LocalCluster(directory, Path(directory) / "state", options) as cluster:
            runs = {"before": collect_run(cluster, tasks, arguments.concurrency)}
            initial_budgets = read_budgets(cluster)
            requests = run_workload(cluster, tasks, arguments)
            runs["after"] = collect_run(cluster, tasks, arguments.concurrency)
            print_spending(initial_budgets, read_budgets(cluster), requests)
    print_errors(MarketEvaluation(market, TrueScores()), runs)


if __name__ == "__main__":
    main()
