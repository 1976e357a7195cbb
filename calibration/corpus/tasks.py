"""The tasks and mixes of a corpus market, and the trainings that give their ground truth."""

import hashlib
import itertools
import math
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.market import CorpusMarket, Table, TaskDistribution
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.specs import ClassWeight, ModelKind, ModelSpec, OperatingPoint

Mix = tuple[str, ...]
"""Sorted seller IDs."""

REFERENCE_ID = "reference"
SEARCH_SELLER_LIMIT = 2

_BUYER_SHARES = (0.1, 0.3, 0.6)
_TUNING_PENALTIES: dict[ModelKind, tuple[float, ...]] = {
    "logistic_regression": (3.0, 30.0, 300.0, 3_000.0),
    "mlp": (10.0, 100.0),
}


@dataclass(frozen=True)
class Training:
    """One model, trained on a buyer's rows and on `source_ids`: sellers or REFERENCE_ID.

    `class_groups` has the task's class for each of the market's classes, if the task groups them.
    `buyer_share` is the buyer's share of the loss, unless all rows count equally.
    """

    buyer_id: str
    model: ModelSpec
    class_groups: tuple[int, ...] | None
    operating_point: OperatingPoint
    source_ids: Mix = ()
    buyer_share: float | None = None

    def map_labels(self, labels: IntArray) -> IntArray:
        """Return the task's class for each of `labels`."""
        return labels if self.class_groups is None else np.array(self.class_groups)[labels]

    def list_sources(self, market: CorpusMarket) -> list[Table]:
        """Return the tables of `source_ids`."""
        tables = {**market.sellers, REFERENCE_ID: market.reference}
        return [tables[source_id] for source_id in sorted(self.source_ids)]

    def compute_key(self, market: CorpusMarket) -> str:
        """Return a digest of everything that determines the scores."""
        buyer, model = market.buyers[self.buyer_id], self.model
        tables = (buyer.train, buyer.validation, buyer.test, *self.list_sources(market))
        content = [
            [table.fingerprint for table in tables],
            [model.kind, model.hidden_units, model.l2_penalty, model.class_weight],
            self.class_groups,
            self.operating_point,
            self.buyer_share,
        ]
        return hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:12]


@dataclass(frozen=True)
class CorpusTask:
    """A buyer's task, and the mixes whose true gain is known.

    Attributes:
        baseline: The training on the buyer's rows alone.
        mixes: The named mixes.
        candidate_ids: If not empty, `mixes` has all their subsets up to SEARCH_SELLER_LIMIT.
        tuned_mixes: The mixes for which tuned pooled training is known too.
        buyer_share: The buyer's share of the loss in every mix, or None for pooled weighting.
    """

    baseline: Training
    mixes: tuple[Mix, ...]
    candidate_ids: Mix = ()
    tuned_mixes: tuple[Mix, ...] = ()
    buyer_share: float | None = None

    def get_training(self, mix: Mix) -> Training:
        """Return the training of the buyer's model with `mix`."""
        return replace(self.baseline, source_ids=mix, buyer_share=self.buyer_share if mix else None)

    def list_tuning_trainings(self, mix: Mix) -> list[Training]:
        """Return a grid of penalties and class weights. An empty `mix` is the free alternative."""
        model = self.baseline.model
        grid = itertools.product(_TUNING_PENALTIES[model.kind], (None, "balanced"))
        models = [model, *(ModelSpec(model.kind, model.hidden_units, *point) for point in grid)]
        return [
            replace(self.baseline, model=model, source_ids=source_ids)
            for source_ids in ([mix] if mix else [(), (REFERENCE_ID,)])
            for model in models
        ]

    def list_trainings(self) -> list[Training]:
        """Return every training that the task's ground truth needs."""
        trainings = [self.baseline, *map(self.get_training, self.mixes)]
        for mix in ((), *self.tuned_mixes) if self.tuned_mixes else ():
            trainings += self.list_tuning_trainings(mix)
        return list(dict.fromkeys(trainings))


def list_subsets(seller_ids: Mix) -> list[Mix]:
    """Return every non-empty subset of `seller_ids` that a search may choose."""
    sizes = range(1, SEARCH_SELLER_LIMIT + 1)
    return [subset for size in sizes for subset in itertools.combinations(seller_ids, size)]


