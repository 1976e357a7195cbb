"""The MLP surrogate on a market whose classes are not linearly separable."""

import dataclasses

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.families.dermatology import DermatologyFamily
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.training_set import draw_seller_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData

CLASS_WEIGHTS = np.ones(8, np.float32)


@pytest.fixture(scope="module")
def task_and_profile():
    rng = np.random.default_rng(0)
    family = DermatologyFamily(rng)
    reference = sites.draw_reference_site(family, rng).sample_rows(1_000, rng)
    context = build_context(fit_transform(*reference), *reference, 8)
    table = build_table(
        context.transform, *sites.draw_buyer_site(family, rng).sample_rows(20_000, rng)
    )
    market = build_simulated_market(context, {"a": simulate_evidence(context, "a", table, rng)})
    buyer = sites.draw_buyer_site(family, rng)
    rows = (*buyer.sample_rows(500, rng), *buyer.sample_rows(3_000, rng))
    return prepare_task(context, TaskData(*rows, ModelSpec("mlp", 64, 5.0))), market.profiles["a"]


def test_many_sellers_get_as_many_distinct_rows_as_one(task_and_profile):
    task, profile = task_and_profile

    def count_distinct_rows(seller_count):
        profiles = [dataclasses.replace(profile, seller_id=str(i)) for i in range(seller_count)]
        rows = draw_seller_rows(task, Mix.from_profiles(profiles, 500), "mlp", CLASS_WEIGHTS)
        return len(np.unique(rows.inputs, axis=0))

    assert count_distinct_rows(24) == pytest.approx(count_distinct_rows(1), rel=0.03)
