# A revoked key moved funds after its revocation had returned

**Found by** an independent model tester of keys and approvals.

**Symptom.** A node was paused while it served withdrawals. It recorded them 5 s after the key's revocation. Payments,
deposits, admissions and settings had the same gap.

**Cause.** The key was checked before the handler, and not where the change commits.

**Fix.** The directory checks the key at the position of each entry. A command to the ledger carries the directory
version at which its key was checked, and its expiry. Before a revocation or a readmission returns, it writes its
version to the ledger, which then refuses earlier commands. The node checks the key again, and submits the command again
if it is valid. A new threshold is ordered the same way. The versions are those that suspensions and pauses already
store, so the ledger has no new row.
A schema and an audit's review are written only if a row that each operator's revocation rewrites is unchanged. On
replicas the write's transaction also writes that row, so it conflicts with a concurrent revocation.

**Tests.** `tests/exchange/market/test_revoked_callers.py`.

**Cost.** A revocation, a readmission and a change of the threshold each take one ledger transaction more, so they wait
for a paused node's lock to be broken. Not timed. A node of 0.4.0 keeps the gap.
