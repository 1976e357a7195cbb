# An erasure before the first commit reported success that a restore could undo

**Found by** the model that fixed [the same bug after a commit](machine-restore-undoes-pending-erasure.md).

**How it showed.** Without a connection, `erase` exited with 0. After a restore of the machine, the first `commit` listed the erased records.

**Cause.** That fix exempted nodes without a commit, because their backups release nothing by themselves. But nothing tells the clinic to erase again.

**Fix.** The exemption is gone.

**Test.** `test_erasure_before_the_first_commit_fails_if_a_restore_could_undo_it`, which also restores the machine.

**Cost.** A clinic that prepares its files without a connection passes `--offline`.
