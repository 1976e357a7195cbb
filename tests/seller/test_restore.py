"""A node restored from an old disk answers no second seed and regains no budget."""

import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.protocol.network.certificates import get_tls_files
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.state.accountant import RESTORE_PAUSE_REASON, Accountant
from lattice_exchange.seller.state.documents import Export
from testing.waiting import wait_until
from tests.seller.harness import (
    add_new_records,
    build_open_request,
    build_round_request,
    erase_selection,
    write_records,
)


def wait_for_budget(gateway):
    return gateway.wait_for_heartbeat(lambda heartbeat: True).budget


def restore_node(node, gateway, witness, checkpoint_at_backup):
    """Restore the node's disk and start it, with only the checkpoint of `witness` up to date."""
    node.restore_disk(keeps_checkpoint_file=witness == "checkpoint_file")
    if witness != "exchange":
        gateway.checkpoint = checkpoint_at_backup
    node.start()


def test_second_seed_is_refused_even_if_the_exchange_withholds_its_checkpoint(node, gateway):
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    node.back_up_disk()
    gateway.send_request(messages.EnrollmentChallenge(manifest_hash, bytes(32)))

    node.restore_disk(keeps_checkpoint_file=False)
    gateway.checkpoint = None
    node.start()

    second_seed = messages.EnrollmentChallenge(manifest_hash, b"x" * 32)
    assert gateway.send_request(second_seed) == RefusalCode.UNKNOWN_COMMITMENT
    assert gateway.enroll_node(2)


@pytest.mark.parametrize("witness", ["exchange", "checkpoint_file"])
def test_spent_budget_is_recovered(node, gateway, commitment_id, witness):
    gateway.send_request(build_open_request(commitment_id, "before"))
    checkpoint_at_backup = gateway.checkpoint
    node.back_up_disk()
    gateway.send_request(build_round_request(0, "before"))
    gateway.send_request(build_open_request(commitment_id, "after", noise_multiplier=1.0))
    gateway.send_request(build_round_request(0, "after"))
    with node.open_clinic() as clinic:
        (expected,) = clinic.list_budgets()

    restore_node(node, gateway, witness, checkpoint_at_backup)

    assert wait_for_budget(gateway).pilot_rho == expected.pilot_rho
    assert gateway.heartbeat.commitment_id == gateway.commitment_id is not None
    # The restored disk shows this round as unanswered.
    assert gateway.send_request(build_round_request(0, "before")) == RefusalCode.UNKNOWN_PILOT


@pytest.mark.parametrize("witness", ["exchange", "checkpoint_file"])
def test_answered_round_is_not_computed_again(node, gateway, commitment_id, witness):
    gateway.send_request(build_open_request(commitment_id))
    gateway.send_request(build_round_request(0))
    node.back_up_disk()
    checkpoint_at_backup = gateway.checkpoint
    assert isinstance(gateway.send_request(build_round_request(1)), TrainingUpdate)

    restore_node(node, gateway, witness, checkpoint_at_backup)

    assert gateway.send_request(build_round_request(1)) == RefusalCode.UNKNOWN_PILOT
    gateway.send_request(build_open_request(commitment_id, "next"))
    assert isinstance(gateway.send_request(build_round_request(0, "next")), TrainingUpdate)


@pytest.mark.parametrize("witness", ["exchange", "checkpoint_file"])
def test_disk_from_before_an_erasure_pauses_the_node(
    node, gateway, commitment_id, tmp_path, witness
):
    node.back_up_disk()
    checkpoint_at_backup = gateway.checkpoint
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
        erased_id = clinic.wait_for_listing(300).commitment_id

    restore_node(node, gateway, witness, checkpoint_at_backup)

    assert gateway.wait_for_heartbeat(lambda heartbeat: True).policy.paused
    with node.open_clinic() as clinic:
        assert clinic.get_status().pause_reason == RESTORE_PAUSE_REASON
        assert gateway.audit_possession() == RefusalCode.SUPERSEDED
        assert gateway.commitment_id == erased_id
        assert erase_selection(clinic.state, [7]).erased_count == 1
        clinic.update_policy(paused=False)
        assert clinic.wait_for_listing(300).pause_reason is None
    assert gateway.audit_possession() is True
    gateway.wait_for_heartbeat(lambda heartbeat: not heartbeat.policy.paused)
    node.restart()
    assert not gateway.wait_for_heartbeat(lambda heartbeat: True).policy.paused


