"""Pilots and training jobs on a real node process, including requests that it must refuse."""

import math
import threading

import msgspec
import numpy as np
import psutil
import pytest

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.privacy.accounting import calibrate_noise_multiplier, compute_training_rho
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    OUTCOME_PILOT_PREFIX,
    CloseTraining,
    TrainingOpened,
    TrainingUpdate,
)
from lattice_exchange.seller.state.documents import Reservation
from testing.waiting import wait_until
from tests.seller.harness import (
    PARAMETER_COUNT,
    WIDTH,
    add_new_records,
    build_open_request,
    build_round_request,
)


def get_pilot_rho(node):
    with node.open_clinic() as clinic:
        return clinic.list_budgets()[0].pilot_rho


def build_costly_request(commitment_id, pilot_id, rho):
    noise_multiplier = calibrate_noise_multiplier(0.05, 40, rho)
    return build_open_request(commitment_id, pilot_id, noise_multiplier=noise_multiplier)


def test_session_is_charged_once_and_resumes_after_a_crash(node, gateway, commitment_id):
    initial_rho, request = get_pilot_rho(node), build_open_request(commitment_id)
    opened = gateway.send_request(request)
    first_update = gateway.send_request(build_round_request(0))
    second_update = gateway.send_request(build_round_request(1))

    node.restart()

    assert opened.rho == pytest.approx(compute_training_rho(0.05, 2.0, 40))
    assert gateway.send_request(request) == TrainingOpened(opened.rho, opened.row_count, 2)
    assert gateway.send_request(build_round_request(1)) == second_update != first_update
    assert gateway.send_request(build_round_request(0)) == RefusalCode.STALE_ROUND
    assert isinstance(gateway.send_request(build_round_request(3)), TrainingUpdate)
    assert gateway.send_request(build_round_request(4)) == RefusalCode.INVALID_REQUEST
    assert get_pilot_rho(node) == pytest.approx(initial_rho - opened.rho)

    gateway.send_request(CloseTraining(request.pilot_id))

    assert gateway.send_request(request) == RefusalCode.UNKNOWN_PILOT


def test_reservation_excludes_other_sessions_and_is_free_until_the_first_round(
    node, gateway, commitment_id
):
    initial_rho, checkpoint = get_pilot_rho(node), gateway.checkpoint
    opened = gateway.send_request(build_costly_request(commitment_id, "cancelled", 0.6))
    second = build_costly_request(commitment_id, "second", 0.6)

    assert gateway.send_request(second) == RefusalCode.BUDGET_EXCEEDED
    heartbeat = gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.budget.pilot_rho < 0.6)
    assert heartbeat.budget.pilot_rho == pytest.approx(initial_rho - opened.rho)

    gateway.send_request(CloseTraining("cancelled"))

    assert (get_pilot_rho(node), gateway.checkpoint) == (initial_rho, checkpoint)
    assert gateway.send_request(build_round_request(0, "cancelled")) == RefusalCode.UNKNOWN_PILOT

    gateway.send_request(second)
    gateway.send_request(build_round_request(0, "second"))
    gateway.send_request(CloseTraining("second"))

    assert get_pilot_rho(node) == pytest.approx(initial_rho - opened.rho)


def test_input_map_can_be_added_once_before_the_first_round(gateway, commitment_id):
    reserved = {name: build_open_request(commitment_id, name) for name in ("started", "reserved")}
    for request in reserved.values():
        gateway.send_request(request)
    gateway.send_request(build_round_request(0, "started"))
    input_map = InputMap.from_center(np.zeros(WIDTH), 2 * np.eye(WIDTH)).encode()

    late, in_time = (
        gateway.send_request(msgspec.structs.replace(request, input_map=input_map))
        for request in reserved.values()
    )

    assert late == gateway.send_request(reserved["reserved"]) == RefusalCode.CONFLICT
    assert isinstance(in_time, TrainingOpened)


