"""The bound on the difference between the quotes of nodes with different processors."""

import itertools
import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.families.dermatology import DermatologyFamily
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator

# Neither wide vectors nor fused multiply-add, so every long sum is rounded differently.
OLD_PROCESSOR = {"OPENBLAS_CORETYPE": "Nehalem", "NUMBA_CPU_NAME": "generic"}


def draw_stored_data():
    """Return what nodes share through the store: the schema, the evidence, tasks and networks."""
    rng = np.random.default_rng(0)
    family = DermatologyFamily(rng)
    reference = sites.draw_reference_site(family, rng).sample_rows(2_000, rng)
    context, evidence = build_context(fit_transform(*reference), *reference, 8), {}
    for seller_id in "abc":
        rows = sites.draw_seller_site(family, rng).sample_rows(20_000, rng)
        table = build_table(context.transform, *rows)
        evidence[seller_id] = simulate_evidence(context, seller_id, table, rng)
    buyer = sites.draw_buyer_site(family, rng)
    rows = (*buyer.sample_rows(500, rng), *buyer.sample_rows(3_000, rng))
    tasks = [
        (TaskData(*rows, ModelSpec(kind, 64, 5.0), "accuracy", weighting), {})
        for kind in ("logistic_regression", "mlp")
        for weighting in ("pooled", "optimized")
    ]
    for data, networks in tasks:
        prepare_task(context, data, networks=networks)
    return context, evidence, tasks


def value_all_mixes(context, evidence, tasks):
    market = build_simulated_market(context, evidence)
    mixes = [mix for size in (1, 2, 3) for mix in itertools.combinations(evidence, size)]
    valuators = [Valuator(prepare_task(context, data, networks=x)) for data, x in tasks]
    return [
        valuator.value_request(market, ValuationRequest(mix), Tariff())
        for valuator in valuators
        for mix in mixes
    ]


def test_another_processor_stays_within_the_stated_bounds(tmp_path):
    stored_data = draw_stored_data()

    result = subprocess.run(
        [sys.executable, Path(__file__)],
        input=pickle.dumps(stored_data),
        stdout=subprocess.PIPE,
        env=os.environ | OLD_PROCESSOR | {"NUMBA_CACHE_DIR": str(tmp_path)},
        check=True,
    )

    pairs = list(zip(value_all_mixes(*stored_data), pickle.loads(result.stdout), strict=True))
    assert any(first.lines for first, _ in pairs)
    for first, second in pairs:
        lower, upper = first.gain_interval
        assert abs(first.predicted_gain - second.predicted_gain) <= (upper - lower) / 4
        # An offer at the minimum price may be absent on the other node, and then has no gains.
        assert round(abs(first.priced_gain - second.priced_gain), 6) <= 0.5
        if {x.seller_id for x in first.lines} == {x.seller_id for x in second.lines}:
            assert round(abs(first.deliverable_gain - second.deliverable_gain), 6) <= 0.2
    for name in ("predicted_gain", "priced_gain"):
        assert np.mean([abs(getattr(x, name) - getattr(y, name)) for x, y in pairs]) <= 0.05


if __name__ == "__main__":
    pickle.dump(value_all_mixes(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
