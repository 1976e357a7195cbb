# A malformed SQLite table page stopped the upgrade without a remedy

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a store of 0.2.0 with one malformed page of unsold quotes, nodes exited with "outcome_unknown: SQLite failed: database disk image is malformed".
They served that store before [the second index](damaged-row-is-served.md) existed.

**Cause.** `CREATE INDEX` scans the whole table.

**Fix.** Only the error is fixed: it is `invalid_file`, and names the file and the remedy. The file stays unchanged.

**Test.** `test_upgrade_of_a_malformed_table_names_the_file_and_changes_nothing`.
`test_upgrade_keeps_the_ledger_despite_a_malformed_page_of_unsold_quotes` is an expected failure.

**Cost.** No node starts until a backup is restored. That is a cost of the second index: without it, a file known to be damaged could give wrong answers.
