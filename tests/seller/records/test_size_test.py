"""The open batch's sparse vector test has the noise for which it is charged."""

import numpy as np
import pytest

from lattice_exchange.privacy.size_test import draw_size_test_noise
from lattice_exchange.privacy.sketch_budget import SIZE_TEST_RHO
from lattice_exchange.seller.state.documents import Batch
from tests.seller.harness import add_new_records
from tests.seller.records.test_appends import clinic  # noqa: F401 (a fixture)


@pytest.mark.parametrize("records_per_unit", [1, 8])
def test_noise_scale_matches_the_charged_rho(records_per_unit):
    """With monotone queries, a run has epsilon 2k / b (Lyu, Su and Li 2017, theorem 5)."""
    scale = np.abs([draw_size_test_noise(records_per_unit) for _ in range(4_000)]).mean()

    epsilon = 2 * records_per_unit / scale

    assert epsilon**2 / 2 == pytest.approx(SIZE_TEST_RHO, rel=0.25)


def test_run_has_one_threshold_and_new_noise_for_each_commit(clinic, gateway, monkeypatch):  # noqa: F811
    add_new_records(clinic.state, 3_000, seed=1, patients=np.arange(3_000))
    clinic.request_commit()
    gateway.enroll_node(1)
    threshold_noises, query_noises, unit_limits = [1_000_000], [500_000, 0, 1_500_000], []

    def patch_noise(module, noises):
        def draw_noise(records_per_unit):
            unit_limits.append(records_per_unit)
            return noises.pop(0)

        path = f"lattice_exchange.seller.records.{module}.draw_size_test_noise"
        monkeypatch.setattr(path, draw_noise)

    patch_noise("changes.ingestion", threshold_noises)
    patch_noise("enrollment_plan", query_noises)
    outcomes = []
    for seed in range(2, 5):
        add_new_records(clinic.state, 10, seed, patients=np.arange(10))
        clinic.plan_commit()
        clinic.request_commit()
        outcomes.append(clinic.state.find_last(Batch).is_committed)

    assert outcomes == [False, False, True]
    assert unit_limits == [2] * 4
