"""A group's status and schedule follow its references."""

import pytest

from lattice_exchange.store.groups.records import Group, GroupStatus, build_schedule_key

UPLOADING = Group("g", "b1", expires_at=100.0)


@pytest.mark.parametrize(
    ("references", "status", "due_time"),
    [
        ({"a": 200.0, "b": 300.0}, GroupStatus.LIVE, 300.0),
        ({"a": 200.0, "b": None}, GroupStatus.SOLD, None),
        ({}, GroupStatus.DEAD, 50.0),
    ],
)
def test_references_determine_status_and_due_time(references, status, due_time):
    group = UPLOADING.replace_references(references, now=50.0)

    assert (group.status, group.compute_due_time()) == (status, due_time)


def test_dead_group_gets_no_reference_and_no_later_erasure():
    dead = UPLOADING.mark_dead(60.0)

    assert dead.mark_dead(70.0).erase_at == 60.0
    with pytest.raises(ValueError, match="dead"):
        dead.replace_references({"a": None}, now=50.0)


def test_schedule_entry_is_written_only_for_an_earlier_due_time():
    live = UPLOADING.replace_references({"a": 200.0}, now=50.0)
    sold = live.replace_references({"a": 200.0, "b": None}, now=50.0)

    assert UPLOADING.build_puts()[1].key == build_schedule_key(100.0, "g")
    assert len(live.build_puts(UPLOADING)) == len(sold.build_puts(live)) == 1
    assert live.build_puts(sold)[1].key == build_schedule_key(200.0, "g")
    assert live.mark_dead(60.0).build_puts(live)[1].key == build_schedule_key(60.0, "g")
