"""A large change outdates a pilot even if a restore has lost that pilot's session."""

import numpy as np

from tests.seller.harness import add_new_records, erase_selection
from tests.seller.releases.test_revisions import PATIENTS, list_retained_ids, run_pilot


def test_large_erasure_outdates_a_pilot_that_ran_after_the_backup(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 3_000, 1, {"max_records_per_patient": 1}, patients=PATIENTS)
        clinic.request_commit()
        gateway.enroll_node()
        add_new_records(clinic.state, 6_000, seed=2, patients=np.tile(PATIENTS, 2))
        clinic.request_commit()
        clinic.wait_for_listing(300)
    node.back_up_disk()
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)
    run_pilot(gateway, "solo-lost")
    node.restore_disk()
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)

    with node.open_clinic() as clinic:
        erase_selection(clinic.state, batch_numbers=[2])

        assert list_retained_ids(clinic, gateway) == []
