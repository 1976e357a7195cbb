"""Score both estimates on running clusters, for kinds of market that are not in the corpus.

A second run reuses the markets, listings, pilots and true scores in the directory.
"""

import argparse
import itertools
import json
from collections.abc import Iterator
from pathlib import Path

import pandas as pd

from benchmarks.unseen_markets.markets import BUYER_ROW_COUNTS, KINDS, write_market
from benchmarks.unseen_markets.truth import (
    L2_PENALTIES,
    POSITIVE_LABEL,
    SPECIFICITY,
    measure_scores,
)
from lattice_exchange import ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster

METRIC_OPTIONS = {
    "accuracy": {},
    "balanced_accuracy": {},
    "auroc": {},
    "sensitivity": {"positive_label": POSITIVE_LABEL, "specificity": SPECIFICITY},
    "partial_auroc": {"positive_label": POSITIVE_LABEL},
    "average_precision": {"positive_label": POSITIVE_LABEL},
}


def list_mixes(kind: str) -> list[tuple[str, ...]]:
    """Return two single sellers, half of the sellers, and all of them."""
    ids = tuple(f"s{index:04}" for index in range(len(KINDS[kind][1])))
    return [ids[:1], ids[-1:], ids[1 : 1 + len(ids) // 2], ids]


def load_true_scores(directory: Path, buyer_id: str, model_kind: str, mix) -> dict[str, float]:
    """Return the true scores of `mix`, and train its model unless they are stored."""
    path = directory / "truth" / f"{'-'.join([buyer_id, model_kind, *mix])}.json"
    if not path.exists():
        scores = measure_scores(directory / "market", buyer_id, model_kind, mix)
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps(scores))
    return json.loads(path.read_text())


def collect_quotes(cluster: LocalCluster, directory: Path, buyer_id: str) -> Iterator[dict]:
    """Yield a row for each model, metric, mix and estimate."""
    files = {x: cluster.market.get_buyer_path(buyer_id, x) for x in ("train", "validation")}
    with cluster.create_client(buyer_id) as client:
        for model_kind, metric in itertools.product(L2_PENALTIES, METRIC_OPTIONS):
            model = ModelSpec(model_kind, l2_penalty=L2_PENALTIES[model_kind])
            task = client.create_task(**files, model=model, metric=metric, **METRIC_OPTIONS[metric])
            baseline = load_true_scores(directory, buyer_id, model_kind, ())[metric]
            for mix, estimate in itertools.product(
                list_mixes(directory.name), ("fast", "simulated")
            ):
                quote = client.request_quote(task, mix, estimate=estimate, require_all=True)
                true_score = load_true_scores(directory, buyer_id, model_kind, mix)[metric]
                yield {
                    "market": directory.name,
                    "buyer_id": buyer_id,
                    "model": model_kind,
                    "metric": metric,
                    "mix": " ".join(mix),
                    "estimate": estimate,
                    "true_baseline": baseline,
                    "true_gain": true_score - baseline,
                    "lower": quote.gain_interval[0],
                    "upper": quote.gain_interval[1],
                } | {
                    name: getattr(quote, name)
                    for name in ("baseline_score", "predicted_gain", "price_cents")
                }


def print_report(quotes: pd.DataFrame) -> None:
    """Print the errors in points, and the coverage in percent."""
    errors = quotes.predicted_gain - quotes.true_gain
    quotes = quotes.assign(
        mae=errors.abs(),
        bias=errors,
        coverage=100.0 * quotes.true_gain.between(quotes.lower, quotes.upper),
        width=quotes.upper - quotes.lower,
        baseline_error=(quotes.baseline_score - quotes.true_baseline).abs(),
    )
    columns = ["mae", "bias", "coverage", "width", "baseline_error"]
    accuracy_quotes = quotes[quotes.metric == "accuracy"]
    for title, rows, key in (
        ("All markets", quotes, "metric"),
        ("All metrics", quotes, "market"),
        ("Accuracy", accuracy_quotes, "market"),
    ):
        table = rows.groupby(["estimate", key, "model"])[columns].mean().unstack().round(1)
        print(f"{title}\n{table.rename(columns={'logistic_regression': 'logistic'}).to_string()}\n")
    prices = quotes.groupby(["market", "buyer_id", "model", "metric", "mix"]).price_cents.nunique()
    print(
        f"{(prices > 1).sum()} of {len(prices)} requests have a price that depends on the estimate"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--kinds", nargs="*", choices=KINDS, default=list(KINDS))
    arguments = parser.parse_args()
    options = ClusterOptions(replica_count=1, node_count=2, worker_count=1)
    for directory in (arguments.directory / kind for kind in arguments.kinds):
        if not (directory / "market" / "reference.npz").exists():
            write_market(directory / "market", directory.name)
        rows = []
        with LocalCluster(directory / "market", directory / "state", options) as cluster:
            for buyer_id in BUYER_ROW_COUNTS:
                for row in collect_quotes(cluster, directory, buyer_id):
                    rows.append(row)
                    pd.DataFrame(rows).to_csv(directory / "quotes.csv", index=False)
    print_report(pd.concat(map(pd.read_csv, arguments.directory.glob("*/quotes.csv"))))


if __name__ == "__main__":
    main()