def test_label_counts_are_released_once_and_only_if_the_session_paid(gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id, "unpaid"))
    opened = gateway.send_request(build_open_request(commitment_id, label_step_count=5))
    invalid_requests = [
        build_round_request(4, "unpaid", learning_rates=()),
        build_round_request(3, learning_rates=()),
        build_round_request(5, learning_rates=()),
        build_round_request(4),
    ]
    other_parameters = np.ones(PARAMETER_COUNT, "<f4").tobytes()

    refusals = {gateway.send_request(request) for request in invalid_requests}
    counts = gateway.send_request(build_round_request(4, learning_rates=()))

    assert refusals == {RefusalCode.INVALID_REQUEST}
    assert opened.rho == pytest.approx(compute_training_rho(0.05, 2.0, 45))
    assert np.frombuffer(counts.parameters, "<f4").sum() == pytest.approx(5 * 150, abs=250)
    repeat = build_round_request(4, learning_rates=(), parameters=other_parameters)
    assert gateway.send_request(repeat) == counts


def test_expired_reservation_is_freed(node, gateway, commitment_id):
    initial_rho = get_pilot_rho(node)
    gateway.send_request(build_open_request(commitment_id))

    with node.open_clinic() as clinic:
        (reservation,) = clinic.state.get_all(Reservation)
        reservation.expires_at -= 86_400
        clinic.state.put_document(reservation, reservation.pilot_id)

    wait_until(lambda: get_pilot_rho(node) == initial_rho, "the node frees the reservation")
    assert gateway.send_request(build_round_request(0)) == RefusalCode.UNKNOWN_PILOT


def test_invalid_requests_are_refused_and_change_nothing(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id))
    remaining_rho = get_pilot_rho(node)
    invalid_settings = [
        {"noise_multiplier": 0.0},
        {"noise_multiplier": math.nan},
        {"sampling_rate": 1.5},
        {"clip_norm": math.inf},
        {"hidden_units": 10**6},
        {"round_count": 2_000, "steps_per_round": 2_000, "noise_multiplier": 1e5},
    ]
    invalid_rounds = [
        {"parameters": np.full(PARAMETER_COUNT, value, "<f4").tobytes()}
        for value in (math.nan, math.inf, 1e30)
    ] + [
        {"parameters": bytes(7)},
        {"learning_rates": ()},
        {"learning_rates": (0.1,) * 11},
        {"learning_rates": (math.nan,)},
        {"weight_decay": -1.0},
    ]
    requests = [build_open_request(commitment_id, "other", **entry) for entry in invalid_settings]
    requests += [build_round_request(0, **entry) for entry in invalid_rounds]

    for request in [*requests, messages.Hello()]:
        assert gateway.send_request(request) == RefusalCode.INVALID_REQUEST, request

    changed = build_open_request(commitment_id, noise_multiplier=0.5)
    assert gateway.send_request(changed) == RefusalCode.CONFLICT
    assert (
        gateway.send_request(build_open_request("0" * 64, "other"))
        == RefusalCode.UNKNOWN_COMMITMENT
    )
    assert gateway.send_request(build_round_request(0, "other")) == RefusalCode.UNKNOWN_PILOT
    assert gateway.send_request(build_open_request(commitment_id)).next_round_index == 0
    gateway.send_request(build_open_request(commitment_id, "short-map", input_map=bytes(6)))
    assert gateway.send_request(build_round_request(0, "short-map")) == RefusalCode.INVALID_REQUEST
    gateway.send_request(CloseTraining("short-map"))
    assert [entry.purpose for entry in gateway.checkpoint.spending] == ["sketch"]
    assert get_pilot_rho(node) == remaining_rho


def test_spent_share_is_refused_until_a_new_batch_brings_its_own(
    node, gateway, commitment_id, tmp_path
):
    assert gateway.send_request(build_costly_request(commitment_id, "first", 0.6)).rho <= 0.6
    second = build_costly_request(commitment_id, "second", 0.6)
    assert gateway.send_request(second) == RefusalCode.BUDGET_EXCEEDED
    job = build_open_request(commitment_id, "job", purpose="training", buyer_id="b1")
    assert isinstance(gateway.send_request(job), TrainingOpened)

    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
        clinic.request_commit()
        new_commitment_id = gateway.enroll_node(2)
        offered = gateway.heartbeat.budget
        opened = gateway.send_request(build_costly_request(new_commitment_id, "second", 0.6))
        budgets = clinic.list_budgets()

    assert offered.pilot_rho < 0.6 < offered.fresh_pilot_rho
    cost_share = offered.pilot_rho / offered.fresh_pilot_rho
    assert offered.pilot_row_weight == pytest.approx(0.7 + 0.3 * cost_share**0.5, abs=0.05)
    assert opened.row_count == offered.unit_count == pytest.approx(10_000, abs=700)
    remaining_rho = offered.fresh_pilot_rho - opened.rho
    assert [budget.pilot_rho for budget in budgets] == pytest.approx(
        [cost_share * remaining_rho, remaining_rho]
    )
    assert max(budget.spent_epsilon for budget in budgets) <= 10
    # A purchase that was settled before the replacement is still delivered.
    assert isinstance(gateway.send_request(build_round_request(0, "job")), TrainingUpdate)


