"""The rows, tasks and mixes of each calibration market, all determined by its seed."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.random_family import RandomFamily
from lattice_exchange.datasets.transform import MAX_DIMENSION
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.families.base import Family, draw_normal
from lattice_exchange.simulation.ground_truth import LabelledRows
from lattice_exchange.valuation.market.mix import BUYER_SHARES
from lattice_exchange.valuation.types import TaskData

# The family of the market with seed i is entry i modulo the length. The length is a prime, so that
# every family meets every fold and every variant.
FAMILY_CYCLE = (
    *("modes", "real", "parts", "dermatology", "factors", "manifolds", "modes", "boundary"),
    *("real", "histogram", "modes", "spherical", "parts", "teacher", "manifolds", "real"),
    *("factors", "boundary", "dermatology"),
)
FIRST_SEED = 20_000
LAST_SEED = 20_968
_BUYER_COUNT = 2
_SKEWED_MISLABELLING_PROBABILITY = 0.3
_MAX_LOGISTIC_ROW_COUNT = 350_000
_VALIDATION_ROW_COUNT = 2_500

TableSampler = Callable[[int], LabelledRows]
"""Draws a new seller's table of about that many rows."""
MarketRows = tuple[LabelledRows, list[LabelledRows], list[tuple[LabelledRows, LabelledRows]]]


@dataclass(frozen=True)
class _Layout:
    """The number of sellers of the markets from `first_seed` on, and their mixes' sizes."""

    first_seed: int
    seller_count: int
    mlp_mix_sizes: tuple[int, ...]
    logistic_mix_sizes: tuple[int, ...]


_PLAIN = _Layout(FIRST_SEED, 5, (1, 1, 1, 1, 2, 2, 4), (1, 1, 1, 3))
# Many small sellers.
_CROWDED = _Layout(20_760, 14, (1, 3, 6, 9, 14), (5, 12))
# Every mix has the first seller, which is far larger than the others.
_SKEWED = _Layout(20_836, 4, (2, 2, 3), ())


@dataclass(frozen=True)
class Request:
    """One mix on the task with `task_index`. `buyer_share` is None under pooled weighting."""

    task_index: int
    seller_ids: tuple[str, ...]
    buyer_share: float | None


@dataclass(frozen=True)
class CalibrationMarket:
    """Everything that a market's parties hold."""

    family: str
    class_count: int
    max_dimension: int
    reference: LabelledRows
    sellers: dict[str, LabelledRows]
    tasks: list[TaskData]
    requests: list[Request]
    draw_table: TableSampler


def is_projected(seed: int) -> bool:
    """Return whether the public transform drops columns, as it does for wide encoders."""
    return seed % 11 == 0


def draw_market(seed: int, real_path: Path) -> CalibrationMarket:
    """Draw the market of `seed`. One task in seven up-weights the buyer's rows."""
    random = np.random.default_rng(seed)
    family = FAMILY_CYCLE[seed % len(FAMILY_CYCLE)]
    layout = next(x for x in (_SKEWED, _CROWDED, _PLAIN) if seed >= x.first_seed)
    if family == "real":
        rows, draw_table = _cut_real_rows(real_path, layout, random)
    else:
        rows, draw_table = _draw_rows(family, layout, random)
    max_dimension = MAX_DIMENSION
    if is_projected(seed):
        rows = _widen_rows(rows, random)
        max_dimension = min(int(rows[0][0].shape[1] / random.uniform(1.5, 4)), 128)
    reference, seller_rows, buyers = rows
    sellers = {f"s{index}": rows for index, rows in enumerate(seller_rows)}
    tasks: list[TaskData] = []
    requests = []
    for train, validation in buyers:
        hidden_units = int(random.choice([16, 32, 48, 64, 64, 64, 128, 128, 128, 256]))
        for kind in ("mlp", "logistic_regression"):
            model = ModelSpec(kind, hidden_units, draw_log_uniform(random, 0.2, 30))
            is_weighted = random.random() < 1 / 7 and not is_projected(seed)
            seller_ids = random.permutation(sorted(sellers))
            sizes = layout.mlp_mix_sizes if kind == "mlp" else layout.logistic_mix_sizes
            for index, size in enumerate(sizes):
                mix = tuple(np.roll(seller_ids, -index)[:size].tolist())
                if layout is _SKEWED:
                    mix = ("s0", *np.roll(seller_ids[seller_ids != "s0"], -index).tolist())[:size]
                buyer_share = float(random.choice(BUYER_SHARES)) if is_weighted else None
                row_count = sum(len(sellers[seller_id][1]) for seller_id in mix)
                if kind == "mlp" or row_count < _MAX_LOGISTIC_ROW_COUNT:
                    requests.append(Request(len(tasks), mix, buyer_share))
            tasks.append(TaskData(*train, *validation, model))
    tables = (reference, *seller_rows, *(rows for buyer in buyers for rows in buyer))
    class_count = 1 + int(max(labels.max() for _, labels in tables))
    return CalibrationMarket(
        family, class_count, max_dimension, reference, sellers, tasks, requests, draw_table
    )