def list_tasks(market: CorpusMarket) -> list[CorpusTask]:
    """Return pairs of a logistic and an MLP task.

    The pairs are one for each of the three buyers, one with class weights and, unless the market
    is binary, one whose labels group the classes. A lean market has five mixes a task, and its
    last pair has a fixed buyer's share. A randomized layout has one pair for each buyer.
    """
    random = np.random.default_rng([zlib.crc32(market.name.encode()), 1])
    if (distribution := market.task_distribution) is not None:
        return [
            task
            for buyer_id, shares in zip(market.buyers, distribution.mix_shares, strict=True)
            for task in _draw_task_pair(market, buyer_id, distribution, shares, random)
        ]
    ids = tuple(market.sellers)
    small_buyer, medium_buyer, large_buyer = market.buyers

    def choose_sellers(seller_ids: Mix, count: int) -> Mix:
        return tuple(sorted(random.choice(seller_ids, count, replace=False).tolist()))

    def draw_few_mixes() -> tuple[Mix, ...]:
        singles = (ids[0], *choose_sellers(ids[1:6], 3), *choose_sellers(ids[6:10], 2))
        return (*((seller_id,) for seller_id in singles), choose_sellers(ids[:5], 2), ids[6:10])

    if market.is_lean:
        shares = (None, None, None, float(random.choice(_BUYER_SHARES)))
        return [
            CorpusTask(
                baseline,
                (*zip(choose_sellers(ids, 3)), choose_sellers(ids, 2), choose_sellers(ids, 4)),
                buyer_share=share,
            )
            for buyer_id, share in zip((*market.buyers, medium_buyer), shares, strict=True)
            for baseline in _draw_baselines(market, buyer_id, random)
        ]
    tasks = []
    for buyer_id in (small_buyer, medium_buyer):
        candidate_ids = (*choose_sellers(ids[:5], 4), ids[6])
        mixes = [(seller_id,) for seller_id in ids[:10]] + list_subsets(candidate_ids)
        mixes += [choose_sellers(ids[:8], 3), choose_sellers(ids[:10], 5), ids[6:10]]
        mixes += [choose_sellers(ids[6:], size) for size in (12, 24) if size < len(ids)]
        mixes += [ids[2:]] if len(ids) > 30 and buyer_id == small_buyer else []
        tasks += [
            CorpusTask(baseline, tuple(dict.fromkeys(mixes)), candidate_ids, (ids[:1], ids[6:10]))
            for baseline in _draw_baselines(market, buyer_id, random)
        ]
    few_mixes = draw_few_mixes()
    tasks += [
        CorpusTask(baseline, few_mixes, tuned_mixes=(ids[:1],))
        for baseline in _draw_baselines(market, large_buyer, random)
    ]
    baselines = _draw_baselines(market, medium_buyer, random, class_weight="balanced")
    if market.class_count > 2:
        groups = tuple(int(index % 3 == 1) for index in range(market.class_count))
        baselines += _draw_baselines(market, small_buyer, random, class_groups=groups)
    return tasks + [CorpusTask(baseline, draw_few_mixes()) for baseline in baselines]


def _draw_task_pair(
    market: CorpusMarket,
    buyer_id: str,
    distribution: TaskDistribution,
    mix_shares: tuple[float, ...],
    random: np.random.Generator,
) -> Iterator[CorpusTask]:
    """Draw a logistic and an MLP task. The mixes of a task overlap as little as possible."""
    groups = None
    if random.random() < distribution.group_probability and market.class_count > 2:
        groups = tuple(int(index % 3 == 1) for index in range(market.class_count))
    penalty_ranges: dict[ModelKind, tuple[tuple[float, float], ...]] = {
        "logistic_regression": distribution.logistic_penalty_ranges,
        "mlp": distribution.mlp_penalty_ranges,
    }
    for kind, ranges in penalty_ranges.items():
        is_weighted = random.random() < distribution.class_weight_probability
        penalty = float(f"{draw_log_uniform(random, *random.choice(ranges)):.1g}")
        model = ModelSpec(
            kind, l2_penalty=penalty, class_weight="balanced" if is_weighted else None
        )
        if kind == "mlp":
            hidden_units = int(random.choice(distribution.hidden_units))
            model = msgspec.structs.replace(model, hidden_units=hidden_units)
        specificity = float(random.choice(distribution.specificities))
        point = OperatingPoint(_choose_positive_class(market, buyer_id, groups), specificity)
        seller_ids = itertools.cycle(random.permutation(list(market.sellers)).tolist())
        sizes = [max(1, math.ceil(share * len(market.sellers))) for share in mix_shares]
        mixes = tuple(tuple(sorted(itertools.islice(seller_ids, size))) for size in sizes)
        has_fixed_share = random.random() < distribution.fixed_share_probability
        share = float(random.choice(_BUYER_SHARES)) if has_fixed_share else None
        yield CorpusTask(Training(buyer_id, model, groups, point), mixes, buyer_share=share)


def _choose_positive_class(
    market: CorpusMarket, buyer_id: str, class_groups: tuple[int, ...] | None
) -> int:
    """Return the market's positive class, or else the buyer's second most frequent one."""
    if market.positive_class is not None:
        return market.positive_class
    labels = market.buyers[buyer_id].get_split("small_validation").labels
    counts = np.bincount(labels if class_groups is None else np.array(class_groups)[labels])
    return int(np.argsort(counts, kind="stable")[-2])


def _draw_baselines(
    market: CorpusMarket,
    buyer_id: str,
    random: np.random.Generator,
    *,
    class_weight: ClassWeight | None = None,
    class_groups: tuple[int, ...] | None = None,
) -> list[Training]:
    """Draw a logistic regression and an MLP."""
    specificity = float(random.choice([0.8, 0.9, 0.95]))
    point = OperatingPoint(_choose_positive_class(market, buyer_id, class_groups), specificity)
    # Wide hidden layers are costly, so only tasks with few mixes and narrow features have them.
    has_wide_layer = class_groups is not None and market.width <= 384
    hidden_units = random.choice([512, 1_024] if has_wide_layer else [32, 64, 64, 128, 128, 256])
    logistic_penalty, mlp_penalty = (
        float(f"{draw_log_uniform(random, 0.3, maximum):.1g}") for maximum in (300, 30)
    )
    models = (
        ModelSpec("logistic_regression", l2_penalty=logistic_penalty, class_weight=class_weight),
        ModelSpec("mlp", int(hidden_units), mlp_penalty, class_weight),
    )
    return [Training(buyer_id, model, class_groups, point) for model in models]
