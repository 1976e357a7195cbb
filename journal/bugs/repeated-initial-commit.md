# A repeated `commit` did not request the initial file

**Found by** an independent model tester of the clinics' commands.

**Symptom.** With `initial_data_file` and an early `retire`, a first `commit` failed because the file was absent or the node was
stopped. Every later `commit` failed with `empty_dataset`, until the node was restarted.

**Cause.** `Clinic.request_initial_listing` required `is_retired`, which the first `commit` clears. A node that had never retired,
and whose file was absent at its start, failed in the same way.

**Fix.** `commit` requests the initial listing whenever `initial_data_file` is set and the node has never held a record. That is the
condition under which the node adds the file.

**What failed.** A second tester queued that request on a stopped node, and then added another file, which the node listed without a
plan. The node now commits a batch by itself only if its file has the name of `initial_data_file`.

**Tests.** `test_commit_can_be_repeated_until_the_initial_file_is_added` and `test_request_for_the_initial_file_commits_no_other_file`.

**Cost.** None. As on a first start, that listing has no printed plan.
