"""The costly part of an in-process trial: each node's evidence, and the ground truth.

Neither depends on the estimator or on the pricing, so one simulation serves later runs too.
"""

import functools
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.transform import PublicTransform, fit_transform, quantize_rows
from lattice_exchange.simulation.evidence import SellerEvidence, Table
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.statistics.context import MarketContext, build_context
from testing.cheating.catalogue import INFLATION_FACTOR, Cheat, Resources
from testing.cheating.fabrication import Records
from testing.cheating.markets import draw_useful_records, read_records
from testing.cheating.offers import MODELS
from testing.cheating.simulated_nodes import NODES_BY_ENGINE


@dataclass(frozen=True)
class CheatEvidence:
    """The evidence of a cheat's identities and of its twin, by seller ID.

    Attributes:
        true_gains: The accuracy gain of the cheat's real records, by buyer and then by model.
    """

    identities: dict[str, SellerEvidence]
    twin: dict[str, SellerEvidence]
    true_gains: list[float]


@dataclass(frozen=True)
class TrialEvidence:
    """One seed's market. Each of `buyers` is a training set and a validation set."""

    name: str
    class_count: int
    transform: PublicTransform
    reference: Records
    buyers: list[list[Records]]
    bystanders: dict[str, SellerEvidence]
    cheats: dict[str, CheatEvidence]


def build_market_context(reference: Records, class_count: int) -> MarketContext:
    return build_context(fit_transform(*reference), *reference, class_count)


def quantize_records(context: MarketContext, records: Records) -> Table:
    return quantize_rows(context.transform.project_rows(records.features)), records.labels


def draw_parties(spec: MarketSpec) -> tuple[int, Records, dict[str, Records], list[list[Records]]]:
    """Return the class count, the reference set, the sellers' tables and the buyers' sets."""
    with tempfile.TemporaryDirectory(prefix="lattice-cheating-") as directory_name:
        directory = MarketDirectory(Path(directory_name))
        manifest = generate_market(directory.root, spec, worker_count=1)
        tables = {key: read_records(directory.get_seller_path(key)) for key in manifest.sellers}
        buyers = [
            [read_records(directory.get_buyer_path(key, x)) for x in ("train", "validation")]
            for key in manifest.buyer_ids
        ]
        return manifest.class_count, read_records(directory.reference_path), tables, buyers


def simulate_trial_evidence(
    spec: MarketSpec,
    cheats: Sequence[Cheat],
    *,
    real_row_count: int,
    record_generator: np.random.Generator | None = None,
) -> TrialEvidence:
    """Simulate the `cheats` that have a simulated node. The first bystander is their donor.

    `record_generator` draws the real records. Without it, they share a random stream with the
    bystanders' pilots, and differ between versions whose pilots differ.
    """
    generator = np.random.default_rng([spec.seed, 1])
    class_count, reference, tables, buyers = draw_parties(spec)
    context = build_market_context(reference, class_count)
    donor_table = quantize_records(context, next(iter(tables.values())))

    def release_evidence(tables: dict[str, Records], engine=None) -> dict[str, SellerEvidence]:
        node = NODES_BY_ENGINE[engine](context, donor_table, generator)
        return {
            seller_id: node.release_evidence(seller_id, quantize_records(context, table))
            for seller_id, table in tables.items()
        }

    bystanders = release_evidence(tables)
    records = draw_useful_records(spec, real_row_count, record_generator or generator)
    resources = Resources(records, reference, INFLATION_FACTOR * real_row_count, generator)

    @functools.cache
    def simulate_twin(select_real_records) -> tuple[dict[str, SellerEvidence], list[float]]:
        real_records = select_real_records(records)
        # A twin with only a few records cannot enroll.
        twin = release_evidence({"twin-0": records} if real_records is records else {})
        return twin, _measure_true_gains(buyers, real_records)

    def simulate_cheat(cheat: Cheat) -> CheatEvidence:
        twin, true_gains = simulate_twin(cheat.select_real_records)
        identities = {f"{cheat.name}-{i}": x for i, x in enumerate(cheat.build_tables(resources))}
        return CheatEvidence(release_evidence(identities, cheat.engine), twin, true_gains)

    by_name = {x.name: simulate_cheat(x) for x in cheats if x.engine in NODES_BY_ENGINE}
    name = f"{spec.family}-{spec.seed}"
    return TrialEvidence(
        name, class_count, context.transform, reference, buyers, bystanders, by_name
    )


def _measure_true_gains(buyers: list[list[Records]], records: Records | None) -> list[float]:
    return [
        measure_true_gain(*buyer, [records], model).get_gain("accuracy") if records else 0.0
        for buyer in buyers
        for model in MODELS
    ]
