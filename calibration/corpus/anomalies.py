"""Randomized defects of users' tables. Each function changes any market, real or synthetic."""

from dataclasses import replace

import numpy as np

from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.market import Buyer, CorpusMarket, Table, TableMap
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import draw_normal, draw_tail_scales

_AFFECTED_SELLER_SHARE = 0.8
_MIN_BUYER_POSITIVE_COUNT = 5


def add_outliers(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Multiply 0.1 to 5% of a seller's rows by 2 to 50, or add noise of as many deviations."""

    def change_seller(table: Table) -> Table:
        share, scale = draw_log_uniform(random, 0.001, 0.05), draw_log_uniform(random, 2, 50)
        is_noise, row_count = random.random() < 0.6, int(share * len(table.labels))

        def change_rows(features: FloatArray, random: np.random.Generator) -> FloatArray:
            noise = features.std(axis=0) * draw_normal(random, row_count, market.width)
            features[:row_count] += (
                scale * noise if is_noise else (scale - 1) * features[:row_count]
            )
            return features

        return table.map_features(change_rows, share, scale, is_noise)

    return _map_most_sellers(market, change_seller, random)


def rescale_sellers(
    market: CorpusMarket,
    random: np.random.Generator,
    scale_ranges: tuple[tuple[float, float], ...] = ((0.4, 0.9), (0.5, 2), (1.3, 10)),
) -> CorpusMarket:
    """Scale a seller's features within one of `scale_ranges`, about the origin or their mean."""

    def change_seller(table: Table) -> Table:
        scale = draw_log_uniform(random, *random.choice(scale_ranges))
        is_centered = random.random() < 0.5
        return table.map_features(
            lambda features, _: (
                scale * features + is_centered * (1 - scale) * features.mean(axis=0)
            ),
            scale,
            is_centered,
        )

    return _map_most_sellers(market, change_seller, random)


def attenuate_signal(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Contract a seller's class means, or add noise of 0.2 to 1.5 deviations to all its rows."""

    def change_seller(table: Table) -> Table:
        if random.random() < 0.5:
            return _contract_class_means(table, random.uniform(0.2, 0.8))
        scale = draw_log_uniform(random, 0.2, 1.5)

        def add_noise(features: FloatArray, random: np.random.Generator) -> FloatArray:
            features += features.std(axis=0) * draw_normal(random, *features.shape, scale=scale)
            return features

        return table.map_features(add_noise, scale)

    return _map_most_sellers(market, change_seller, random)


def confound_classes(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Offset each class of a seller, as its own camera would. Some sellers lose the true signal."""

    def change_seller(table: Table) -> Table:
        if random.random() < 0.25:
            table = _contract_class_means(table, random.uniform(0.5, 1))
        length, is_isotropic = draw_log_uniform(random, 0.7, 8), random.random() < 0.5
        return _draw_class_shift(market, length, random, is_isotropic=is_isotropic)(table)

    return _map_most_sellers(market, change_seller, random)


def assign_cameras_by_class(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Offset each row by one of 4 to 10 cameras. At a seller, each class has only one to three."""
    camera_count, scale = int(random.integers(4, 11)), draw_log_uniform(random, 0.25, 0.8)
    deviations = market.reference.load_features().std(axis=0, dtype=np.float32)
    offsets = deviations * draw_normal(random, camera_count, market.width, scale=scale)

    def add_offsets(table: Table, cameras: IntArray) -> Table:
        return table.map_features(lambda features, _: features + offsets[cameras], scale)

    def change_table(table: Table) -> Table:
        return add_offsets(table, random.integers(camera_count, size=len(table.labels)))

    def change_seller(table: Table) -> Table:
        first_cameras = random.integers(camera_count, size=market.class_count)[table.labels]
        steps = random.integers(random.integers(1, 4), size=len(table.labels))
        return add_offsets(table, (first_cameras + steps) % camera_count)

    changed = market.map_buyers(change_table).map_sellers(change_seller)
    return replace(changed, reference=change_table(market.reference))


def project_features(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Replace all features by the reference set's first 64 to 128 principal components."""
    reference, width = market.reference.load_rows()[0], int(random.choice([64, 96, 128, 128]))
    center = reference.mean(axis=0)
    axes = np.linalg.svd(reference - center, full_matrices=False)[2][:width].T

    def change_table(table: Table) -> Table:
        return table.map_features(lambda features, _: (features - center) @ axes, width)

    return replace(market.map_tables(change_table), width=width)


def separate_classes(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Offset each class equally for all parties, which raises the baselines."""
    return market.map_tables(_draw_class_shift(market, random.uniform(1.5, 3.5), random))


def make_positives_rare(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Leave one class 1 to 6% of a buyer's rows, and 0 to 5% of a seller's, some mislabelled."""
    positive_class = int(np.argsort(np.bincount(market.reference.labels), kind="stable")[-2])
    if random.random() < 0.6:
        original_class, positive_class = positive_class, 1
        market = replace(market, class_count=2).map_tables(
            lambda table: table.replace_labels((table.labels == original_class).astype(np.int64))
        )

    def subsample_positives(table: Table, share: float, min_count: int = 0) -> Table:
        is_positive = table.labels == positive_class
        kept_count = max(min_count, int(share * np.sum(~is_positive)))
        dropped = random.permutation(np.flatnonzero(is_positive))[kept_count:]
        return table.select_rows(np.delete(np.arange(len(is_positive)), dropped))

    def change_seller(table: Table) -> Table:
        share = draw_log_uniform(random, 0.003, 0.05) * (random.random() < 0.85)
        table = subsample_positives(table, share)
        error_rate = draw_log_uniform(random, 0.002, 0.03) * (random.random() < 0.5)
        is_wrong = random.random(len(table.labels)) < error_rate
        return table.replace_labels(np.where(is_wrong, positive_class, table.labels), error_rate)

    buyer_share = draw_log_uniform(random, 0.01, 0.06)
    market = market.map_sellers(change_seller).map_buyers(
        lambda table: subsample_positives(table, buyer_share, _MIN_BUYER_POSITIVE_COUNT)
    )
    return replace(market, positive_class=positive_class)


def shuffle_seller_labels(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Give 20 to 100% of a seller's rows the label of a random row."""
    return market.map_sellers(
        lambda table: _shuffle_labels(table, min(1, draw_log_uniform(random, 0.2, 1.2)), random)
    )


def shuffle_buyer_labels(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Give 5 to 30% of the rows of all buyers' sets the label of a random row."""
    share = random.uniform(0.05, 0.3)
    return market.map_buyers(lambda table: _shuffle_labels(table, share, random))


def drop_classes(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Remove up to 70% of a seller's classes. In half of the markets all rows get heavy tails."""

    def change_seller(table: Table) -> Table:
        counts = np.bincount(table.labels)
        kept_count = max(2, int(np.count_nonzero(counts) * random.uniform(0.3, 0.8)))
        classes = random.choice(len(counts), kept_count, replace=False, p=counts / counts.sum())
        return table.select_rows(np.flatnonzero(np.isin(table.labels, classes)))

    degrees_of_freedom = random.uniform(3, 8)

    def add_tails(features: FloatArray, random: np.random.Generator) -> FloatArray:
        scales = draw_tail_scales(random, len(features), degrees_of_freedom)
        return np.asarray(scales * features + (1 - scales) * features.mean(axis=0))

    if random.random() < 0.5:
        market = market.map_tables(lambda table: table.map_features(add_tails, degrees_of_freedom))
    return market.map_sellers(change_seller)


def drop_buyer_classes(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Remove up to 30% of the classes from half of the buyers' training sets."""

    def change_buyer(buyer: Buyer) -> Buyer:
        classes = random.permutation(np.unique(buyer.train.labels))
        dropped = classes[: int(len(classes) * max(random.uniform(-0.3, 0.3), 0))]
        indices = np.flatnonzero(~np.isin(buyer.train.labels, dropped))
        return replace(buyer, train=buyer.train.select_rows(indices))

    return replace(market, buyers={key: change_buyer(x) for key, x in market.buyers.items()})


def zero_reference_features(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Make 5 to 70% of the features constant in the reference set."""
    column_count = int(market.width * random.uniform(0.05, 0.7))
    return replace(market, reference=_scale_columns(market.reference, column_count, 0))


def shrink_buyer_features(market: CorpusMarket, random: np.random.Generator) -> CorpusMarket:
    """Scale up to three features by 1e-5 to 0.1 in a buyer's training set, or in all its sets."""

    def change_buyer(buyer: Buyer) -> Buyer:
        column_count, scale = int(random.integers(1, 4)), draw_log_uniform(random, 1e-5, 0.1)
        scaled = buyer.map_tables(lambda table: _scale_columns(table, column_count, scale))
        return scaled if random.random() < 0.6 else replace(buyer, train=scaled.train)

    buyers = {buyer_id: change_buyer(buyer) for buyer_id, buyer in market.buyers.items()}
    return replace(market, buyers=buyers)


def _map_most_sellers(
    market: CorpusMarket, change_table: TableMap, random: np.random.Generator
) -> CorpusMarket:
    return market.map_sellers(
        lambda table: change_table(table) if random.random() < _AFFECTED_SELLER_SHARE else table
    )


def _shuffle_labels(table: Table, share: float, random: np.random.Generator) -> Table:
    is_shuffled = random.random(len(table.labels)) < share
    labels = np.where(is_shuffled, random.permutation(table.labels), table.labels)
    return table.replace_labels(labels, float(np.mean(labels != table.labels)))


def _scale_columns(table: Table, column_count: int, scale: float) -> Table:
    def change_columns(features: FloatArray, _: np.random.Generator) -> FloatArray:
        features[:, :column_count] *= scale
        return features

    return table.map_features(change_columns, column_count, scale)


def _contract_class_means(table: Table, share: float) -> Table:
    def contract_means(features: FloatArray, _: np.random.Generator) -> FloatArray:
        center = features.mean(axis=0)
        for label in np.unique(table.labels):
            is_in_class = table.labels == label
            features[is_in_class] -= share * (features[is_in_class].mean(axis=0) - center)
        return features

    return table.map_features(contract_means, share)


def _draw_class_shift(
    market: CorpusMarket, length: float, random: np.random.Generator, *, is_isotropic: bool = False
) -> TableMap:
    """Draw class offsets of `length` deviations: isotropic, or with the reference covariance."""
    reference, _ = market.reference.load_rows()
    isotropic = reference.std(axis=0) * draw_normal(random, market.class_count, market.width)
    weights = draw_normal(random, market.class_count, len(reference), scale=len(reference) ** -0.5)
    offsets = isotropic if is_isotropic else weights @ (reference - reference.mean(axis=0))
    offsets *= length * market.width**-0.5
    return lambda table: table.map_features(
        lambda features, _: features + offsets[table.labels], length, is_isotropic
    )
