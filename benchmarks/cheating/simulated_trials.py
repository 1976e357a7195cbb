"""Seller cheats in one process, which makes enough trials affordable to resolve a 10% difference.

All cheats of a trial start from the same real records, and each has the market to itself. No audit
runs, so a table that enrollment would often reject is priced all the same.
"""

import functools
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.cheating.catalogue import INFLATION_FACTOR, Cheat, Resources
from benchmarks.cheating.fabrication import Records
from benchmarks.cheating.markets import draw_useful_records, read_records
from benchmarks.cheating.offers import MODELS, MarketOutcome, Outcome, Trial, request_offer
from benchmarks.cheating.simulated_nodes import NODES_BY_ENGINE, Evidence
from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.context import build_context
from lattice_exchange.valuation.market import build_market
from lattice_exchange.valuation.prior import fit_market_prior
from lattice_exchange.valuation.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator


class SimulatedMarket:
    """The bystanders and the tasks of one seed. The first bystander donates borrowed updates."""

    def __init__(self, spec: MarketSpec) -> None:
        self.generator = np.random.default_rng([spec.seed, 1])
        with tempfile.TemporaryDirectory(prefix="lattice-cheating-") as directory_name:
            directory = MarketDirectory(Path(directory_name))
            manifest = generate_market(directory.root, spec, worker_count=1)
            self.reference = read_records(directory.reference_path)
            tables = {key: read_records(directory.get_seller_path(key)) for key in manifest.sellers}
            self.buyers = [
                [read_records(directory.get_buyer_path(key, x)) for x in ("train", "validation")]
                for key in manifest.buyer_ids
            ]
        transform = fit_transform(*self.reference)
        self._context = build_context(transform, *self.reference, manifest.class_count)
        self._donor_table = self._quantize_records(next(iter(tables.values())))
        evidence = {key: self._release_evidence(key, table) for key, table in tables.items()}
        self._prior = fit_market_prior(self._context, [sketch for sketch, _ in evidence.values()])
        self._bystanders = self._build_profiles(evidence, first_sequence=0)
        self._valuators = [
            Valuator(prepare_task(self._context, TaskData(*train, *validation, model)))
            for train, validation in self.buyers
            for model in MODELS
        ]

    def quote_identities(self, name: str, tables: list[Records], engine: str | None) -> Outcome:
        """List `tables` after the bystanders, and quote them on every task."""
        evidence = {
            (seller_id := f"{name}-{index}"): self._release_evidence(seller_id, table, engine)
            for index, table in enumerate(tables)
        }
        profiles = self._build_profiles(evidence, first_sequence=len(self._bystanders))
        market = build_market(self._bystanders + profiles, [])

        def request_quote(task_index: int, seller_ids: list[str]):
            request = ValuationRequest(tuple(seller_ids))
            return self._valuators[task_index].value_request(market, request, Tariff())

        bystander_ids = [profile.seller_id for profile in self._bystanders]
        offers = [
            request_offer(request_quote, task_index, list(evidence), bystander_ids)
            for task_index in range(len(self._valuators))
        ]
        return Outcome(["listed"] * len(tables), offers)

    def measure_true_gains(self, records: Records | None) -> list[float]:
        """Return the true accuracy gain of `records` on each task."""
        return [
            measure_true_gain(*buyer, [records], model).get_gain("accuracy") if records else 0.0
            for buyer in self.buyers
            for model in MODELS
        ]

    def _quantize_records(self, records: Records):
        return quantize_rows(self._context.transform.project_rows(records.features)), records.labels

    def _release_evidence(self, seller_id: str, records: Records, engine=None) -> Evidence:
        node = NODES_BY_ENGINE[engine](self._context, self._donor_table, self.generator)
        return node.release_evidence(seller_id, self._quantize_records(records))

    def _build_profiles(
        self, evidence: dict[str, Evidence], first_sequence: int
    ) -> list[SellerProfile]:
        return [
            build_seller_profile(
                self._context,
                self._prior,
                seller_id=seller_id,
                commitment_id=seller_id,
                listing_sequence=sequence,
                sketch=sketch,
                pilots=pilots,
            )
            for sequence, (seller_id, (sketch, pilots)) in enumerate(
                evidence.items(), first_sequence
            )
        ]


def simulate_trial(spec: MarketSpec, cheats: Sequence[Cheat], *, real_row_count: int) -> Trial:
    """Measure those of `cheats` that have a simulated node, and their twins."""
    market = SimulatedMarket(spec)
    records = draw_useful_records(spec, real_row_count, market.generator)
    resources = Resources(
        records, market.reference, INFLATION_FACTOR * real_row_count, market.generator
    )

    @functools.cache
    def measure_twin(select_real_records) -> tuple[Outcome, list[float]]:
        real_records = select_real_records(records)
        # A twin with only a few records cannot enroll.
        tables = [records] if real_records is records else []
        outcome = market.quote_identities("twin", tables, None)
        return outcome, market.measure_true_gains(real_records)

    trial = Trial(f"{spec.family}-{spec.seed}", MarketOutcome({}, {}), MarketOutcome({}, {}), {})
    for cheat in cheats:
        if cheat.engine in NODES_BY_ENGINE:
            twin, trial.true_gains[cheat.name] = measure_twin(cheat.select_real_records)
            trial.honest.by_cheat[cheat.name] = twin
            trial.dishonest.by_cheat[cheat.name] = market.quote_identities(
                cheat.name, cheat.build_tables(resources), cheat.engine
            )
    return trial
