"""Open bugs in a clinic's records. Each test asserts the right behavior."""

import numpy as np
import pytest

from tests.seller.harness import (
    add_selection,
    erase_selection,
)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="under 129 erased rows rarely cross the noisy threshold",
)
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
