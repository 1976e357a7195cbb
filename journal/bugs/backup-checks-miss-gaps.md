# `verify-backup` accepted a gap in a log

**Found by.** An independent model tester of the store's fixes.

**Symptom.** `verify-backup` and `restore` exited with 0 for a file that lacked a log entry. A flipped high bit in a checksum stopped `backup` without naming its row.
With a gap in the evidence log, an append never ended.

**Cause.** Only a live store's references were checked. SQLite's driver refuses invalid UTF-8. An append took the number of records for the last record's number.

**Fix.** Both commands check the file's references. Invalid text is replaced on reading, so the row fails its checksum. An append after a gap is refused, and names the missing key.

**Tests.** `test_gap_in_the_evidence_log_fails_an_append_and_each_check_of_a_backup`, `test_checksum_that_is_not_text_is_reported_with_its_key`.

**Cost.** Further passes over the file, one for each store.
