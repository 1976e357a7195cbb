"""Prepares the tasks of a market directory in one process, and prints a JSON line for each.

It uses only names that release 0.5.0 has too, so that release's interpreter also runs it.
"""

import argparse
import json
import resource
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.exchange.tasks.task_validation import decode_task, validate_new_task
from lattice_exchange.exchange.workers.cache_files import load_object, save_object
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import apply_layers
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.specs import DETECTION_METRICS, ModelSpec, OperatingPoint
from lattice_exchange.valuation.estimation.fusion.free_ensemble import fit_free_ensemble
from lattice_exchange.valuation.statistics.context import MarketContext, build_context
from lattice_exchange.valuation.tasks.free_alternative import group_task_fits
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import PreparedTask, prepare_task, train_networks


def read_rows(path: Path) -> tuple[np.ndarray, np.ndarray]:
    """Return the features and labels of an NPZ file."""
    with np.load(path) as arrays:
        return arrays["features"], arrays["labels"].astype(np.int64)


def build_market_context(market: Path) -> MarketContext:
    """Return the context as a worker has it after its first task."""
    features, labels = read_rows(market / "reference.npz")
    features, class_count = features.astype(np.float32), int(labels.max()) + 1
    context = build_context(fit_transform(features, labels), features, labels, class_count)
    inputs = context.project_features(features)
    context.measure_reference_copy_shares(inputs, labels)
    context.measure_dropped_leverage(features, inputs, labels, inputs.T[:class_count])
    return context


def build_request(buyer: Path, model: ModelSpec, metric: str) -> TaskRequest:
    """Return the upload of a buyer's rows, in float16."""
    train, validation = (
        Dataset(
            width=features.shape[1],
            features=features.astype(np.float16, copy=False).tobytes(),
            labels=labels.astype(str).tolist(),
            dtype="float16",
        )
        for features, labels in (read_rows(buyer / f"{x}.npz") for x in ("train", "validation"))
    )
    label = "1" if metric in DETECTION_METRICS else None
    return TaskRequest(
        train=train, validation=validation, model=model, metric=metric, positive_label=label
    )


def run_jobs(context: MarketContext, request: TaskRequest) -> tuple[PreparedTask, dict[str, float]]:
    """Do the work of a node's jobs one after another. Return the CPU seconds of each stage."""
    seconds: Counter[str] = Counter()
    names = list(map(str, range(context.class_count)))

    @contextmanager
    def record_time(stage: str) -> Iterator[None]:
        started_at = time.process_time()
        yield
        seconds[stage] += time.process_time() - started_at

    with tempfile.TemporaryDirectory() as directory:
        with record_time("decoding"):
            data = decode_task(request, context.transform.input_width, names)[0]
        with record_time("checks"):
            validate_new_task(data, request.model, context.class_count)
        with record_time("standardization"):
            task = standardize_task(context, data)
        with record_time("files"):
            save_object(task, rows_path := Path(directory, "rows"))
        del data, task
        networks = {}
        for fits in group_task_fits(request.model, context.transform.input_width):
            with record_time("files"):
                task = load_object(rows_path)
            is_seed = request.model.kind == "mlp" and not any(fit.tuned_kind for fit in fits)
            with record_time("MLP seeds" if is_seed else "other fits"):
                networks |= train_networks(task, fits)
        with record_time("summary"):
            prepared = prepare_task(context, task, networks=networks)
        with record_time("files"):
            save_object(prepared, Path(directory, "task"))
            save_object(networks, Path(directory, "networks"))
        return prepared, seconds


def score_models(task: PreparedTask, buyer: Path) -> dict[str, float]:
    """Return the scores of the baseline, the best free model and the free ensemble."""
    features, labels = read_rows(buyer / "test.npz")
    order, ensemble = np.argsort(labels, kind="stable"), fit_free_ensemble(task)
    scorer = Scorer.from_sorted_labels(labels[order], task.scorer.metric, OperatingPoint(1))
    features = features[order].astype(np.float32)
    logits = [apply_layers(x.layers, features).astype(np.float32) for x in task.free_models]
    decisions = ensemble.fit.combine_models(logits) + ensemble.decision_offsets
    return {
        "baseline": task.baseline_score,
        "free": task.baseline_score + max(ensemble.gain, task.free_gain),
        "best on test": scorer.score_logits(logits[0]),
        "ensemble on test": scorer.score_logits(decisions),
    }


def main() -> None:
    """Measure a task of each model kind for each buyer."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market", type=Path)
    parser.add_argument("--metric", default="accuracy")
    parser.add_argument("--class-weight", choices=["balanced"])
    parser.add_argument("--kinds", nargs="+", default=["logistic_regression", "mlp"])
    parser.add_argument("--buyers", nargs="+", help="default: all")
    arguments = parser.parse_args()
    context, buyers = build_market_context(arguments.market), arguments.market / "buyers"
    for name in arguments.buyers or sorted(path.name for path in buyers.iterdir()):
        for kind in arguments.kinds:
            l2_penalty = 5.0 if kind == "mlp" else 1.0
            model = ModelSpec(kind, l2_penalty=l2_penalty, class_weight=arguments.class_weight)
            request = build_request(buyers / name, model, arguments.metric)
            task, seconds = run_jobs(context, request)
            result = {
                "task": f"{arguments.market.name}/{name}",
                "kind": kind,
                "row_counts": [len(request.train.labels), len(request.validation.labels)],
                "seconds": seconds,
                "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
                "defect": task.validation_defect,
                "scores": score_models(task, buyers / name),
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
