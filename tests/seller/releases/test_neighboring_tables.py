"""Releases of two stores that differ by one patient, who has extreme records in three batches."""

import os
import random
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.mixtures.mechanism import Mechanism
from lattice_exchange.models.private_training import PrivateTrainer
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases import table_sampler
from lattice_exchange.seller.records.releases.mixture import compute_mixture
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.documents import MixtureRelease, TrainingSession
from tests.seller.harness import (
    PROJECTED_SCHEMA,
    SCHEMA,
    add_new_records,
    build_open_request,
    build_round_request,
    create_state,
    erase_selection,
    list_batch_ids,
    sample_records,
)

RHO, COST_SHARES, UNIT_COUNT = 0.16, (0.25, 1.0, 1.0), 1_411


class DeterministicGenerator(np.random.Generator):
    """Gives a row the same component at every index."""

    def gumbel(self, size):
        return np.zeros(size)


@pytest.fixture(autouse=True, params=[2, 32])
def set_rows_per_unit(request, monkeypatch):
    monkeypatch.setattr(table_sampler, "_estimate_rows_per_unit", lambda *_: request.param)


def add_batches(state):
    """Give patient 0 the first 60 records of each batch, all of class 1 and in one direction."""
    for seed in (1, 2, 3):
        features, labels = sample_records(1_000, seed)
        patients = 1_000 * seed + np.arange(1_000) // 2
        features[:60, -1], labels[:60], patients[:60] = 2_000, 1, 0
        options = {"clips_extreme_rows": True}
        add_new_records(
            state, 1_000, seed, options, features=features, labels=labels, patients=patients
        )


@pytest.mark.parametrize("scale_factor", [1, 1e-8, 1e-37, 1e30])
@pytest.mark.usefixtures("separate_batches")
def test_mixture_costs_a_patient_at_most_the_charged_rho(tmp_path, monkeypatch, scale_factor):
    """The exchange chooses the schema. Unclamped, a factor of 1e-37 overflows only patient 0."""
    scales = PROJECTED_SCHEMA.transform.column_scales.copy()
    scales[:3] *= scale_factor
    schema = replace(PROJECTED_SCHEMA, column_scale_bytes=scales.tobytes())
    add_noise, transcript, costs = Mechanism.add_noise, [], []

    def record_release(mechanism, share, values, sensitivity):
        transcript.append((values.copy(), *add_noise(mechanism, share, values, sensitivity)))
        return transcript[-1][1].copy(), transcript[-1][2]

    def replay_release(_mechanism, _share, values, _sensitivity):
        neighbor_values, noisy_values, deviation = transcript[len(costs)]
        costs.append(np.sum((values - neighbor_values) ** 2) / (2 * deviation**2))
        return noisy_values, deviation

    def compute_content(state, release_statistic):
        batch_ids = tuple(list_batch_ids(state))
        release = MixtureRelease("solo-1", "table", 0, RHO, batch_ids, COST_SHARES, UNIT_COUNT)
        # The worker discards NumPy's warnings.
        with monkeypatch.context() as patch, np.errstate(all="ignore"):
            patch.setattr(Mechanism, "add_noise", release_statistic)
            patch.setattr(
                np.random, "default_rng", lambda _: DeterministicGenerator(np.random.PCG64(0))
            )
            return compute_mixture(release, RecordStore(state, schema), random.Random(0).randbytes)

    with closing(create_state(tmp_path / "data", schema)) as state:
        add_batches(state)
        content = compute_content(state, record_release)
        erase_selection(state, patient_ids=["0"])
        neighbor_content = compute_content(state, replay_release)

    assert content == neighbor_content != b""
    assert 0.4 < sum(costs) / (COST_SHARES[0] * RHO) <= 1


@pytest.mark.usefixtures("separate_batches")
def test_later_batches_and_unsketched_classes_share_one_clip_norm(state, monkeypatch):
    add_batches(state)
    request = build_open_request("table", sampling_rate=1.0, label_step_count=1)
    first_id, second_id, third_id = list_batch_ids(state)
    session = TrainingSession(request, (first_id, second_id), UNIT_COUNT, RHO)
    session = replace(session, cost_shares=COST_SHARES[:2], later_batch_ids=(third_id,))

    def compute_sums():
        """Return the gradient and the label counts in sensitivities, without and with class 1."""
        sums = []

        def record_sum(_trainer, terms, shape, sensitivity):
            sums.append(sum(term.astype(float) for term in terms) / sensitivity)
            return np.zeros(shape, np.float32)

        monkeypatch.setattr(PrivateTrainer, "_release_sum", record_sum)
        for class_ids in ((0,), (0, 1)):
            store = RecordStore(state, SCHEMA)
            trainer = Trainer(replace(session, class_ids=class_ids), SCHEMA, store, os.urandom)
            trainer.run_round(build_round_request(0, learning_rates=(0.1,)))
            trainer.run_round(build_round_request(request.round_count, learning_rates=()))
        return sums

    sums = compute_sums()
    erase_selection(state, patient_ids=["0"])

    distances = [np.linalg.norm(x - y) for x, y in zip(sums, compute_sums(), strict=True)]
    assert distances == pytest.approx([0.5, 0, 0.5, 0.5], abs=0.001)