def test_decision_on_a_restored_machine_does_not_hide_a_lost_one(node, gateway, commitment_id):
    node.back_up_disk()
    with node.open_clinic() as clinic:
        clinic.set_ceiling(3.0)
    wait_until(lambda: gateway.checkpoint.decision_count, "the exchange stores the decision")

    node.restore_disk(keeps_checkpoint_file=False)
    with node.open_clinic() as clinic:
        clinic.update_policy(approved_buyer_ids=["b0"])
        clinic.update_policy(approved_buyer_ids=["b1"])
    node.start()

    assert gateway.wait_for_heartbeat(lambda heartbeat: True).policy.paused


def test_heartbeat_withholds_an_outcome_until_the_exchange_holds_its_charge(node, gateway):
    write_records(node.data_file, 10, seed=1)
    gateway.stores_checkpoints = False
    node.start()
    wait_until(lambda: "no class has enough" in node.log_file.read_text(), "the commit fails")
    frame_count = len(gateway.frames)
    wait_until(lambda: len(gateway.frames) > frame_count + 10, "10 more frames arrive")
    assert not gateway.heartbeat.has_enrollment_problem

    gateway.stores_checkpoints = True

    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.has_enrollment_problem)
    assert gateway.checkpoint.spending


@pytest.mark.parametrize(
    "decide",
    [
        lambda clinic: clinic.set_ceiling(3.0),
        lambda clinic: clinic.update_policy(approved_purposes=[]),
        lambda clinic: clinic.retire_listing(),
    ],
)
def test_lost_decision_is_detected_without_a_running_node(node, decide):
    with node.open_clinic() as clinic:
        assert not clinic.get_status().paused
    shutil.copytree(node.data_directory, node.directory / "backup")
    with node.open_clinic() as clinic:
        decide(clinic)

    shutil.rmtree(node.data_directory)
    shutil.copytree(node.directory / "backup", node.data_directory)

    with node.open_clinic() as clinic:
        assert clinic.get_status().paused


def test_unknown_listing_does_not_enroll_a_clinic_that_has_retired(node, gateway, commitment_id):
    with node.open_clinic() as clinic:
        clinic.retire_listing()
        clinic.wait_for_listing(300)
    node.kill()
    gateway.commitment_id, gateway.segments = "0" * 64, (messages.SegmentReference("0", "0"),)

    node.start()

    wait_until(lambda: gateway.commitment_id is None, "the node retires the unknown listing")
    assert not gateway.wait_for_heartbeat(lambda heartbeat: True).is_enrolling
    assert len(gateway.manifests) == 1


def test_lost_batch_that_returns_in_several_files_gets_no_new_budget(state, tmp_path):
    accountant = Accountant(state)
    lost_spending = messages.Spending(1, "pilot", compute_gaussian_curve(0.5), 1)
    accountant.merge_checkpoint(messages.Checkpoint(7, 1, (lost_spending,)))

    for seed in (1, 2, 3):
        report = add_new_records(state, 100, seed, {"is_never_released": seed == 3})
        assert report.inherits_spending == (seed != 3)

    budget, exports = accountant.get_budget(), state.get_all(Export)
    spent_rhos = [get_rho(budget.get_spending(x.batch_id, "pilot").divergences, 4) for x in exports]
    assert spent_rhos == [0.5, 0.5, 0.0]


@pytest.mark.parametrize(
    ("content", "expected_code"),
    [('{"format_version": 2}', "unsupported_version"), ("{", "invalid_file")],
)
def test_invalid_checkpoint_file_is_refused(node, content, expected_code):
    (node.directory / "data.checkpoint.json").write_text(content)

    with pytest.raises(LatticeError, match=expected_code):
        node.open_clinic()


