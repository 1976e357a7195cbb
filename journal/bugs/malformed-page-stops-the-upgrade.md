# A malformed SQLite table page stopped the upgrade without a remedy

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a store of 0.2.0 with one malformed page of unsold quotes, nodes exited with "outcome_unknown: SQLite failed: database disk image is malformed".
They served that store before [the second index](damaged-row-is-served.md) existed.

**Cause.** `CREATE INDEX` scans the whole table.

**Fix.** The node copies the readable rows to a new file, and its two indexes name the others. If those are all unsold quotes, which this upgrade invalidates anyway, the copy replaces the database in one transaction.
Otherwise data is lost: the error is `invalid_file`, and names the file and the remedy, and the file stays unchanged.
Keeping the page was rejected, because the purge and the archiver's first copy would fail on it for good.

**Test.** `test_upgrade_keeps_the_ledger_despite_a_malformed_page_of_unsold_quotes`, `test_upgrade_omits_no_sold_quote_and_no_task` and `test_upgrade_of_a_malformed_table_names_the_file_and_changes_nothing`.

**Cost.** The rebuild needs free space for two more copies of the store, and memory for its keys. Not timed. If the page has any other row, no node starts until a backup is restored.
