# Small faults of `cluster up` and of provisioning

**Found by** an independent model tester of the operator's tools. The last three were leads from reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a readmission, `cluster up` waited 900 s and stopped the cluster | It waited for a seller whose key was revoked | That seller is reported with its connection problem | `test_start_does_not_wait_for_a_seller_whose_key_was_replaced` |
| A buyer store's certificate expired without a warning | Only the ledger's store was listed | Every store is | `test_node_watches_the_expiry_of_a_buyer_stores_certificate` |
| `cluster up` or `down` on a copy controlled the original | `cluster.json` has absolute paths | Both refuse a copy | `test_copied_state_directory_does_not_control_the_original` |
| `replica provision` reset `store.toml`, and created a second authority | It did not read what existed | It keeps the settings, and requires the members' authority | `test_replica_renewal_keeps_the_stores_settings_and_needs_its_authority` |
| `download` and `backup` replaced a symbolic link | The rename was to the link's path | They resolve it first | `test_download_writes_through_a_symbolic_link`, `test_backup_writes_through_a_symbolic_link` |

**Cost.** None in speed or format.
