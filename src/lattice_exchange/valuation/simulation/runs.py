"""The trainings of one simulation. They depend on no metric."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.simulation.coordinates import Coordinates
from lattice_exchange.valuation.simulation.generator import SellerModel, TableGenerator
from lattice_exchange.valuation.simulation.pilot_labels import (
    compute_pilot_logits,
    draw_pilot_labels,
    read_accuracy,
)
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.simulation.sampler import DrawnTable, RowSampler
from lattice_exchange.valuation.simulation.task_rows import FeatureDecoder, sample_public_rows
from lattice_exchange.valuation.simulation.training import get_row_limit, train_models
from lattice_exchange.valuation.simulation.training_set import TrainingSet
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.class_groups import get_class_groups
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.types import TaskData

ProgressReporter = Callable[[float], None]
"""Receives the finished share of the work. It may raise an exception to cancel the work."""

PARTIAL_SHARE = 0.25
_MIN_BUYER_ROW_COUNT = 2_000
_TRAINING_PROGRESS = (0.5, 0.9, 1.0)


class TableChecks(NamedTuple):
    """Properties of a drawn table, or their means over a mix. Without a pilot, its fields are 0.

    Attributes:
        error_rate: The share of the rows whose label is not their class.
        linear_accuracy: The linear pilot's, on the real table.
        linear_deficit: That, minus its accuracy on the drawn table.
    """

    has_mixture: float
    has_histograms: float
    error_rate: float
    linear_accuracy: float
    linear_deficit: float
    mlp_accuracy: float
    mlp_deficit: float


@dataclass(frozen=True)
class TrainingRuns:
    """Probabilities of shape (class_count, row_count), on the validation rows sorted by label.

    Attributes:
        whole: After training on `sample_share` of the mix's rows, weighted as all of them.
        partial: The same for `PARTIAL_SHARE` of the sellers' rows.
        relabelled: With the MLP pilots' labels. For other models than an MLP, it is `whole`.
    """

    whole: FloatArray
    partial: FloatArray
    relabelled: FloatArray
    sample_share: float
    checks: TableChecks


def _build_buyer_set(context: MarketContext, data: TaskData, scaler: Scaler) -> TrainingSet:
    """Return the buyer's own rows, with the validation rows sorted by label."""
    order = np.argsort(data.validation_labels, kind="stable")
    return TrainingSet(
        scaler.standardize_features(data.train_features),
        data.train_labels,
        np.ones(len(data.train_labels)),
        scaler.standardize_features(data.validation_features[order]),
        int(get_class_groups(context, data).max()) + 1,
    )


@dataclass(frozen=True)
class TaskRows:
    """What the simulations of one task share, for any model and mix."""

    buyer: TrainingSet
    public: PublicRows
    decoder: FeatureDecoder
    class_groups: IntArray

    @classmethod
    def from_task(cls, context: MarketContext, data: TaskData) -> Self:
        """Sample and encode the real rows. The result is deterministic."""
        public, features = sample_public_rows(context, data, np.random.default_rng(0))
        public.compute_statistics()
        scaler = Scaler.from_features(data.train_features)
        buyer, groups = _build_buyer_set(context, data, scaler), get_class_groups(context, data)
        return cls(buyer, public, FeatureDecoder(public, features, scaler), groups)


class _SellerSample(NamedTuple):
    """The decoded rows of a drawn table. `labels` has its own, and those of `_apply_pilots`."""

    share: float
    features: FloatArray
    labels: IntArray
    checks: TableChecks


@dataclass(frozen=True)
class DrawnRows:
    """What a simulation leaves to one of the same model on a mix with further sellers."""

    samplers: dict[bool, RowSampler] = field(default_factory=dict)
    samples: dict[str, _SellerSample] = field(default_factory=dict)


