# One bank reference credited two parties

**Found by** an independent model tester of the operator's tools.

**How it showed.** `operator deposit` with one key succeeded for `acme`, and again for `acme-labs`.

**Cause.** A transfer's outcome was stored under its account, so each account had its own keys.

**Fix.** The first use of a key also writes `ledger/transfer-owner/<key>` in the same transaction. The outcomes stay where they were,
so a stored ledger with a repeated key verifies, and each of its transfers still answers its retry. Keys of earlier releases have no
owner row: a node scans the outcomes once, before its first transfer.

**Test.** `tests/ledger/test_transfer_keys.py`. The model in `test_rules_stateful.py` had the same mistake, and now has one set of keys.

**Cost.** One more row for each transfer, and one scan for each start of a node; neither was timed. A caller that used one key for several
parties is refused, as a test harness and a benchmark here were.
