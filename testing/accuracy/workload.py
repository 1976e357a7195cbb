"""The benchmark's markets and requests. They depend on the corpus, not on quotes."""

import msgspec
from msgspec.structs import replace

from calibration.corpus.market import CorpusMarket, Split
from calibration.corpus.tasks import SEARCH_SELLER_LIMIT, CorpusTask, list_tasks
from calibration.corpus.truth import METRICS
from testing.accuracy.records import BenchmarkTask

MARKET_NAMES = (
    *("cifar10-resnet18-tail", "cifar10-dinov2-native", "cifar10-resnet50-binary"),
    *("fashion-dinov2-tail", "fashion-resnet18-binary", "fashion-resnet50-native"),
    *("cifar100-resnet18-tail", "cifar100-dinov2-native", "cifar100-resnet50-tail"),
    *("gtsrb-dinov2-tail", "gtsrb-resnet18-native", "gtsrb-resnet50-binary"),
    *("tiny_imagenet-dinov2-tail", "tiny_imagenet-resnet18-large", "tiny_imagenet-resnet50-binary"),
    *("mednist-resnet18-tail", "mednist-dinov2-binary", "mednist-resnet50-native"),
    *("plankton-resnet18-tail", "plankton-dinov2-native", "plankton-resnet50-tail"),
    *("plankton-vit-tail", "plankton-vit-binary"),
    *("dermatology-plain", "dermatology-crowded", "histogram-plain", "spherical-plain"),
    *("teacher-plain", "modes-classes60", "factors-plain", "parts-crowded", "manifolds-plain"),
    *("boundary-plain", "imaging-plain", "imaging-crowded"),
)
SEALED_MARKET_NAMES = (
    *("ham10000-resnet18-cameras0", "ham10000-dinov2-cameras0", "faces-resnet18-cameras0"),
    *("malaria-resnet18-cameras0", "scenes-dinov2-cameras0", "faces-resnet18-cameras1"),
    *("malaria-resnet18-cameras1", "scenes-dinov2-cameras1"),
    *(
        f"{family}-cameras{index}"
        for family in ("flows", "imaging", "stages", "styles", "topics", "translations")
        for index in range(2)
    ),
    *("folded-cameras0", "flows-wide0", "topics-wide0", "styles-wide0"),
    *("imaging-tall0", "flows-tall6"),
)
_MAX_RANKED_SELLER_COUNT = 4
_OPTIMIZED_MIX_COUNT = 2
_GROUP_NAMES = ("benign", "malignant")


def build_tasks(market: CorpusMarket) -> list[BenchmarkTask]:
    """Return every metric for the two smaller buyers, and one metric for each other task.

    A lean market has every metric for each task without a fixed `buyer_share`.
    """
    if market.is_lean:
        return [
            _build_task(index, task, metric)
            for index, task in enumerate(list_tasks(market))
            if task.buyer_share is None
            for metric in METRICS
        ]
    small_buyer, medium_buyer, _ = market.buyers
    tasks = []
    for index, task in enumerate(list_tasks(market)):
        buyer_id = task.baseline.buyer_id
        main_metric = "balanced_accuracy" if buyer_id == medium_buyer else "accuracy"
        if task.baseline.class_groups is not None:
            main_metric = "sensitivity"
        main_task = _build_task(index, task, main_metric)
        # Tasks with equal training rows and model kind share purchases, so only one of them buys.
        tasks.append(
            replace(
                main_task,
                candidate_ids=task.candidate_ids,
                max_seller_count=SEARCH_SELLER_LIMIT,
                purchased_mix=task.tuned_mixes[0] if task.tuned_mixes else (),
            )
        )
        if not task.candidate_ids:
            continue
        tasks += [_build_task(index, task, metric) for metric in METRICS if metric != main_metric]
        if buyer_id == small_buyer:
            tasks += [_build_task(index, task, name, "small_validation") for name in METRICS[:2]]
            mixes = task.mixes[:_OPTIMIZED_MIX_COUNT]
            tasks.append(replace(main_task, options={"weighting": "optimized"}, mixes=mixes))
    return tasks


def build_scored_tasks(market: CorpusMarket) -> list[BenchmarkTask]:
    """Like `build_tasks`, but with enough mixes for a rank correlation if there are few sellers.

    The accuracy tasks then also quote each seller alone, and all of them together.
    """
    tasks, seller_ids = build_tasks(market), tuple(market.sellers)
    if len(seller_ids) > _MAX_RANKED_SELLER_COUNT:
        return tasks
    return [
        replace(task, mixes=tuple(dict.fromkeys((*task.mixes, *zip(seller_ids), seller_ids))))
        if task.metric == "accuracy"
        else task
        for task in tasks
    ]


def _build_task(
    index: int, task: CorpusTask, metric: str, split: Split = "validation"
) -> BenchmarkTask:
    groups, point = task.baseline.class_groups, task.baseline.operating_point
    options: dict[str, object] = {}
    if groups is not None:
        options["label_groups"] = {
            name: [str(label) for label, group in enumerate(groups) if _GROUP_NAMES[group] == name]
            for name in _GROUP_NAMES
        }
    if metric == "sensitivity":
        label = str(point.positive_class) if groups is None else _GROUP_NAMES[point.positive_class]
        options |= {"positive_label": label, "specificity": point.specificity}
    model = msgspec.to_builtins(task.baseline.model)
    return BenchmarkTask(
        corpus_index=index,
        buyer_id=task.baseline.buyer_id,
        split=split,
        metric=metric,
        model={name: value for name, value in model.items() if value is not None},
        options=options,
        mixes=task.mixes,
    )
