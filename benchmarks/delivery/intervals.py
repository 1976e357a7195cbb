"""How often a quote's intervals for the delivered model hold on test rows.

Each model is the one that a delivery selects, after any training job and distillation.
scikit-learn scores it. The buyer's current model is the baseline, and then a random forest.
"""

import argparse
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn import metrics
from sklearn.ensemble import RandomForestClassifier

from benchmarks.delivery.site_market import SiteMarket
from benchmarks.unseen_markets.truth import score_detection
from lattice_exchange.exchange.settlement.model_selection import select_task_model
from lattice_exchange.models.network import apply_layers, compute_softmax
from lattice_exchange.valuation.tasks.free_alternative import list_task_fits, run_task_fits
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import CurrentModel, TaskData, Valuation
from lattice_exchange.valuation.valuator import Valuator

REQUESTS = (
    ("baseline", {"seller_ids": ["small"]}),
    ("baseline", {"max_seller_count": 2}),
    ("forest", {}),
)


def score_rows(data: TaskData, probabilities: np.ndarray, labels: np.ndarray, rows) -> float:
    """Return the task's metric on the selected `rows` of the test set."""
    if data.metric == "sensitivity":
        point = data.operating_point
        scores, is_positive = probabilities[:, point.positive_class], labels == point.positive_class
        threshold = np.quantile(scores[~is_positive], point.specificity, method="inverted_cdf")
        return 100 * np.mean(scores[rows & is_positive] > threshold)
    probabilities, labels = probabilities[rows], labels[rows]
    if data.metric in ("partial_auroc", "average_precision"):
        positive_class = data.operating_point.positive_class
        scores = probabilities[:, positive_class]
        return score_detection(labels == positive_class, scores)[data.metric]
    classes = np.unique(labels)
    if data.metric == "auroc":
        return 100 * np.mean(
            [metrics.roc_auc_score(labels == x, probabilities[:, x]) for x in classes]
        )
    average = {"accuracy": "micro", "balanced_accuracy": "macro"}[data.metric]
    predictions = probabilities.argmax(axis=1)
    return 100 * metrics.recall_score(labels, predictions, labels=classes, average=average)


def compare_quote(
    site: SiteMarket, data: TaskData, quote: Valuation, models: list[np.ndarray]
) -> Iterator[tuple[str, float, float, float]]:
    """Yield each figure's kind, test value and interval. `models` starts with the delivered one."""
    labels, groups = site.labels[site.test], site.groups[site.test]
    yield "score", score_rows(data, models[0], labels, labels >= 0), *quote.delivered_score_interval
    for label, gain in quote.delivered_class_gains.items():
        if gain.interval:
            scores = [100 * np.mean(x[labels == label].argmax(axis=1) == label) for x in models]
            yield "class", scores[0] - np.mean(scores[1:]), *gain.interval
    for group, gain in quote.delivered_group_gains.items():
        if gain.interval:
            scores = [score_rows(data, x, labels, groups == group) for x in models]
            yield "subgroup", scores[0] - np.mean(scores[1:]), *gain.interval


def measure_market(path: Path, seed: int) -> Iterator[dict[str, object]]:
    site, networks = SiteMarket(path, seed), {}
    context = site.market.context
    forest = RandomForestClassifier(random_state=seed).fit(*site.get_rows(site.train))
    columns = np.eye(context.class_count, dtype=np.float32)[forest.classes_]

    def predict_test_rows(layers) -> np.ndarray:
        return compute_softmax(apply_layers(layers, site.features[site.test]).astype(float)).T

    for task in site.iterate_tasks():
        trained = networks.setdefault(task.model, {})
        fits = list_task_fits(task.model, site.features.shape[1])
        free_models = run_task_fits(context, task, fits, trained)
        baselines = [
            x for fit, x in free_models.items() if not (fit.has_reference or fit.tuned_kind)
        ]
        for current_name, request in REQUESTS:
            data, current = task, [predict_test_rows(x.layers) for x in baselines]
            if current_name == "forest":
                scores = forest.predict_proba(task.validation_features) @ columns
                data = replace(task, current_model=CurrentModel(scores.argmax(axis=1), scores))
                current = [forest.predict_proba(site.features[site.test]) @ columns]
            valuator = Valuator(prepare_task(context, data, free_models, trained))
            if not (quote := site.market.request_quote(valuator, **request)).lines:
                continue
            profiles = {
                x.seller_id: site.market.snapshot.profiles[x.seller_id] for x in quote.lines
            }
            jobs = site.get_job_results(list(profiles), task.model)
            model = select_task_model(context, data, valuator, profiles, jobs)
            case = {"source": path.stem, "seed": seed, "model": task.model.kind}
            case |= {"metric": task.metric, "current": current_name, "delivery": model.source}
            models = [predict_test_rows(model.layers), *current]
            for figure, value, lower, upper in compare_quote(site, data, quote, models):
                is_covered = lower <= round(value, 6) <= upper
                yield case | {
                    "figure": figure,
                    "coverage": 100 * is_covered,
                    "width": upper - lower,
                }


def print_report(records: pd.DataFrame) -> None:
    for key in ("all", "source", "model", "metric", "current", "delivery"):
        groups = records.assign(all="all").groupby([key, "figure"])
        table = groups[["coverage", "width"]].mean().assign(count=groups.size())
        print(table.unstack().round(1).to_string(), end="\n\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="+", type=Path, help="NPZ files of features and labels")
    parser.add_argument("--seeds", nargs="+", type=int, default=[12, 13])
    parser.add_argument("--output-file", type=Path, help="receives each figure as CSV")
    arguments = parser.parse_args()
    records = pd.DataFrame(
        record
        for path in arguments.tables
        for seed in arguments.seeds
        for record in measure_market(path, seed)
    )
    if arguments.output_file:
        records.to_csv(arguments.output_file, index=False)
    print_report(records)


if __name__ == "__main__":
    main()
