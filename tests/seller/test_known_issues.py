"""Erasures that still reach too much or too little. Each test asserts the right behavior."""

import numpy as np
import pytest

from tests.seller.harness import (
    FEATURES,
    add_selection,
    erase_selection,
)
from tests.seller.test_identity import fix_fingerprint_key
from tests.seller.test_migration import open_migrated_state


def expect_failure(reason, *, strict=True):
    return pytest.mark.xfail(raises=AssertionError, strict=strict, reason=reason)


@expect_failure(
    "a patient's only image, shown under another patient, is taken for an ID correction"
)
def test_shared_image_in_a_reexport_does_not_unite_its_patients(state):
    add_selection(state, [0, 2], patients=list("AC"))
    add_selection(state, [0, 3, 2], patients=list("BBC"))

    assert erase_selection(state, patient_ids=["A"]).erased_count == 1


@expect_failure("earlier formats kept no spelling, so both IDs are one until a file shows them")
def test_erasure_right_after_an_upgrade_spares_another_spelling(tmp_path):
    with open_migrated_state(tmp_path / "data", [[(0, "007", True), (1, "7", True)]]) as state:
        assert erase_selection(state, patient_ids=["7"]).erased_count == 1


@expect_failure("format 1 did not record whether a patient or only their records were erased")
def test_upgrade_completes_an_erasure_of_format_1(tmp_path):
    first, second = [(0, "", True)], [(0, "erased", False), (1, "erased", False), (2, "B", True)]

    with open_migrated_state(tmp_path / "data", [first, second]) as state:
        assert erase_selection(state, patient_ids=["erased"], is_dry_run=True).erased_count == 0


@expect_failure("neighboring cells are searched only for the records of earlier files")
def test_coarsely_rounded_copy_in_the_same_file_is_a_duplicate(state):
    features = np.concatenate([FEATURES, (FEATURES * 40).round() / 40])  # They differ by 0.7%.

    report = add_selection(state, np.arange(6_000) % 3_000, features=features)

    assert report.record_count == 3_000


@expect_failure("a few shared tokens cannot tell similar records from rounded copies with new IDs")
def test_few_very_similar_records_link_no_patients(state):
    fix_fingerprint_key(state)
    add_selection(state, np.arange(1_000), patients=np.arange(1_000))
    similar = FEATURES[:20] + np.random.default_rng(0).normal(scale=0.015, size=(20, 16))
    features = np.concatenate([FEATURES[500:1_000], similar])

    report = add_selection(
        state, np.r_[500:1_000, :20], features=features, patients=np.arange(500, 1_020)
    )

    assert report.linked_count == 0


@expect_failure("equal features may be one image that is filed under two patients")
def test_erasure_spares_an_equal_record_with_its_own_patient_and_id(state):
    add_selection(state, [0, 0, 0, 1], patients=list("ABCD"), record_id=list("abcd"))

    assert erase_selection(state, patient_ids=["B"]).erased_count == 1


@expect_failure("nothing outside the machine has seen the erasure")
def test_restored_machine_notices_a_lost_offline_erasure(node, gateway, commitment_id):
    node.back_up_disk()
    node.kill()
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])

    node.restore_disk(keeps_checkpoint_file=False)
    node.start()

    assert gateway.wait_for_heartbeat(lambda heartbeat: True).policy.paused


@expect_failure("under 129 erased rows rarely cross the noisy threshold", strict=False)
def test_small_class_loses_its_weight_when_it_is_erased(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, np.arange(3_000), labels=(np.arange(3_000) < 110).astype(int))
        clinic.request_commit()
        gateway.enroll_node()
        credited_counts = gateway.list_credited_counts()

        erase_selection(clinic.state, np.arange(110))
        clinic.wait_for_listing(300)

    assert gateway.list_credited_counts() < credited_counts
