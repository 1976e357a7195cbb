# The spent lifetime epsilon fell after an erasure

**Found by.** An independent model tester, in a browser.

**Symptom.** After `erase --batch` of each batch, the pages showed 8.23, 6.92 and then 0.00. The delisted clinic kept
its audited rows.

**Cause.** A heartbeat took the maximum over the listed batches. The status read the last commitment, listed or not.

**Fix.** The maximum covers every charged batch. It is a function of the checkpoint, which the exchange receives
anyway, so it reveals nothing more. A delisted seller has `row_count` 0.

**Test.** `test_spent_epsilon_does_not_fall_when_a_batch_is_erased` in `tests/system/test_client_contracts.py`.

**Cost.** A clinic's node needs the upgrade. No format changed.