def test_retirement_closes_the_sessions(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id))
    assert isinstance(gateway.send_request(build_round_request(0)), TrainingUpdate)

    with node.open_clinic() as clinic:
        clinic.retire_listing()

    assert gateway.send_request(build_round_request(1)) == RefusalCode.UNKNOWN_PILOT


def test_retirement_suspends_a_paid_solo_pilot_until_the_next_commit(node, gateway, commitment_id):
    for pilot_id in ("solo-paid", "solo-unpaid"):
        gateway.send_request(build_open_request(commitment_id, pilot_id))
    assert isinstance(gateway.send_request(build_round_request(0, "solo-paid")), TrainingUpdate)
    spending = gateway.checkpoint.spending

    with node.open_clinic() as clinic:
        clinic.retire_listing()
        for round_index in (0, 1):
            request = build_round_request(round_index, "solo-paid")
            assert gateway.send_request(request) == RefusalCode.PAUSED
        clinic.request_commit()

    assert isinstance(gateway.send_request(build_round_request(1, "solo-paid")), TrainingUpdate)
    assert gateway.send_request(build_round_request(0, "solo-unpaid")) == RefusalCode.UNKNOWN_PILOT
    assert gateway.checkpoint.spending == spending


def test_policy_applies_to_the_next_request(node, gateway, commitment_id):
    def open_job(buyer_id):
        request = build_open_request(commitment_id, "job", purpose="training", buyer_id=buyer_id)
        return gateway.send_request(request)

    with node.open_clinic() as clinic:
        clinic.update_policy(approved_buyer_ids=["b1"])
        assert open_job("b2") == open_job(None) == RefusalCode.NOT_APPROVED
        assert isinstance(open_job("b1"), TrainingOpened)

        clinic.update_policy(approved_purposes=["pilot"])
        assert gateway.send_request(build_round_request(0, "job")) == RefusalCode.NOT_APPROVED
        gateway.send_request(build_open_request(commitment_id))

        clinic.update_policy(paused=True)
        assert gateway.send_request(build_round_request(0)) == RefusalCode.PAUSED
        gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.policy.paused)

        clinic.update_policy(paused=False)
        assert isinstance(gateway.send_request(build_round_request(0)), TrainingUpdate)

        clinic.set_ceiling(3.0)  # Below what the sketch has spent.
        assert gateway.send_request(build_round_request(1)) == RefusalCode.UNKNOWN_PILOT
        other = build_open_request(commitment_id, "other")
        assert gateway.send_request(other) == RefusalCode.BUDGET_EXCEEDED


def test_audit_is_refused_for_its_cost_only_after_a_current_heartbeat(node, gateway, commitment_id):
    gateway.stores_checkpoints = False
    gateway.send_request(build_open_request(commitment_id))
    assert gateway.send_request(build_round_request(0)) == RefusalCode.UNAVAILABLE
    with node.open_clinic() as clinic:
        clinic.set_ceiling(3.0)  # No heartbeat reports it while that round's charge is unconfirmed.
    audit = build_open_request(commitment_id, f"{OUTCOME_PILOT_PREFIX}1")

    assert gateway.send_request(audit) == RefusalCode.UNAVAILABLE

    gateway.stores_checkpoints = True

    assert gateway.send_request(audit) == RefusalCode.BUDGET_EXCEEDED
    assert gateway.heartbeat.budget.ceiling_epsilon == 3.0


def test_a_round_that_outlasts_the_keepalive_keeps_its_connection(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id))
    gateway.send_request(build_round_request(0))
    channel = gateway.channel
    # The enrollment's worker may still be exiting; the newest child answers rounds.
    worker = max(psutil.Process(node.process.pid).children(), key=psutil.Process.create_time)
    worker.suspend()
    threading.Timer(10, worker.resume).start()

    update = gateway.send_request(build_round_request(1))

    assert isinstance(update, TrainingUpdate)
    assert gateway.channel is channel
