"""A node restored from an old disk answers no second seed and regains no budget."""

import shutil

import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.seller_messages import RefusalCode
from lattice_exchange.seller.accountant import Accountant
from lattice_exchange.seller.ingestion import SourceFile, ingest_file
from tests.seller.harness import build_open_request, build_round_request, write_records


def wait_for_budget(gateway):
    return gateway.wait_for_heartbeat(lambda heartbeat: True).budget


def test_second_seed_is_refused_even_if_the_exchange_withholds_its_checkpoint(node, gateway):
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    node.back_up_disk()
    gateway.request(messages.EnrollmentChallenge(manifest_hash, bytes(32)))
    gateway.checkpoint = None

    node.restore_disk()

    second_seed = messages.EnrollmentChallenge(manifest_hash, b"x" * 32)
    assert gateway.request(second_seed) == RefusalCode.UNKNOWN_COMMITMENT
    assert gateway.enroll(2)


@pytest.mark.parametrize("witness", ["exchange", "checkpoint_file"])
def test_spent_budget_is_recovered(node, gateway, tmp_path, witness):
    node.start(checkpoint_file=str(tmp_path / "copy.json") if witness != "exchange" else None)
    commitment_id = gateway.enroll()
    gateway.request(build_open_request(commitment_id, "before"))
    checkpoint_at_backup = gateway.checkpoint
    node.back_up_disk()
    gateway.request(build_round_request(0, "before"))
    gateway.request(build_open_request(commitment_id, "after", noise_multiplier=1.0))
    with node.open_clinic() as clinic:
        (expected,) = clinic.list_budgets()
    if witness != "exchange":
        gateway.checkpoint = checkpoint_at_backup

    node.restore_disk()

    assert wait_for_budget(gateway).pilot_rho == expected.pilot_rho
    assert gateway.heartbeat.commitment_id == commitment_id
    # The restored disk shows this round as paid for and unanswered.
    assert gateway.request(build_round_request(0, "before")) == RefusalCode.UNKNOWN_PILOT


def test_records_ingested_again_on_an_empty_disk_keep_their_spending(node, gateway, commitment_id):
    gateway.request(build_open_request(commitment_id))
    with node.open_clinic() as clinic:
        (before,) = clinic.list_budgets()
    node.kill()
    shutil.rmtree(node.data_directory)

    node.start()

    assert gateway.enroll(2) != commitment_id
    assert gateway.heartbeat.budget.pilot_rho == before.pilot_rho
    assert gateway.heartbeat.budget.sketch_rho == pytest.approx(before.sketch_rho - 0.1251)


def test_commitment_that_the_disk_lost_is_replaced(node, gateway, commitment_id, tmp_path):
    node.back_up_disk()
    new_file = write_records(tmp_path / "new.npz", 1_500, seed=2)
    with node.open_clinic() as clinic:
        ingest_file(clinic.state, SourceFile(new_file))
        clinic.request_enrollment()
        lost_id = gateway.enroll(2)
        expected = clinic.list_budgets()[1]

    node.restore_disk()

    assert gateway.enroll(3) not in (commitment_id, lost_id)
    with node.open_clinic() as clinic:
        ingest_file(clinic.state, SourceFile(new_file))
        assert clinic.list_budgets()[1].sketch_rho == expected.sketch_rho


def test_nothing_is_released_until_the_exchange_holds_the_charge(node, gateway, commitment_id):
    gateway.stores_checkpoints = False

    assert gateway.request(build_open_request(commitment_id)) == RefusalCode.UNAVAILABLE
    assert gateway.request(build_round_request(0)) == RefusalCode.UNAVAILABLE

    gateway.stores_checkpoints = True
    assert isinstance(gateway.request(build_round_request(0)), messages.TrainingUpdate)
    assert [entry.release_count for entry in gateway.checkpoint.spending] == [1, 1]


def test_false_checkpoint_neither_lowers_spending_nor_damages_the_state(state):
    accountant = Accountant(state)
    accountant.charge({1: compute_gaussian_curve(0.5)}, "pilot")
    spending = accountant.get_checkpoint().spending
    lower_spending = (messages.Spending(1, "pilot", compute_gaussian_curve(0.1)),)

    accountant.recover_spending(messages.Checkpoint(100, 0, lower_spending))
    for invalid in (
        messages.Checkpoint(2**53, 0, ()),
        messages.Checkpoint(200, 0, (messages.Spending(1, "pilot", (1.0,)),)),
    ):
        with pytest.raises(LatticeError, match="invalid_request"):
            accountant.recover_spending(invalid)

    assert accountant.get_checkpoint() == messages.Checkpoint(101, 0, spending)
