# A node's failure left an operator's change half applied

**Found by** an independent model tester of the store.

**How it showed.** A node was killed during a pause of settlement. The pause was logged, the console confirmed the repeated form, and
payments kept settling. By reading, a transfer, an audit review or a schema could apply without a log entry, and a repeated
schema was logged twice.

**Cause.** Each was two writes. Only suspensions had a reconciler.

**Fix.** A review and the schema now share one write with their log entry. The ledger's rows change only in its own transactions, so the
other two are reconciled every 2 s by the node that has the maintenance lease. It copies the directory's pause to the ledger, and follows
the journal from a stored cursor to log each transfer once. The console applies the pause before it confirms a repeated form.

**Test.** `tests/exchange/market/test_interrupted_changes.py` makes only the first write. Also `test_repeated_schema_is_logged_once`.

**Cost.** One node reads each journal entry once, and writes the cursor at most every 2 s. After the upgrade it reads the whole journal
once. This was not timed.