def _draw_rows(
    family_name: str, layout: _Layout, random: np.random.Generator
) -> tuple[MarketRows, TableSampler]:
    """Draw the reference set, the sellers' tables and the buyers' sets."""
    is_built_in = family_name in FAMILIES
    family = FAMILIES[family_name](random) if is_built_in else RandomFamily(random, family_name)
    scale = random.choice([0.15, 0.5, 1, 1, 1, 2]) * min(1, 80 / family.width)
    min_row_count = random.choice([3_000, 14_000, 14_000, 14_000])
    row_counts = [
        draw_log_uniform(random, min_row_count, 25_000 + 200_000 * scale)
        for _ in range(min(layout.seller_count, _PLAIN.seller_count))
    ]
    if random.random() < 0.2:
        row_counts[0] = draw_log_uniform(random, 300_000, 2_000_000) * min(1, 48 / family.width)
    if layout is _SKEWED:
        row_counts[0] = draw_log_uniform(random, 400_000, 2_000_000) * min(1, 64 / family.width)
    if layout is _CROWDED:
        row_counts = [draw_log_uniform(random, 10_000, 45_000) for _ in range(layout.seller_count)]
    sellers = [_draw_table(family, random, int(row_count)) for row_count in row_counts]
    if layout is _SKEWED and random.random() < _SKEWED_MISLABELLING_PROBABILITY:
        features, labels = sellers[0]
        is_swapped = random.random(len(labels)) < random.uniform(0.3, 0.8)
        swapped_labels = random.permutation(len(family.class_prior))[labels]
        sellers[0] = features, np.where(is_swapped, swapped_labels, labels)
    buyers = [
        (
            site.sample_rows(_draw_train_size(random), random),
            site.sample_rows(_VALIDATION_ROW_COUNT, random),
        )
        for site in (sites.draw_buyer_site(family, random) for _ in range(_BUYER_COUNT))
    ]
    reference_size = int(random.choice([2_000, 2_000, 4_000]))
    reference = sites.draw_reference_site(family, random).sample_rows(reference_size, random)
    return (reference, sellers, buyers), functools.partial(_draw_table, family, random)


def _draw_table(family: Family, random: np.random.Generator, row_count: int) -> LabelledRows:
    blocks = list(sites.draw_seller_site(family, random).sample_blocks(row_count, random))
    return np.vstack([x for x, _ in blocks]), np.hstack([y for _, y in blocks])


def _cut_real_rows(
    path: Path, layout: _Layout, random: np.random.Generator
) -> tuple[MarketRows, TableSampler]:
    """Cut a market from a file with `features`, `labels` and `site`, at times merging classes."""
    with np.load(path) as table:
        features = table["features"][:, : random.choice([32, 64, 128, 128])].astype(np.float32)
        labels, site_indices = table["labels"].astype(np.int64), table["site"]
    if random.random() < 0.3:
        labels = random.permutation(labels.max() + 1)[labels] % random.integers(2, 7)
    prior = random.permutation(np.arange(1, labels.max() + 2) ** -random.uniform(0, 1))
    is_free = np.ones(len(labels), dtype=bool)

    def draw_indices(count: int, class_weights: FloatArray) -> IntArray:
        site_weights = random.dirichlet(np.full(site_indices.max() + 1, random.uniform(0.15, 1.5)))
        weights = class_weights[labels] * (site_weights[site_indices] + 1e-6) * is_free
        count = min(count, np.count_nonzero(weights))
        return random.choice(len(labels), count, replace=False, p=weights / weights.sum())

    held, split = [], _VALIDATION_ROW_COUNT
    for count in (2_000, *(split + _draw_train_size(random) for _ in range(_BUYER_COUNT))):
        indices = random.permutation(draw_indices(count, prior**0.5))
        is_free[indices] = False
        held.append((features[indices], labels[indices]))

    def draw_table(row_count: int, shares: FloatArray) -> LabelledRows:
        indices = draw_indices(row_count, shares)
        errors = sites.draw_seller_label_errors(shares, random)
        return features[indices], errors.corrupt_labels(labels[indices], random)

    def draw_shares() -> FloatArray:
        return sites.draw_seller_class_probabilities(prior / prior.sum(), random)

    sellers = []
    for _ in range(layout.seller_count):
        shares = draw_shares()
        sellers.append(draw_table(int(draw_log_uniform(random, 4_000, 30_000)), shares))
    buyers = [((x[split:], y[split:]), (x[:split], y[:split])) for x, y in held[1:]]
    return (held[0], sellers, buyers), lambda row_count: draw_table(row_count, draw_shares())


def _widen_rows(market: MarketRows, random: np.random.Generator) -> MarketRows:
    """Pass narrow features through a wider random layer. Tables are cut, to bound the cost."""
    reference, sellers, buyers = market
    sellers = [(features[:40_000], labels[:40_000]) for features, labels in sellers]
    width = reference[0].shape[1]
    if width > 64 and random.random() < 0.7:
        return reference, sellers, buyers
    center, deviations = reference[0].mean(axis=0), reference[0].std(axis=0).mean()
    weights = draw_normal(random, width, int(random.choice([192, 384, 512])), scale=width**-0.5)
    bias, noise = random.uniform(0, 2.5), draw_log_uniform(random, 0.05, 0.5)

    def widen_features(rows: LabelledRows) -> LabelledRows:
        features = np.maximum((rows[0] - center) / deviations @ weights + bias, 0)
        return features + draw_normal(random, *features.shape, scale=noise), rows[1]

    return (
        widen_features(reference),
        [*map(widen_features, sellers)],
        [(widen_features(a), widen_features(b)) for a, b in buyers],
    )


def _draw_train_size(random: np.random.Generator) -> int:
    return int(draw_log_uniform(random, 200, 3_000))
