# `erase --batch` before a restored node's first connection only undid the `add`

**Found by** an independent model tester.

**Symptom.** A restore to a new disk lost a batch's `commit`, its erasure and the checkpoint file. The clinic repeated the erasure before
it started the node. The next export added all 3,000 records again, and `--committed` was refused.

**Cause.** The node knew of no spending, so it forgot the batch and freed its ID.

**Fix.** An undo keeps the batch's keyed hashes outside the index until the node has merged the exchange's checkpoint. If that shows a lost
`commit` under the ID, `add` and `commit` fail until `erase --committed` or `--uncommitted` decides, because a corrected file may have
had that ID. On a cluster, all 3,000 records then stayed erased.

Treating a missing checkpoint file as the sign of a restore was rejected: a snapshot of the whole machine has one.

**Tests.** `tests/seller/test_offline_undo.py`. The model of `test_record_model.py` answers the new question.

**Cost.** 76 bytes for each record and 28 for each ID until the next connection. One more command after such a restore, even if the
undone file was never committed.

**Limits.** The undo still reverts the file's corrections of earlier records. A copy that was added before the connection is found by
its fingerprint, its record ID, or a token under the same patient ID, which tolerates less rounding than `add` does.
Of 1,000 copies that rounding changed by 0.7%, about 130 survived. `test_decision_erases_coarsely_rounded_copies_without_record_ids` is an expected failure.
