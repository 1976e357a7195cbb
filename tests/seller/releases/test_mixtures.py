"""A node charges a mixture once, before it leaves, and bounds each patient's part in it."""

import os
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.mechanism import Mechanism
from lattice_exchange.mixtures.payload import MixturePayload, decode_mixture
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import InputRows
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import MixtureAnswer, MixtureRequest
from lattice_exchange.seller.node.mixtures import MAX_ATTEMPT_COUNT
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases import mixture as mixture_module
from lattice_exchange.seller.records.releases import table_sampler
from lattice_exchange.seller.records.releases.mixture import MixtureTable, compute_mixture
from lattice_exchange.seller.records.unit_sampler import UnitSampler
from lattice_exchange.seller.state.documents import MixtureRelease
from testing.waiting import wait_until
from tests.seller.harness import (
    PROJECTED_SCHEMA,
    SCHEMA,
    add_new_records,
    build_open_request,
    create_state,
    erase_selection,
    list_batch_ids,
)
from tests.seller.records.test_appends import spend_remaining_budget

RHO = 0.16


@pytest.fixture
def mixture_request(commitment_id):
    return MixtureRequest("solo-1", commitment_id, RHO)


def get_budget(node):
    with node.open_clinic() as clinic:
        return clinic.list_budgets()[0]


def build_release(state, unit_count, cost_shares=(1.0,)):
    batch_ids = tuple(list_batch_ids(state))[: len(cost_shares)]
    return MixtureRelease("solo-1", "table", 0, RHO, batch_ids, cost_shares, unit_count)


def test_mixture_is_charged_once_and_resent_after_a_crash(node, gateway, mixture_request):
    initial = get_budget(node)
    gateway.stores_checkpoints = False
    assert gateway.send_request(mixture_request) == RefusalCode.UNAVAILABLE
    with node.open_clinic() as clinic:
        (stored,) = clinic.state.get_all(MixtureAnswer)
    assert stored.content not in b"".join(gateway.frames)

    node.restart()
    gateway.stores_checkpoints = True

    for rho in (RHO, 0.0, 0.5):
        assert gateway.send_request(replace(mixture_request, rho=rho)) == stored
    budget = get_budget(node)
    assert initial.pilot_rho - budget.pilot_rho == pytest.approx(RHO) == budget.spent_mixture_rho
    assert gateway.heartbeat.budget.pilot_rho == budget.pilot_rho

    answers = {
        pilot_id: gateway.send_request(replace(mixture_request, pilot_id=pilot_id))
        for pilot_id in ("solo-1", "solo-2", "solo-3", "solo-4")
    }
    assert len(set(answers.values())) == 4
    for pilot_id, expected in (answers | {"solo-2": MixtureAnswer()}).items():
        assert gateway.send_request(replace(mixture_request, pilot_id=pilot_id)) == expected
    assert get_budget(node).pilot_rho == pytest.approx(initial.pilot_rho - 4 * RHO)

    with node.open_clinic() as clinic:
        erase_selection(clinic.state, batch_numbers=[1], withdraws_evidence=True)
        assert clinic.state.get_all(MixtureAnswer) == []
    assert gateway.send_request(mixture_request) == RefusalCode.UNKNOWN_COMMITMENT


def test_ceiling_reservations_and_consent_are_enforced(node, gateway, mixture_request):
    gateway.send_request(build_open_request(mixture_request.table_id))
    initial = get_budget(node)

    def send_request(**changes):
        return gateway.send_request(replace(mixture_request, **changes))

    assert send_request(rho=1e300) == RefusalCode.BUDGET_EXCEEDED
    assert send_request(rho=1.001 * initial.pilot_rho) == RefusalCode.BUDGET_EXCEEDED
    assert send_request(rho=1e-9) == RefusalCode.UNKNOWN_PILOT
    assert send_request(table_id="other") == RefusalCode.UNKNOWN_COMMITMENT
    with node.open_clinic() as clinic:
        clinic.update_policy(approved_purposes=("training",))
        assert send_request() == RefusalCode.NOT_APPROVED
        clinic.update_policy(approved_purposes=("pilot",), paused=True)
        assert send_request() == RefusalCode.PAUSED
        assert get_budget(node) == initial
        clinic.update_policy(paused=False)
    assert send_request(rho=0.999 * initial.pilot_rho).content


