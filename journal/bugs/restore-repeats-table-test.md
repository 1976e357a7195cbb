# A restored disk repeated a passed test of its table without paying

**Found by** an independent model tester of the test of a table's changes.

**Symptom.** A stopped clinic corrected a quarter of its labels, erased two records and made a backup. An earlier correction had
paid for the test. Its node then listed a revision. After each restore of that backup it listed another, and its budget never fell.

**Cause.** One payment covers the queries until the first passes. A passing query changed only the database, so unless new pilots or
stored counts followed, the checkpoint still equalled the backup's. The node saw no restore, and kept the threshold's noise.

**Fix.** A passed test records a release of cost 0 for its paying batches. That changes the checkpoint before the revision leaves, so a
restored node discards the threshold's noise and pays again.

**Test.** `test_passed_test_that_a_restore_repeats_is_paid_for_again`.

**Cost.** One more checkpoint for each passed test. No format changes. Not timed.
