"""Markets cut from the embeddings of one image set.

Patients are split between the reference set, the buyers and the sellers. Sellers draw from one
pool, so they share images with each other, mostly as views by different cameras.
"""

import functools
import hashlib
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from calibration.corpus.embeddings import ENCODERS, EmbeddingStore
from calibration.corpus.label_schemes import (
    LabelScheme,
    draw_label_errors,
    draw_label_scheme,
    draw_uniform_errors,
)
from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.layouts import RandomLayout
from calibration.corpus.market import (
    LARGE_SELLER_ROW_COUNT,
    LEAN_SELLER_COUNT,
    Buyer,
    CorpusMarket,
    Table,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.sites import LabelErrors

_HOME_CAMERA_WEIGHT = 50.0
_NEXT_CAMERA_WEIGHT = 1e-4
_FOREIGN_SELLER_SHARE = 0.75
_LARGE_SELLER_COUNT = 6
_SMALL_SELLER_ROW_COUNTS = (6_000, 3_500, 2_000, 1_000)
_MAX_ROWS_PER_PATIENT = 2
_TEST_ROW_COUNT = 3_000
# Rows beyond a buyer's needs, which replace those of a patient who would be in two of its sets.
_SPARE_ROW_COUNT = 200

_LabelErrorSampler = Callable[[FloatArray, np.random.Generator], LabelErrors]


@dataclass(frozen=True)
class Layout:
    """The parties of a market.

    Attributes:
        label_scheme: How the image set's classes become the market's.
        extra_seller_count: Further sellers of 1,000 to 2,000 rows, for mixes of dozens.
        max_train_row_count: Size of the largest buyer's training set.
        pool_boundaries: Cumulative shares of the patients for the reference set and the buyers.
        is_lean: Whether there are only four large sellers and a small one.
    """

    label_scheme: LabelScheme
    extra_seller_count: int = 0
    max_train_row_count: int = 10_000
    pool_boundaries: tuple[float, float] = (0.08, 0.40)
    is_lean: bool = False


LAYOUTS = {
    "native": Layout("native"),
    "tail": Layout("long_tail", extra_seller_count=22),
    "binary": Layout("binary"),
    "large": Layout("merged", max_train_row_count=100_000, pool_boundaries=(0.03, 0.58)),
    "lean0": Layout("long_tail", is_lean=True),
    "lean1": Layout("binary", is_lean=True),
    "lean2": Layout("merged", is_lean=True),
    "lean3": Layout("native", is_lean=True),
}


class _MarketCutter:
    """Draws each party's rows. The order of calls determines the result."""

    def __init__(
        self, store: EmbeddingStore, encoder_name: str, layout: Layout, random: np.random.Generator
    ) -> None:
        self._random = random
        self._views = store.read_index()
        self._features_path = store.get_features_path(encoder_name)
        self._identity = f"{store.name} {ENCODERS[encoder_name]}"
        class_map, self.prior = draw_label_scheme(
            store.image_set, layout.label_scheme, np.bincount(self._views.labels), random
        )
        self._labels = class_map[self._views.labels]
        self.camera_count = int(self._views.camera_indices.max()) + 1
        self._cameras = random.permutation(self.camera_count)
        pools = np.searchsorted(layout.pool_boundaries, self._draw_patient_quantiles())
        self._reference_pool, self._buyer_pool, self._seller_pool = (
            np.flatnonzero(pools == index) for index in range(3)
        )
        self._small_seller_counts = np.zeros(self._views.image_indices.max() + 1)
        self.max_seller_row_count = max(len(self._seller_pool) // 2, LARGE_SELLER_ROW_COUNT + 1)

    def weigh_home_camera(self, camera_rank: int | None) -> FloatArray:
        """Return each camera's weight for a party with one main camera, or with none."""
        weights = np.ones(self.camera_count)
        if camera_rank is not None:
            weights[self._cameras[camera_rank % self.camera_count]] = _HOME_CAMERA_WEIGHT
        return weights

    def draw_reference(self, camera_weights: FloatArray, row_count: int | None = None) -> Table:
        """Draw the public set, with every class. Without `row_count` it oversamples rare ones."""
        pool, shares = self._reference_pool, self.prior
        if row_count is None:
            row_count, shares = max(2_000, 30 * len(self.prior)), np.sqrt(self.prior)
        weights = camera_weights[self._views.camera_indices[pool]]
        rows = self._draw_rows(pool, row_count, shares, weights)
        first_rows = pool[np.unique(self._labels[pool], return_index=True)[1]]
        return self._build_table(self._random.permutation(np.union1d(rows, first_rows)))

    def draw_buyer(self, train_row_count: int, camera_weights: FloatArray) -> Buyer:
        """Draw a buyer's three sets, which share no patient."""
        counts = (train_row_count, int(self._random.integers(2_000, 3_001)), _TEST_ROW_COUNT)
        shares = self.prior * self._random.lognormal(0, 0.3, len(self.prior))
        weights = camera_weights[self._views.camera_indices[self._buyer_pool]]
        rows = self._draw_rows(self._buyer_pool, sum(counts) + _SPARE_ROW_COUNT, shares, weights)
        patients = self._views.patient_indices
        patient_ranks = self._random.permutation(patients.max() + 1)
        rows = rows[np.argsort(patient_ranks[patients[rows]], kind="stable")]
        tables = []
        for count in counts:
            tables.append(self._build_table(self._random.permutation(rows[:count])))
            rows = rows[~np.isin(patients[rows], patients[rows[:count]])]
        return Buyer(*tables)

    def draw_seller(
        self, row_count: int, camera_weights: FloatArray, draw_errors: _LabelErrorSampler
    ) -> Table:
        """Draw a seller. One in three declares patients, and one in four lacks some classes.

        `camera_weights` has an entry for each camera, or a row of them for each class.
        """
        pool, images, random = self._seller_pool, self._views.image_indices, self._random
        shares = self.prior * random.lognormal(0, random.uniform(0.2, 0.8), len(self.prior))
        if random.random() < 0.25:
            shares[(random.random(len(shares)) < 0.3) & (shares < np.sort(shares)[-2])] = 0
        if declares_patients := random.random() < 1 / 3:
            pool = pool[_rank_within_groups(images[pool], pool) < _MAX_ROWS_PER_PATIENT]
        class_weights = np.broadcast_to(camera_weights, (len(self.prior), self.camera_count))
        weights = class_weights[self._labels[pool], self._views.camera_indices[pool]]
        if row_count < LARGE_SELLER_ROW_COUNT:
            weights *= 0.01 ** self._small_seller_counts[images[pool]]
        rows = random.permutation(self._draw_rows(pool, row_count, shares, weights))
        self._small_seller_counts[images[rows]] += row_count < LARGE_SELLER_ROW_COUNT
        errors = draw_errors(shares, random)
        # All views of an image get one label, as the images of one lesion do.
        _, first, inverse = np.unique(images[rows], return_index=True, return_inverse=True)
        labels = errors.corrupt_labels(self._labels[rows[first]], random)[inverse]
        return replace(self._build_table(rows, labels), declares_patients=declares_patients)

    def _draw_patient_quantiles(self) -> FloatArray:
        """Return for each view its patient's random quantile within the source class."""
        first_views = np.unique(self._views.patient_indices, return_index=True)[1]
        labels = self._views.labels[first_views]
        ranks = _rank_within_groups(labels, self._random.random(len(labels)))
        return (ranks / np.bincount(labels)[labels])[self._views.patient_indices]

    def _draw_rows(
        self, pool: IntArray, row_count: int, class_shares: FloatArray, weights: FloatArray
    ) -> IntArray:
        """Approach `class_shares` as far as `pool` allows, and follow `weights` within a class."""
        labels = self._labels[pool]
        class_weights = np.maximum(class_shares[labels], 1e-12) / np.bincount(labels)[labels]
        keys = self._random.exponential(size=(2, len(pool)))
        drawn_labels = labels[np.argsort(keys[0] / class_weights)[:row_count]]
        counts = np.bincount(drawn_labels, minlength=len(class_shares))
        return pool[_rank_within_groups(labels, keys[1] / weights) < counts[labels]]

    def _build_table(self, rows: IntArray, labels: IntArray | None = None) -> Table:
        labels = self._labels[rows] if labels is None else labels
        content = self._identity.encode() + np.stack([rows, labels]).astype("<i8").tobytes()
        return Table(
            fingerprint=hashlib.sha256(content).hexdigest(),
            labels=labels,
            load_features=lambda: np.load(self._features_path, mmap_mode="r")[rows],
            label_error_rate=float(np.mean(labels != self._labels[rows])),
            image_indices=self._views.image_indices[rows],
        )


def cut_real_market(
    name: str, store: EmbeddingStore, encoder_name: str, layout: Layout, random: np.random.Generator
) -> CorpusMarket:
    """Cut three buyers, the reference set and the sellers of `layout`."""
    cutter = _MarketCutter(store, encoder_name, layout, random)
    class_count = len(cutter.prior)
    reference = cutter.draw_reference(cutter.weigh_home_camera(-1))
    buyers = [
        cutter.draw_buyer(
            max(int(draw_log_uniform(random, 250, 900)), 8 * class_count),
            cutter.weigh_home_camera(0),
        ),
        cutter.draw_buyer(int(draw_log_uniform(random, 1_200, 3_000)), cutter.weigh_home_camera(1)),
        cutter.draw_buyer(layout.max_train_row_count, cutter.weigh_home_camera(None)),
    ]
    row_counts = [
        *random.integers(LARGE_SELLER_ROW_COUNT, cutter.max_seller_row_count, _LARGE_SELLER_COUNT),
        *_SMALL_SELLER_ROW_COUNTS,
        *random.integers(1_000, 2_000, layout.extra_seller_count),
    ]
    if layout.is_lean:
        row_counts[LEAN_SELLER_COUNT - 1 :] = [draw_log_uniform(random, 1_000, 10_000)]
    sellers = [
        cutter.draw_seller(
            int(row_count),
            cutter.weigh_home_camera(index),
            functools.partial(draw_label_errors, is_exact=index == 0),
        )
        for index, row_count in enumerate(row_counts)
    ]
    width = ENCODERS[encoder_name].width
    return CorpusMarket.from_parties(name, width, class_count, reference, sellers, buyers)


def cut_random_market(
    name: str,
    store: EmbeddingStore,
    encoder_name: str,
    layout: RandomLayout,
    label_scheme: LabelScheme,
    random: np.random.Generator,
) -> CorpusMarket:
    """Cut a market of `layout`. A party uses a further camera only if its own have too few rows.

    Three cameras are the buyers'. Most sellers use those last.
    """
    cutter = _MarketCutter(
        store, encoder_name, Layout(label_scheme, pool_boundaries=(0.06, 0.33)), random
    )
    buyer_cameras = random.permutation(cutter.camera_count)[:3]

    def draw_buyer(train_row_count: int) -> Buyer:
        ranks = 1 + random.permutation(cutter.camera_count)
        ranks[random.permutation(buyer_cameras)[: layout.draw_buyer_site_count(random)]] = 0
        if layout.class_camera_range:
            ranks[:] = 0
        return cutter.draw_buyer(train_row_count, _NEXT_CAMERA_WEIGHT**ranks)

    def draw_seller(row_count: int) -> Table:
        ranks = random.permutation(cutter.camera_count)
        if random.random() < _FOREIGN_SELLER_SHARE:
            ranks[buyer_cameras] += cutter.camera_count
        if layout.class_camera_range:
            cameras = layout.draw_class_cameras(len(cutter.prior), cutter.camera_count, random)
            ranks = np.all(cameras[:, :, None] != np.arange(cutter.camera_count), axis=1).astype(
                int
            )
        return cutter.draw_seller(
            min(row_count, cutter.max_seller_row_count), _NEXT_CAMERA_WEIGHT**ranks, draw_errors
        )

    has_random_labels = random.random() < layout.random_label_probability
    draw_errors: _LabelErrorSampler = (
        draw_uniform_errors if has_random_labels else draw_label_errors
    )
    has_home_camera = random.random() < 0.6 and not layout.class_camera_range
    reference = cutter.draw_reference(
        cutter.weigh_home_camera(0 if has_home_camera else None), layout.draw_reference_size(random)
    )
    buyers = list(map(draw_buyer, layout.draw_train_row_counts(random)))
    sellers = list(map(draw_seller, layout.draw_seller_row_counts(random)))
    width = ENCODERS[encoder_name].width
    return CorpusMarket.from_parties(name, width, len(cutter.prior), reference, sellers, buyers)


def _rank_within_groups(groups: IntArray, keys: FloatArray | IntArray) -> IntArray:
    """Return each element's zero-based rank by `keys` among the elements of its group."""
    order = np.lexsort((keys, groups))
    ranks = np.empty(len(order), np.int64)
    ranks[order] = np.arange(len(order)) - np.searchsorted(groups[order], groups[order])
    return ranks
