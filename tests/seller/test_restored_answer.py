"""A restored enrollment answer is counted once only if the adopted checkpoint names it."""

import pytest
from msgspec.structs import replace

from lattice_exchange.privacy.accounting import add_curves, compute_gaussian_curve
from lattice_exchange.privacy.sketch_budget import ANSWER_DELTA, COUNT_DELTA
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.segments import end_segment
from lattice_exchange.seller.state.sketch_costs import compute_sketch_costs
from tests.seller.harness import add_new_records, list_batch_ids

ANSWER_COST = compute_sketch_costs(0.25, records_per_unit=1).answer


@pytest.fixture
def segment_id(node, gateway):
    """Enroll two segments, and restore a snapshot from between the first answer and its verdict."""
    node.start()
    verdict = gateway.answer_manifest()
    node.back_up_disk()
    gateway.send_request(verdict)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
        clinic.request_commit()
    gateway.enroll_node(2)
    node.restore_disk()
    return verdict.segment_id


def raise_spending(checkpoint):
    spending = tuple(
        replace(entry, divergences=add_curves(entry.divergences, compute_gaussian_curve(0.01)))
        for entry in checkpoint.spending
    )
    return replace(checkpoint, spending=spending)


def get_sketch_spending(state):
    return (
        Accountant(state).get_budget().get_spending(list_batch_ids(state)[0], "sketch").divergences
    )


@pytest.mark.parametrize("witness", ["checkpoint_file", "exchange"])
def test_answer_in_a_snapshot_before_its_verdict_is_counted_once(
    node, gateway, segment_id, witness
):
    if witness == "exchange":
        (node.directory / "data.checkpoint.json").unlink()

    with node.open_clinic() as clinic:
        Accountant(clinic.state).merge_remote_checkpoint(gateway.checkpoint)
        end_segment(clinic.state, 1)

        batch = clinic.state.get_batch(list_batch_ids(clinic.state)[0])
        assert batch.buffered_cost == get_sketch_spending(clinic.state)
        assert batch.buffered_delta >= 2 * ANSWER_DELTA + COUNT_DELTA
        assert clinic.plan_commit().sketch_rho == 0.03


@pytest.mark.parametrize("exchange_names_segment", [False, True])
def test_answer_is_added_to_equal_spending_on_another_segment(
    node, gateway, segment_id, exchange_names_segment
):
    checkpoint_file = node.directory / "data.checkpoint.json"
    checkpoint_file.write_text(checkpoint_file.read_text().replace(segment_id, "0" * 64))

    with node.open_clinic() as clinic:
        if exchange_names_segment:
            Accountant(clinic.state).merge_remote_checkpoint(raise_spending(gateway.checkpoint))
        end_segment(clinic.state, 1)

        expected_cost = add_curves(get_sketch_spending(clinic.state), ANSWER_COST)
        assert (
            clinic.state.get_batch(list_batch_ids(clinic.state)[0]).buffered_cost == expected_cost
        )


def test_answer_is_added_to_larger_spending_that_does_not_name_its_segment(
    node, gateway, segment_id
):
    with node.open_clinic() as clinic:
        checkpoint = replace(raise_spending(gateway.checkpoint), paid_segment_ids=())
        Accountant(clinic.state).merge_remote_checkpoint(checkpoint)
        end_segment(clinic.state, 1)

        expected_cost = add_curves(get_sketch_spending(clinic.state), ANSWER_COST)
        assert (
            clinic.state.get_batch(list_batch_ids(clinic.state)[0]).buffered_cost == expected_cost
        )
