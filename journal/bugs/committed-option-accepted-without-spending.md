# A disconnected node accepted `--committed` for an uncommitted batch

**Found by** an independent model tester of the fix for [an erasure before the first connection](batch-erasure-before-first-connection.md).

**Symptom.** On a stopped node that was never restored, `erase --batch 1 --committed` permanently blocked 7,998 uncommitted records.

**Cause.** That fix skipped the check for spending on a disconnected node, and narrowed its test to a connected one.

**Fix.** The check applies to every node again.

**Test.** `test_erasure_refuses_a_history_that_the_spending_contradicts`, in its earlier form.

**Cost.** A restored node must merge a checkpoint before it accepts `--committed`. An undo, followed by that decision, erases the same records.