def test_concurrent_requests_and_a_restore_stay_within_the_budget(node, gateway, mixture_request):
    initial_rho = get_budget(node).pilot_rho
    requests = [
        replace(mixture_request, pilot_id=f"solo-{index % 3}", rho=0.4 * initial_rho)
        for index in range(6)
    ]
    node.back_up_disk()

    replies = [future.result() for future in list(map(gateway.start_request, requests))]

    assert replies[:3] == replies[3:]
    assert replies[:3].count(RefusalCode.BUDGET_EXCEEDED) == 1

    node.restore_disk(keeps_checkpoint_file=True)
    gateway.checkpoint = None
    node.start()

    assert set(map(gateway.send_request, requests)) == {RefusalCode.BUDGET_EXCEEDED}
    assert get_budget(node).pilot_rho == pytest.approx(0.2 * initial_rho)


def test_backup_of_an_interrupted_release_gives_no_second_answer(node, gateway):
    node.start("tests.seller.leaky_node", "StalledMixtureEngine")
    request = MixtureRequest("solo-1", gateway.enroll_node(), RHO)
    initial_rho, interrupted = get_budget(node).pilot_rho, gateway.start_request(request)
    wait_until(lambda: get_budget(node).spent_mixture_rho, "the mixture is charged")
    node.back_up_disk()

    node.restart()

    assert isinstance(interrupted.exception(), ConnectionError)
    assert gateway.send_request(request).content

    node.restore_disk(keeps_checkpoint_file=False)
    node.start()

    assert gateway.send_request(request) == MixtureAnswer()
    assert get_budget(node).pilot_rho == pytest.approx(initial_rho - RHO)


def test_unsent_mixture_is_discarded_after_an_erasure(node, gateway, mixture_request):
    sent = gateway.send_request(mixture_request)
    gateway.stores_checkpoints, unsent_request = False, replace(mixture_request, pilot_id="solo-2")
    assert gateway.send_request(unsent_request) == RefusalCode.UNAVAILABLE

    with node.open_clinic() as clinic:
        erase_selection(clinic.state, np.arange(3))
    gateway.stores_checkpoints = True

    assert gateway.send_request(unsent_request) == MixtureAnswer() != sent
    assert gateway.send_request(mixture_request) == sent


def test_one_charge_covers_a_bounded_number_of_computations(node, gateway):
    node.start("tests.seller.leaky_node", "FailingEngine")
    request = MixtureRequest("solo-1", gateway.enroll_node(), RHO)

    replies = [gateway.send_request(request) for _ in range(MAX_ATTEMPT_COUNT + 1)]

    assert replies == [RefusalCode.INTERNAL_ERROR] * MAX_ATTEMPT_COUNT + [MixtureAnswer()]
    assert get_budget(node).spent_mixture_rho == RHO


@pytest.mark.parametrize("is_exhausted", [False, True])
def test_retry_of_a_mixture_repeats_its_noise_or_is_charged(node, gateway, is_exhausted):
    node.start("tests.seller.leaky_node", "InterruptedMixtureEngine")
    table_id, initial = gateway.enroll_node(), get_budget(node)
    request = MixtureRequest("solo-1", table_id, rho := 0.6 * initial.training_rho)

    for _ in range(2):
        assert gateway.send_request(request) == RefusalCode.INTERNAL_ERROR
    assert get_budget(node).training_rho == initial.training_rho
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, np.arange(3))
        clinic.wait_for_listing(300)
    assert gateway.send_request(request) == RefusalCode.INTERNAL_ERROR

    first, second, third = ((node.directory / f"attempt-{x}").read_bytes() for x in (1, 2, 3))
    assert first == second != third
    assert get_budget(node).training_rho == pytest.approx(initial.training_rho - rho)
    if is_exhausted:
        with node.open_clinic() as clinic:
            spend_remaining_budget(gateway, clinic, table_id, "training")
    remaining_rho = get_budget(node).training_rho
    node.restart()
    assert (gateway.send_request(request) == MixtureAnswer()) == is_exhausted
    retry_rho = remaining_rho - get_budget(node).training_rho
    assert retry_rho == pytest.approx(0 if is_exhausted else 0.75 * remaining_rho)
    with node.open_clinic() as clinic:
        (release,) = clinic.state.get_all(MixtureRelease)
    assert is_exhausted or release.retry_rho == pytest.approx(retry_rho)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it sorts every stored record")