def run_trainings(
    task_rows: TaskRows,
    model: ModelSpec,
    mix: Mix,
    generator: TableGenerator,
    *,
    drawn_rows: DrawnRows | None = None,
    seed: int = 0,
    report_progress: ProgressReporter = lambda _: None,
) -> TrainingRuns:
    """Draw a bounded sample of `mix`, and train `model` on it. It uses and fills `drawn_rows`."""
    rng, buyer, public = np.random.default_rng(seed), task_rows.buyer, task_rows.public
    width, is_relabelled = buyer.features.shape[1], model.kind == "mlp" and model.has_fast_estimate
    row_limit = get_row_limit(model, width, buyer.class_count)
    share = min(row_limit / (mix.seller_row_count + mix.buyer_row_count), 1)
    buyer_count = max(round(share * mix.buyer_row_count), _MIN_BUYER_ROW_COUNT)
    buyer = buyer.select_rows(rng.permutation(mix.buyer_row_count)[:buyer_count])
    # Rounding adds at most one row to each seller's sample. Unused pages are never allocated.
    capacity = len(buyer.labels) + math.ceil(share * mix.seller_row_count) + len(mix.profiles)
    features, sizes = np.empty((capacity, width), np.float32), [len(buyer.labels)]
    features[: sizes[0]], labels, checks = buyer.features, [np.stack([buyer.labels] * 2)], []
    drawn_rows = drawn_rows or DrawnRows()
    new_profiles = [x for x in mix.profiles if x.evidence_id not in drawn_rows.samples]
    new_mix = Mix.from_profiles(new_profiles, mix.buyer_row_count) if drawn_rows.samples else mix
    tables = generator.draw_tables(new_mix, share, rng, drawn_rows.samplers)
    for profile in mix.profiles:
        output = features[sum(sizes) :]
        if sample := drawn_rows.samples.get(profile.evidence_id):
            count = int(len(sample.features) * share / sample.share)
            indices = np.sort(rng.permutation(len(sample.features))[:count])
            sample.features.take(indices, axis=0, out=output[: len(indices)], mode="clip")
            sample = sample._replace(labels=sample.labels[:, indices])
        else:
            seller, table = next(tables)
            table_checks, pilot_labels = _apply_pilots(
                public.coordinates, seller, table, rng, is_relabelled=is_relabelled
            )
            task_rows.decoder.decode_table(table, rng, output := output[: len(table.rows)])
            table_labels = task_rows.class_groups[np.stack([table.labels, pilot_labels])]
            sample = _SellerSample(share, output, table_labels, table_checks)
            drawn_rows.samples[profile.evidence_id] = sample
        sizes.append(sample.labels.shape[1])
        labels.append(sample.labels)
        checks.append(sample.checks)
        report_progress(0.4 * len(checks) / len(mix.profiles))
    del tables  # It holds the last group's points.
    drawn_labels, pilot_labels = np.hstack(labels)
    masses = np.repeat(np.append(mix.buyer_mass, mix.seller_masses) / np.maximum(sizes, 1), sizes)
    rows = replace(buyer, features=features[: sum(sizes)], labels=drawn_labels, masses=masses)
    is_partial = (rng.random(len(masses)) < PARTIAL_SHARE) | (np.arange(len(masses)) < sizes[0])
    partial_rows = rows.select_rows(np.flatnonzero(is_partial))
    results: list[FloatArray] = []
    for probabilities in train_models(
        model, partial_rows, rows, pilot_labels, rng, sample_share=share
    ):
        report_progress(_TRAINING_PROGRESS[len(results)])
        results.append(probabilities)
    report_progress(1.0)
    mean_checks = TableChecks(*np.average(checks, axis=0, weights=mix.seller_masses).tolist())
    return TrainingRuns(results[1], results[0], results[-1], share, mean_checks)


def _apply_pilots(
    coordinates: Coordinates,
    seller: SellerModel,
    table: DrawnTable,
    rng: np.random.Generator,
    *,
    is_relabelled: bool,
) -> tuple[TableChecks, IntArray]:
    """Return the checks of `table`, and if `is_relabelled` an MLP pilot's labels, or its own."""
    pilots, labels, values, histogram_count = seller.profile.pilots, table.labels, [], 0
    for pilot in (pilots.linear, pilots.mlp):
        if pilot is None or pilot.label_counts is None or not len(labels):
            values += [0.0, 0.0]
            continue
        logits = compute_pilot_logits(coordinates, pilot, table.rows)
        accuracy = read_accuracy(pilot.label_counts)
        values += [accuracy, accuracy - float(np.mean(logits.argmax(axis=0) == table.labels))]
        histogram_count += 1
        if is_relabelled and pilot is pilots.mlp:
            labels = draw_pilot_labels(logits, pilot.label_counts, labels, rng)
    error_rate = np.count_nonzero(table.labels != table.classes) / max(len(labels), 1)
    return TableChecks(
        bool(seller.mixture), histogram_count / 2, float(error_rate), *values
    ), labels
