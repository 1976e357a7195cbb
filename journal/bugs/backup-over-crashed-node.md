# A backup over a crashed node returned erased features

**Found by** an independent model tester of the clinic's node.

**Symptom.** After a backup was copied over a killed node's directory, `status` showed an erasure as done while its
features were on the disk. After a longer history, every command ended in a traceback.

**Cause.** The backup had no WAL, so SQLite replayed the crashed node's on the older database, beside the older rows.

**Fix.** Closing the database leaves an empty WAL, which a backup contains and a restore copies over the other. The node
then sees an ordinary restore, and pauses. For a backup of release 0.4.0, an earlier index that no `add` explains stops
the node and every command with `invalid_file`, and so does a malformed database. Overwriting the rows again was
rejected: replaced features would stay old.

**Tests.** `test_backup_over_a_crashed_node_never_shows_an_erasure_as_done`.

**Cost.** One directory listing for each command. Not timed.