def test_records_ingested_again_on_an_empty_disk_keep_their_spending(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id))
    gateway.send_request(build_round_request(0))
    with node.open_clinic() as clinic:
        (before,) = clinic.list_budgets()
    node.kill()
    shutil.rmtree(node.data_directory)

    node.start()

    assert gateway.enroll_node(2) != commitment_id
    assert gateway.heartbeat.budget.pilot_rho == before.pilot_rho
    assert gateway.heartbeat.budget.sketch_rho == pytest.approx(
        before.sketch_rho - 0.0337, abs=1e-4
    )


@pytest.mark.parametrize("is_added_before_backup", [False, True])
def test_segment_that_the_disk_lost_is_withdrawn_and_stays_paid_for(
    node, gateway, commitment_id, is_added_before_backup
):
    if not is_added_before_backup:
        node.back_up_disk()
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
    if is_added_before_backup:
        node.back_up_disk()
    with node.open_clinic() as clinic:
        clinic.request_commit()
        gateway.enroll_node(2)
        expected = clinic.list_budgets()[1]

    node.restore_disk()
    node.start()

    wait_until(lambda: gateway.list_segment_ids() == [commitment_id], "the segment is withdrawn")
    assert gateway.audit_possession() is True
    with node.open_clinic() as clinic:
        if not is_added_before_backup:
            add_new_records(clinic.state, 7_000, seed=2)
        assert clinic.list_budgets()[1].sketch_rho == expected.sketch_rho
        assert clinic.plan_commit().sketch_rho == 0.03


def test_nothing_is_released_until_the_exchange_holds_the_charge(node, gateway, commitment_id):
    gateway.stores_checkpoints = False

    gateway.send_request(build_open_request(commitment_id))
    assert gateway.send_request(build_round_request(0)) == RefusalCode.UNAVAILABLE
    assert gateway.send_request(build_round_request(0)) == RefusalCode.UNAVAILABLE

    gateway.stores_checkpoints = True
    assert isinstance(gateway.send_request(build_round_request(0)), TrainingUpdate)
    assert [entry.release_count for entry in gateway.checkpoint.spending] == [1, 1]


def test_false_checkpoint_neither_lowers_spending_nor_damages_the_state(state):
    accountant = Accountant(state)
    accountant.charge_batches({1: compute_gaussian_curve(0.5)}, "pilot")
    spending = accountant.get_checkpoint().spending
    lower_spending = (messages.Spending(1, "pilot", compute_gaussian_curve(0.1)),)

    accountant.merge_remote_checkpoint(messages.Checkpoint(100, 0, lower_spending))
    for invalid in (
        messages.Checkpoint(2**53, 0, ()),
        messages.Checkpoint(
            200, 0, tuple(replace(spending[0], batch_id=i) for i in range(2, 2_002))
        ),
        messages.Checkpoint(200, 0, (messages.Spending(1, "pilot", (1.0,)),)),
    ):
        with pytest.raises(LatticeError, match="invalid_request"):
            accountant.merge_remote_checkpoint(invalid)

    assert accountant.get_checkpoint() == messages.Checkpoint(101, 0, spending)


@pytest.mark.parametrize("field", ["counter", "decision_count"])
def test_the_largest_false_checkpoint_leaves_the_clinic_usable(tmp_path, field):
    config = SellerConfig(
        seller_id="s",
        data_directory=str(tmp_path / "data"),
        gateway_urls=("wss://127.0.0.1:1",),
        tls=get_tls_files(tmp_path),
    )
    values = {"counter": 1, "manifest_sequence": 0, "spending": (), field: 2**48}
    with closing(Clinic(config)) as clinic:
        accountant = Accountant(clinic.state)
        accountant.merge_remote_checkpoint(messages.Checkpoint(**values))
        clinic.update_policy(paused=False)
        accountant.record_decisions()

    with closing(Clinic(config)) as clinic:
        accountant = Accountant(clinic.state)
        accountant.merge_remote_checkpoint(accountant.get_checkpoint())
        assert getattr(accountant.get_checkpoint(), field) > 2**48
