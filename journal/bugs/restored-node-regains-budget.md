# A restored node regained a privacy budget

**Found by** an independent model tester of the clinic's node.

**Symptom.** A clinic restored a backup on a new disk, added a file and ran `commit --no-wait` before it started the
node. The lost batch's file then got a whole new budget: rho 1.61 in all, against a ceiling of 1.48.

**Cause.** A batch counted as lost if the exchange's checkpoint had its ID and the node's did not. The offline `commit`
charged the new batch under the lost one's ID, so the node took both for one batch.

**Fix.** The node records which charged batches it has never shown to the exchange. If the exchange knows such an ID, a
lost history used it. The node then records the lost spending, and cancels the queued `commit`, whose plan assumed a whole
budget. New batches skip every ID in the checkpoint. A batch that already shares an ID keeps it, and the checkpoint repeats
its spending under an unused ID, so that a backup of the other history also finds a lost batch.

Two designs were rejected without being built. A random identity in each checkpoint entry would change the gateway
protocol. Renumbering the batch would rewrite the record index, which the process that holds the connection must not read.

**Tests.** `tests/seller/test_batch_identity.py`.

**Cost.** One more `commit` after such a restore. A backup made between a queued `commit` and the node's next connection
also counts as having lost that batch. Nothing was timed.

## A newer backup forgot what an older one had spent

**Found by** an independent model tester of the privacy promises, who recomputed each record's spending from the messages that left the node.

**Symptom.** A clinic restored an older backup, added a lost file again and kept working. It then restored the newer backup, which had those
records in their first batch. Their reported epsilon fell from 8.97 to 7.10, and 7,697 records reached 10.06 against a ceiling of 10.

**Cause.** A batch inherited the lost spending once. What it spent afterwards never reached the lost batch's ID.

**Fix.** The checkpoint repeats the largest spending of those batches under every lost ID. If a lost ID has spent more than they explain, they inherit again.

**Test.** `test_records_keep_one_budget_while_two_backups_take_turns`.

**Cost.** On returning to the newer backup, every batch that the older one lacked is charged the most that any later batch spent, even if its records were not added again.
A batch that inherited on 0.2.0 is not tracked.

## An uncommitted batch in the older backup hid that spending

**Found by** an independent model tester of the operator's tools.

**Symptom.** The older backup had one batch that was added and not yet committed. After a return to its history, the file that was added again showed
epsilon 0.16 for a true 7.1, and 1,500 records reached 10.19 against a ceiling of 10.

**Cause.** That batch's ID was both a lost one and a successor's. The newer backup's spending under it therefore "explained" that of the other lost batch.

**Fix.** Such a successor explains only what the checkpoint has under its alias, on which the other backup spends nothing of its own.

Dropping the explanation altogether was rejected: any second restore would then raise every later batch to the largest spending.

**Test.** `test_uncommitted_batch_of_a_backup_hides_no_spending_of_a_lost_one`.

An uncommitted batch of the newer backup can have the alias's ID. It then inherits, and its spending is repeated under the other IDs: none of 72 such histories lost any.
