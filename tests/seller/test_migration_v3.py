"""In a directory of format 3, everything erased stays blocked, and no record gets a new budget."""

import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint, Spending
from lattice_exchange.seller.state.accountant import Accountant
from tests.seller.harness import (
    FEATURES,
    add_selection,
    assign_selection,
    erase_selection,
    list_batch_ids,
    list_budget_numbers,
    list_stored_indices,
    write_selection,
)
from tests.seller.records.test_batch_identity import get_pilot_rho

# The checkpoint that `write_format_3_directories` applied.
LOST_CHECKPOINT = Checkpoint(7, 1, (Spending(1, "pilot", compute_gaussian_curve(0.5), 1),))


def test_records_without_ids_are_not_added_again_with_other_features(open_directory):
    state, indices = open_directory("plain_file"), np.arange(140)
    features = np.where(
        (indices // 20 == 5)[:, None], FEATURES[indices].round(2), FEATURES[indices]
    )
    with pytest.raises(LatticeError, match="119 stored records have no ID"):
        add_selection(state, indices, features=features[:, ::-1])
    assert erase_selection(state, sources=[write_selection(state, [4])]).erased_count == 1

    assert assign_selection(state, indices, features=features).remaining_count == 0

    with pytest.raises(LatticeError, match="replace-features"):
        add_selection(state, indices, features=features[:, ::-1])
    report = add_selection(state, indices)
    assert (report.known_count, report.erased_count, report.record_count) == (118, 3, 19)


def test_spellings_links_and_erasures_carry_over(open_directory):
    state = open_directory("spellings")
    patients = ["007", "7", "typo", "C", "E", "E", "absent", "C", "typo"]
    record_ids = [*"aAcdefg", "never-added", "i"]

    report = add_selection(state, np.arange(9), patients=patients, record_id=record_ids)

    assert (report.erased_count, list_stored_indices(state)) == (5, [0, 1, 2, 8])
    erase_selection(state, patient_ids=["7", "C"])
    assert list_stored_indices(state) == [0]


def test_records_beyond_the_former_limit_are_added_unless_they_were_erased(open_directory):
    state, indices = open_directory("dropped_records"), np.arange(12)

    add_selection(state, indices, patients=indices // 4)

    assert (list_stored_indices(state), list_budget_numbers(state)[-2:]) == ([0, 1, 2, 3], [1, 1])


def test_ambiguous_undo_blocks_its_records_and_destroys_none(open_directory):
    state = open_directory("ambiguous_undo")

    report = add_selection(state, np.arange(6))

    assert (list_stored_indices(state), report.inherits_spending) == ([0, 4, 5], True)


def test_sequential_id_of_a_restored_backup_may_have_named_another_batch(open_directory):
    state = open_directory("plain_file")

    Accountant(state).merge_remote_checkpoint(LOST_CHECKPOINT)
    add_selection(state, [200], {"has_only_new_records": True})

    assert [get_pilot_rho(state, key) for key in list_batch_ids(state)] == [0.5] * 3
