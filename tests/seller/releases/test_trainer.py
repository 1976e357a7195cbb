"""One round has the sensitivity and the noise that its session paid for."""

import os

import numpy as np
import pytest

from lattice_exchange.models import clipping
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.private_training import PrivateTrainer
from lattice_exchange.protocol.gateway.training_messages import MAX_MAGNITUDE
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.subnormals import IS_FLUSH_SUPPORTED
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.documents import TrainingSession
from tests.seller.harness import (
    CLASS_COUNT,
    SCHEMA,
    WIDTH,
    add_new_records,
    build_open_request,
    build_round_request,
    erase_selection,
    find_batch_ids,
)


def run_step(state, batch_numbers, parameters, learning_rate, seed, **settings):
    """Return the noisy gradient sum of one step on all records of `batch_numbers`."""
    request = build_open_request("c", sampling_rate=1.0, **settings)
    session = TrainingSession(request, find_batch_ids(state, batch_numbers), unit_count=1, rho=0.0)
    trainer = Trainer(
        session, SCHEMA, RecordStore(state, SCHEMA), np.random.default_rng(seed).bytes
    )
    update = trainer.run_round(
        build_round_request(0, parameters=parameters.tobytes(), learning_rates=(learning_rate,))
    )
    return (parameters - np.frombuffer(update, "<f4").astype(float)) / learning_rate


@pytest.mark.parametrize("hidden_units", [0, 32])
@pytest.mark.parametrize("scale", [0.0, 1e-30, 1.0, 1e3, MAX_MAGNITUDE])
@pytest.mark.usefixtures("separate_batches")
def test_one_more_record_moves_the_sum_by_at_most_the_clip_norm(state, hidden_units, scale):
    add_new_records(state, 200, seed=1)
    parameter_count = Architecture(WIDTH, hidden_units, CLASS_COUNT).parameter_count
    parameters = (np.random.default_rng(0).uniform(-1, 1, parameter_count) * scale).astype("<f4")
    # Equal seeds give equal noise, and this little of it makes the rounding grid negligible.
    settings = {"hidden_units": hidden_units, "noise_multiplier": 1e-4, "clip_norm": 0.5}
    gradient_sum = run_step(state, (1,), parameters, 1e6, seed=0, **settings)

    distances = []
    for seed in range(2, 14):
        add_new_records(state, 1, seed)
        neighbor_sum = run_step(state, (1, seed), parameters, 1e6, seed=0, **settings)
        distances.append(np.linalg.norm(neighbor_sum - gradient_sum))

    assert max(distances) == pytest.approx(0.5, rel=1e-3)


def test_update_has_the_stated_noise_and_no_low_bits(state):
    add_new_records(state, 200, seed=1)
    parameters = np.zeros(Architecture(WIDTH, 512, CLASS_COUNT).parameter_count, "<f4")
    settings = {"hidden_units": 512, "noise_multiplier": 3.0, "clip_norm": 2.0}

    first, second = (run_step(state, (1,), parameters, 1.0, seed, **settings) for seed in (0, 1))

    assert np.std(first - second) / np.sqrt(2) == pytest.approx(6.0, rel=0.03)
    np.testing.assert_array_equal(first % 0.5, 0)


def build_trainer(state, batch_numbers, random_bytes=os.urandom, **settings):
    request = build_open_request("c", **settings)
    session = TrainingSession(
        request, find_batch_ids(state, batch_numbers), unit_count=300, rho=0.0
    )
    return Trainer(session, SCHEMA, RecordStore(state, SCHEMA), random_bytes)


def sample_weights(trainer):
    return np.concatenate([rows.weights for rows in trainer.sample_batch()])


@pytest.mark.usefixtures("separate_batches")
def test_rows_in_a_step_depend_on_the_noisy_count_only(state):
    for row_count, seed in ((200, 1), (201, 2)):
        add_new_records(state, row_count, seed)
    selections = [((1,), (0, 1)), ((2,), (0, 1)), ((2,), (0,))]

    batches = [sample_weights(build_trainer(state, *ids, sampling_rate=1.0)) for ids in selections]

    assert [len(weights) for weights in batches] == [725] * 3
    assert [weights.sum() for weights in batches[:2]] == [200, 201]
    trainer = build_trainer(state, (1,), random_bytes=np.random.default_rng(0).bytes)
    sizes = [len(sample_weights(trainer)) for _ in range(2_000)]
    assert np.mean(sizes) == pytest.approx(0.05 * 725, rel=0.02)


def test_padding_has_no_gradient(state):
    add_new_records(state, 200, seed=1)
    erase_selection(state, record_ids=list(map(str, range(200))))
    trainer = build_trainer(state, (1,), sampling_rate=1.0, noise_multiplier=1e-9)

    update = trainer.run_round(build_round_request(0))

    assert np.abs(np.frombuffer(update, "<f4")).max() < 1e-8


def test_no_request_makes_a_gradient_overflow(state, monkeypatch):
    add_new_records(state, 200, seed=1)
    generator, finite_flags = np.random.default_rng(0), []
    compute_norms = clipping._compute_gradient_norms

    def record_finiteness(*arguments):
        norms = compute_norms(*arguments)
        finite_flags.append(np.isfinite(norms).all())
        return norms

    monkeypatch.setattr(clipping, "_compute_gradient_norms", record_finiteness)
    input_map = generator.choice([-32_767, 32_767], (WIDTH + 1, WIDTH)).astype("<i2").tobytes()
    trainer = build_trainer(state, (1,), hidden_units=512, sampling_rate=0.5, input_map=input_map)
    signs = generator.choice([-1, 1], Architecture(WIDTH, 512, CLASS_COUNT).parameter_count)

    trainer.run_round(
        build_round_request(
            0,
            parameters=(MAX_MAGNITUDE * signs).astype("<f4").tobytes(),
            learning_rates=(MAX_MAGNITUDE,) * 4,
            weight_decay=MAX_MAGNITUDE,
        )
    )

    assert finite_flags == [True] * 4


def test_steps_run_without_subnormal_numbers(state, monkeypatch):
    add_new_records(state, 200, seed=1)
    factors = np.full((64, 64), 1e-21, np.float32)
    monkeypatch.setattr(PrivateTrainer, "run_round", lambda *_, **__: factors @ factors)

    update = build_trainer(state, (1,)).run_round(build_round_request(0))

    assert any(update) != IS_FLUSH_SUPPORTED
    assert (factors @ factors).all()
