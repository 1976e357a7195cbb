# A seller that restarted with its gateway kept its old restrictions

**Found by** an independent model tester of request histories.

**Symptom.** A seller and its gateway were killed and restarted. `approve --all-buyers` then exited with 0, but quotes said
`buyer_not_approved` for 15.0 and 16.3 s in two trials, and then `offline` for under half a second.

**Cause.** The killed gateway's report stays valid for 5 presence timeouts. Its `instance_id` differs from the restarted seller's,
so `_merge_reports` and `_track_second_node` intersect both policies, which can only restrict the seller. When the report expires,
the gateway closes the connection to force a new `Hello`.

**Attempts.** Three variants ignored the other process's report in both functions. Each passed the first test below and failed
the second by approving an excluded buyer, so none was kept.

| The report is ignored if | Why that is unsafe |
| --- | --- |
| Its consent is older | A restored copy continues above the stored `sequence_number`, so a newer heartbeat does not show that the original has stopped |
| Its gateway has not reported the new process | A killed gateway never does, although the original may be running and failing over |
| It is from an earlier run of the same gateway | That shows that the connection has closed, but not that the seller's process has ended |

A fix needs evidence from the seller that its previous process has ended. A stored `instance_id` is none, because a copy of the
data directory contains it too. Binding it to the host and the directory's lock would change the handshake and must also handle
cloned machines; see below.

**Tests.** `test_copy_cannot_override_the_original_while_its_gateway_restarts` passes, and any fix must keep it passing.

**Later.** The delay remains, but quotes now state it as `policy_unconfirmed`, and `test_approval_applies_after_a_seller_restarts_with_its_gateway` asserts that.
See [Stating doubt](../unconfirmed-sellers.md).

## The lock as evidence, which was undone

**Attempt.** The `instance_id` was a digest of the boot ID and of the device and inode of `node.lock`, followed by the monotonic time at which the process held that lock.
A later holder superseded the earlier one's report, unless that report's gateway had seen both. With real processes, the approval then applied after 0.1 s.

**Why it was undone.** A clone of a running machine keeps all three values. An independent model tester of the fix connected such a clone, with its old policy, to a second gateway.
Until the original's gateway noticed it, the original's restriction did not count, and an excluded buyer's payment settled in 3 of 3 trials, without any fault.
With another lock's ID, all 3 were voided. The sellers were scripted. By its code, a real clone pauses when it learns of the decision, but a pause stops only new quotes.

A late approval sells nothing that a clinic has refused, so it is the lesser bug.

**Tests.** `test_later_process_of_a_cloned_machine_cannot_override_the_original` fails with that attempt. `test_approval_applies_at_once_after_a_restart_with_the_gateway` is an expected failure again.
