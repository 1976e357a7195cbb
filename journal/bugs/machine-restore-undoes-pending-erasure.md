# A restore of the machine undid a successful erasure

**Found by** an independent model tester of the project's history.

**Symptom.** `erase` on a stopped node exited with 0, and a restore of the whole machine undid it unnoticed.

**Cause.** Only `checkpoint_file` knew of the decision, and by default it is on the same disk.

**Fix.** `erase` connects for a stopped node and has the exchange store the checkpoint. If that fails, it destroys the
records and ends with `outcome_unknown`, unless `--offline` is given. A node that had never committed
[at first only got a warning](erasure-before-first-commit.md). No fix exists for
an offline erasure, since the restored machine equals one that never erased.

**Tests.** `test_erasure_on_a_stopped_node_survives_a_restore_of_the_machine`.

**Cost.** A script that erases without a connection needs `--offline`. A stopped node's `erase` opens one connection.
Not timed.
