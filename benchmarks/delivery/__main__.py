"""Buy many mixes, and compare each delivered model with its quote."""

import argparse
import dataclasses
import json
import random
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from benchmarks.delivery.purchases import PurchaseRecord, make_purchase
from lattice_exchange import ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", hidden_units=128, l2_penalty=5.0))
MAX_MIX_SIZE = 4
MIN_GAIN_FOR_RATIO = 2.0
GROUPS = {
    "all": lambda record: True,
    "logistic": lambda record: record.model_kind != "mlp",
    "MLP": lambda record: record.model_kind == "mlp",
    "with a job": lambda record: record.has_job,
    "seller lost in the job": lambda record: record.has_lost_seller,
}


def run_purchases(cluster: LocalCluster, arguments: argparse.Namespace) -> list[PurchaseRecord]:
    """Buy random mixes of Zipf-distributed sellers, so that popular sellers run out of budget."""
    generator = random.Random(arguments.seed)
    seller_ids = generator.sample(cluster.market.list_seller_ids(), arguments.seller_count)
    popularities = [1 / rank for rank in range(1, len(seller_ids) + 1)]
    records: list[PurchaseRecord] = []
    with ExitStack() as stack:
        tasks = []
        for buyer_id in cluster.market.list_buyer_ids():
            client = stack.enter_context(cluster.create_client(buyer_id))
            files = {s: cluster.market.get_buyer_path(buyer_id, s) for s in ("train", "validation")}
            tasks += [(client, client.create_task(**files, model=model)) for model in MODELS]
        while len(records) < arguments.purchase_count:
            client, task = generator.choice(tasks)
            mix = generator.choices(seller_ids, popularities, k=generator.randint(1, MAX_MIX_SIZE))
            quote = client.request_quote(task, sorted(set(mix)))
            if quote.lines:
                lost_count = sum(record.has_lost_seller for record in records)
                lose_seller = lost_count < len(records) // arguments.loss_interval
                records.append(make_purchase(cluster, client, task, quote, lose_seller=lose_seller))
    return records


def count_outcome_audits(cluster: LocalCluster) -> int:
    payment_ids = set()
    for seller_id in cluster.market.list_seller_ids():
        with cluster.create_seller_client(seller_id) as client:
            payment_ids |= {x.payment_id for x in client.iterate_audits() if x.kind == "outcome"}
    return len(payment_ids)


def format_priced_share(priced_gains: np.ndarray, gains: np.ndarray) -> str:
    is_large = gains >= MIN_GAIN_FOR_RATIO
    if not is_large.any():
        return ""
    return f"{np.median(priced_gains[is_large] / gains[is_large]):.2f} of {is_large.sum()}"


def summarize_group(records: list[PurchaseRecord]) -> dict[str, str]:
    columns = {
        field.name: np.array([getattr(record, field.name) for record in records])
        for field in dataclasses.fields(PurchaseRecord)
    }
    realized = columns["realized_gain"]
    surplus = realized - columns["deliverable_gain"]
    net_realized = realized - columns["free_gain"]
    return {
        "purchases": str(len(records)),
        "predicted": f"{columns['predicted_gain'].mean():.1f}",
        "deliverable": f"{columns['deliverable_gain'].mean():.1f}",
        "priced": f"{columns['priced_gain'].mean():.1f}",
        "realized": f"{realized.mean():.1f}",
        "realized - deliverable: mean, deviation": f"{surplus.mean():+.1f}, {surplus.std():.1f}",
        "min, max": f"{surplus.min():+.1f}, {surplus.max():+.1f}",
        "priced / realized, median": format_priced_share(columns["priced_gain"], realized),
        "net of the free alternative": format_priced_share(columns["priced_gain"], net_realized),
        "refunded (share of price)": f"{(columns['refunded_cents'] > 0).sum()} "
        f"({columns['refunded_cents'].sum() / max(columns['price_cents'].sum(), 1):.1%})",
        "from a job": str(columns["is_from_job"].sum()),
        "delivery s: median, max": f"{np.median(columns['delivery_seconds']):.1f}, "
        f"{columns['delivery_seconds'].max():.1f}",
    }


def print_report(records: list[PurchaseRecord]) -> None:
    delivered = [record for record in records if record.void_reason is None]
    groups = {name: list(filter(is_member, delivered)) for name, is_member in GROUPS.items()}
    rows = {name: summarize_group(group) for name, group in groups.items() if group}
    print(f"| | {' | '.join(rows['all'])} |\n|{' --- |' * (len(rows['all']) + 1)}")
    for name, row in rows.items():
        print(f"| {name} | {' | '.join(row.values())} |")
    error = max(abs(record.measured_gain - record.realized_gain) for record in delivered)
    print(f"largest difference between a downloaded model's gain and realized_gain: {error:.2f}")
    print("voided:", dict(Counter(record.void_reason for record in records if record.void_reason)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="dermatology")
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--seller-count", type=int, default=12)
    parser.add_argument("--max-seller-rows", type=int, default=400_000)
    parser.add_argument("--reference-row-count", type=int, default=MarketSpec.reference_rows)
    parser.add_argument("--purchase-count", type=int, default=120)
    parser.add_argument("--loss-interval", type=int, default=15, help="purchases per lost seller")
    parser.add_argument("--outcome-audit-share", type=float, default=0.05)
    parser.add_argument("--output-file", type=Path, help="receives each purchase as JSON")
    arguments = parser.parse_args()
    spec = MarketSpec(
        family=arguments.family,
        seed=arguments.seed,
        seller_count=arguments.seller_count,
        max_seller_rows=arguments.max_seller_rows,
        reference_rows=arguments.reference_row_count,
    )
    settings = {"market": {"outcome_audit_share": arguments.outcome_audit_share}}
    options = ClusterOptions(node_count=2, worker_count=1, exchange_settings=settings)
    with tempfile.TemporaryDirectory() as directory:
        generate_market(Path(directory, "market"), spec)
        with LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster:
            records = run_purchases(cluster, arguments)
            outcome_audit_count = count_outcome_audits(cluster)
            with cluster.create_operator_client() as operator:
                statuses = operator.get_cluster_status().sellers
    if arguments.output_file:
        arguments.output_file.write_text(json.dumps(list(map(dataclasses.asdict, records))))
    print_report(records)
    print(f"payments with an outcome audit: {outcome_audit_count}")
    epsilons = [status.remaining_budget["spent_epsilon"] for status in statuses]
    print(f"spent epsilon: median {np.median(epsilons):.2f}, largest {max(epsilons):.2f}")


if __name__ == "__main__":
    main()
