"""The markets and requests on which the designs are compared. No source is in both splits."""

import functools
import itertools
import math
from dataclasses import dataclass

from calibration.corpus.market import LARGE_SELLER_ROW_COUNT
from calibration.corpus.tasks import CorpusTask, list_tasks
from calibration.corpus.truth import SCORES_PATH, TrueScores

MARKET_NAMES = {
    "tuning": """cifar10-resnet18-lean0 cifar10-resnet18-lean1 cifar10-dinov2-cameras0
        gtsrb-resnet18-lean2 gtsrb-resnet18-cameras0 gtsrb-resnet18-noisy0
        modes-wide0 modes-lean1 dermatology-lean0 teacher-lean1 factors-lean0""",
    "reporting": """blood-resnet18-cameras0 fashion-resnet18-cameras0 fashion-resnet18-cameras1
        mednist-resnet18-cameras0 plankton-resnet18-noisy0 plankton-dinov2-noisy0
        fashion-resnet18-lean0 cifar100-resnet18-lean0
        tiny_imagenet-resnet18-lean0
        shells-wide0 trees-wide0 boundary-tall0 manifolds-lean1 spherical-lean1""",
    "scaling": "modes-wide0 factors-wide0 trees-wide0 shells-wide0 manifolds-wide0 hypercube-wide0",
}
MAX_MIX_ROW_COUNT = 110_000


@dataclass(frozen=True)
class Request:
    """One mix on the task with `task_index` in `list_tasks`."""

    task_index: int
    task: CorpusTask
    seller_ids: tuple[str, ...]


@functools.cache
def load_true_scores(corpus_directory):
    return TrueScores(SCORES_PATH, corpus_directory / "new_scores.csv")


def list_requests(simulation, max_row_count=MAX_MIX_ROW_COUNT):
    """Return the mixes of large sellers on tasks with pooled weighting and ungrouped labels."""
    market, true_scores = simulation.market, load_true_scores(simulation.corpus_directory)
    row_counts = {key: len(table.labels) for key, table in market.sellers.items()}
    return [
        Request(index, task, mix)
        for index, task in enumerate(list_tasks(market))
        if task.buyer_share is None and task.baseline.class_groups is None
        for mix in task.mixes
        if min(map(row_counts.get, mix)) >= LARGE_SELLER_ROW_COUNT
        and sum(map(row_counts.get, mix)) <= max_row_count
        and true_scores.has_scores(market, task.get_training(mix))
    ]


def select_requests(simulation, split, buyer_index):
    """Return one buyer's requests, if any. For `scaling`, each task has only its largest mix."""
    requests = list_requests(simulation, math.inf if split == "scaling" else MAX_MIX_ROW_COUNT)
    if split == "scaling":
        requests = list({request.task_index: request for request in requests}.values())
    groups = [list(x) for _, x in itertools.groupby(requests, lambda x: x.task.baseline.buyer_id)]
    if buyer_index >= len(groups):
        return []
    # Buyers are ordered by size, so each market starts with another one.
    rotation = 0 if split == "scaling" else MARKET_NAMES[split].split().index(simulation.name)
    return groups[(rotation + buyer_index) % len(groups)]


def describe_request(simulation, request):
    """Return the identity, the settings and the true validation scores of `request`."""
    market, true_scores = simulation.market, load_true_scores(simulation.corpus_directory)
    baseline, training = request.task.baseline, request.task.get_training(request.seller_ids)
    return {
        "market": market.name,
        "task": request.task_index,
        "sellers": "+".join(request.seller_ids),
        "kind": baseline.model.kind,
        "l2_penalty": baseline.model.l2_penalty,
        "row_count": sum(len(market.sellers[key].labels) for key in request.seller_ids),
        "baseline_accuracy": true_scores.get_score(market, baseline, "accuracy"),
        "true_accuracy": true_scores.get_score(market, training, "accuracy"),
        "true_balanced_accuracy": true_scores.get_score(market, training, "balanced_accuracy"),
    }
