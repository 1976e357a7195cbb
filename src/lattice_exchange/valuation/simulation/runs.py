"""The trainings of one simulation. They depend on no metric."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.simulation.generator import ReleaseLoader, TableGenerator
from lattice_exchange.valuation.simulation.task_rows import FeatureDecoder, sample_public_rows
from lattice_exchange.valuation.simulation.training import get_row_limit
from lattice_exchange.valuation.simulation.training_set import TrainingSet
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.class_groups import get_class_groups
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.types import TaskData

ProgressReporter = Callable[[float], None]
"""Receives the finished share of the work. It may raise an exception to cancel the work."""

_MIN_BUYER_ROW_COUNT = 2_000
_PARTIAL_SHARE = 0.25


@dataclass(frozen=True)
class TrainingRuns:
    """Probabilities of shape (class_count, row_count), on the validation rows sorted by label.

    Attributes:
        probabilities: By the share of the sellers' rows, in increasing order up to 1.
    """

    probabilities: dict[float, FloatArray]


def build_buyer_set(context: MarketContext, data: TaskData) -> TrainingSet:
    """Return the buyer's own rows, with the validation rows sorted by label."""
    scaler = Scaler.from_features(data.train_features)
    order = np.argsort(data.validation_labels, kind="stable")
    return TrainingSet(
        scaler.standardize_features(data.train_features),
        data.train_labels,
        np.ones(len(data.train_labels)),
        scaler.standardize_features(data.validation_features[order]),
        int(get_class_groups(context, data).max()) + 1,
    )


def run_trainings(
    context: MarketContext,
    data: TaskData,
    mix: Mix,
    load_releases: ReleaseLoader,
    *,
    seed: int,
    report_progress: ProgressReporter,
) -> TrainingRuns:
    """Draw a bounded sample of `mix`, and train `data.model` on it and on a part of it."""
    rng, buyer = np.random.default_rng(seed), build_buyer_set(context, data)
    public, public_features = sample_public_rows(context, data, rng)
    decoder = FeatureDecoder(public, public_features, Scaler.from_features(data.train_features))
    row_limit = get_row_limit(data.model, context.transform.input_width, buyer.class_count)
    share = min(row_limit / (mix.seller_row_count + mix.buyer_row_count), 1)
    buyer_count = max(round(share * mix.buyer_row_count), _MIN_BUYER_ROW_COUNT)
    indices = rng.permutation(mix.buyer_row_count)[:buyer_count]
    features, labels = [buyer.features[indices]], [buyer.labels[indices]]
    for _, table in TableGenerator(public, rng).draw_tables(mix.profiles, load_releases, share):
        features.append(decoder.decode_table(table, rng))
        labels.append(get_class_groups(context, data)[table.labels])
        report_progress(0.4 * (len(labels) - 1) / len(mix.profiles))
    sizes = [len(part) for part in labels]
    masses = np.repeat(np.append(mix.buyer_mass, mix.seller_masses) / np.maximum(sizes, 1), sizes)
    whole = replace(buyer, features=np.vstack(features), labels=np.hstack(labels), masses=masses)
    del features
    is_kept = (rng.random(len(masses)) < _PARTIAL_SHARE) | (np.arange(len(masses)) < sizes[0])
    part = replace(
        whole,
        features=whole.features[is_kept],
        labels=whole.labels[is_kept],
        masses=masses[is_kept],
    )
    probabilities = {_PARTIAL_SHARE: part.predict(data.model, rng)}
    report_progress(0.6)
    probabilities[1.0] = whole.predict(data.model, rng)
    report_progress(1.0)
    return TrainingRuns(probabilities)
