"""Training on the columns that the projection drops, and batches with unequal budgets."""

from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.models.network import get_residual_weights
from lattice_exchange.protocol.gateway.training_messages import MAX_MAGNITUDE, MAX_RESIDUAL_SCALE
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.seller.state.segments import close_open_batch
from lattice_exchange.valuation.pilots.planning import build_architecture
from tests.seller import harness

SCHEMA = build_schema(*harness.sample_records(2_000, seed=0), max_dimension=8)
ARCHITECTURE = build_architecture(SCHEMA.transform, SCHEMA.class_count)
CLIP_NORM = 0.01


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """Batch 1 has 200 records, and batches 2 to 9 have one each."""
    directory = tmp_path_factory.mktemp("seller")
    with closing(harness.create_state(directory / "data", SCHEMA)) as state:
        for seed, row_count in enumerate([200] + [1] * 8, start=1):
            harness.add_new_records(state, row_count, seed)
            close_open_batch(state)
        yield RecordStore(state, SCHEMA)


def run_step(store, cost_shares, parameters, learning_rates, residual_scale=1.0):
    """Return the release of one step on all records. Its negligible noise is always the same."""
    settings = harness.build_open_request(
        "c",
        sampling_rate=1.0,
        noise_multiplier=1e-4,
        clip_norm=CLIP_NORM,
        residual_scale=residual_scale,
        label_step_count=1,
    )
    session = TrainingSession(
        settings,
        harness.find_batch_ids(store.state, cost_shares),
        unit_count=1,
        rho=0.0,
        cost_shares=tuple(cost_shares.values()),
    )
    request = harness.build_round_request(
        0, parameters=parameters.astype("<f4").tobytes(), learning_rates=learning_rates
    )
    trainer = Trainer(session, SCHEMA, store, np.random.default_rng(0).bytes)
    return np.frombuffer(trainer.run_round(request), "<f4").astype(float)


def list_record_effects(store, cost_share, *arguments):
    release = run_step(store, {1: 1.0}, *arguments)
    return [run_step(store, {1: 1.0, i: cost_share}, *arguments) - release for i in range(2, 10)]


@pytest.mark.parametrize("cost_share", [1.0, 0.25])
@pytest.mark.parametrize("residual_scale", [1.0, MAX_RESIDUAL_SCALE])
@pytest.mark.parametrize("magnitude", [0.0, 1.0, MAX_MAGNITUDE])
def test_a_record_moves_the_gradient_by_at_most_what_its_batch_paid_for(
    store, cost_share, residual_scale, magnitude
):
    parameters = np.random.default_rng(0).uniform(-1, 1, ARCHITECTURE.parameter_count) * magnitude

    effects = list_record_effects(store, cost_share, parameters, (1e6,), residual_scale)

    largest_effect = max(effects, key=np.linalg.norm) / 1e6
    assert np.linalg.norm(largest_effect) == pytest.approx(CLIP_NORM * cost_share**0.5, rel=1e-3)
    assert np.linalg.norm(get_residual_weights(largest_effect, ARCHITECTURE)) > CLIP_NORM / 10


@pytest.mark.parametrize("cost_share", [1.0, 0.25])
def test_a_record_moves_the_label_counts_by_what_its_batch_paid_for(store, cost_share):
    parameters = np.random.default_rng(0).normal(size=ARCHITECTURE.parameter_count)

    effects = list_record_effects(store, cost_share, parameters, ())

    assert np.linalg.norm(effects, axis=1) == pytest.approx(cost_share**0.5, rel=1e-3)
