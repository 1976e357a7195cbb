# A restore lost the count of withdrawn pilots

**Found by.** An independent model tester of the audit fixes.

**Symptom.** After the backup, an honest clinic appended twice and withdrew both batches. After a restore, its next audited payment was voided
with `outcome_audit_failed`, and its price fell from 155,000 to 10,000 cents.

**Cause.** The exchange excuses an audit only if its own log shows that later generations of pilots spent the budget. The clinic deletes
its copies of withdrawn pilots, so the restored log had one generation.

**Rejected.** Keeping those copies would send results of withdrawn records. Trusting the clinic's count or budget would let any seller skip its audits.

**Fix.** Each remaining copy holds the number of generations since its pilot, under the exchange's keyed hash, and is replaced when that grows.
A restored exchange logs the number, and adds only pilots that run afterwards. Before it records a refusal, an audit waits up to 5 s for
a clinic that has just connected.

**Tests.** `test_restore_recovers_the_proven_count_of_withdrawn_generations`, `test_node_keeps_only_its_own_pilots_and_drops_withdrawn_ones`.

**Cost.** A new kind of log entry. Each generation sends the earlier copies again. A withdrawn generation that was running during the backup can count twice.