def test_preparation_of_a_release_reads_as_many_rows_with_one_more_patient(state, monkeypatch):
    monkeypatch.setattr(table_sampler, "UnitSampler", sampler := Mock(wraps=UnitSampler))
    add_new_records(state, 600, seed=1, patients=np.minimum(np.arange(600), 300))

    for _ in range(2):
        MixtureTable(build_release(state, 300), RecordStore(state, SCHEMA), os.urandom)
        erase_selection(state, patient_ids=["300"])

    first, second = (len(call.args[0]) for call in sampler.call_args_list)
    assert first == second


@pytest.mark.parametrize("rows_per_unit", [1, 8, 512])
@pytest.mark.usefixtures("separate_batches")
def test_patient_weighs_what_the_first_batch_has_paid(state, monkeypatch, rows_per_unit):
    """Patient 0 has all records of class 1, in three batches. The third batch does not pay."""
    monkeypatch.setattr(table_sampler, "_estimate_rows_per_unit", lambda *_: rows_per_unit)
    monkeypatch.setattr(mixture_module, "_BLOCK_VALUE_COUNT", 2_000)
    for seed in (1, 2, 3):
        patients = np.where(np.arange(300) < 100, 0, 1_000 * seed + np.arange(300) // 2)
        add_new_records(state, 300, seed, patients=patients, labels=(patients == 0).astype(int))
    release = build_release(state, unit_count=201, cost_shares=(0.25, 1.0))

    table = MixtureTable(release, RecordStore(state, SCHEMA), os.urandom)

    blocks = list(table.read_blocks())
    weights = sum(np.bincount(block.labels, block.weights, 2) for block in blocks)
    assert weights == pytest.approx([100 * 0.5 + 100, 0.5])
    assert sum(len(block.labels) for block in blocks) == table.public_row_count <= 60_000
    for first, second in zip(blocks, table.read_blocks(), strict=True):
        assert np.array_equal(first.inputs.projected, second.inputs.projected)


def test_mixture_has_the_full_width_means_of_the_stored_rows(tmp_path):
    space = MixtureSpace.from_transform(PROJECTED_SCHEMA.transform)
    with closing(create_state(tmp_path / "data", PROJECTED_SCHEMA)) as state:
        add_new_records(state, 12_000, seed=1)
        store = RecordStore(state, PROJECTED_SCHEMA)
        content = compute_mixture(build_release(state, 12_000), store, os.urandom)
        labels, residuals = store.map_metadata()["label"], store.map_full_width_rows()
        inputs = store.map_rows() * get_input_scale(space.dimension)

    mixture = decode_mixture(decode_record(content, MixturePayload), space, 2)

    points = space.build_points(InputRows(inputs, residuals))
    expected = np.array([points[labels == label].mean(axis=0) for label in (0, 1)])
    assert mixture.counts.sum() == pytest.approx(12_000, rel=0.05)
    error = np.linalg.norm(mixture.compute_label_means() - expected)
    assert error < 0.25 * np.linalg.norm(expected)


def test_noisy_values_have_no_low_bits():
    mechanism = Mechanism(0.5, np.random.default_rng(0).standard_normal)

    noisy, deviation = mechanism.add_noise(1.0, np.full(1_000, np.pi), sensitivity=1)

    assert noisy.std() == pytest.approx(deviation, rel=0.1)
    assert not (noisy % (1 / 8)).any()
