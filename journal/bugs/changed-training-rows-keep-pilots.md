# Erasing or correcting most training rows kept the pilots

**Found by** an independent model tester of the clinic's node.

**Symptom.** After the erasure or correction of 60% of the pilots' rows, a gain of -34 points was quoted for a true +10.

**Cause.** The exchange judged pilots by the segments' erased counts, which cover only sketched rows.

**Fix.** Each change of the index records which rows differ from those that a session read. Before it publishes, the
node runs a sparse vector test on that, and starts a revision if it passes. A change that is undone before the test
counts as none.

I rejected an exact threshold, which one record decides, and a noisy count at each erasure, which daily erasures would
pay for hundreds of times. The stored counts' test sees neither labels nor patients.

**Tests.** `test_small_changes_cost_one_test_and_large_ones_outdate_their_pilots`,
`tests/privacy/test_table_changes.py`.

**Cost.** Rho 0.0058 for each tested group of sessions, at its first change. A change must exceed its share by about 400
patients, or by fewer in [a small clinic](small-clinic-keeps-outdated-pilots.md).
Lost sessions are tested from the restored state on. Of the changes under release 0.4.0, only an erased batch and a new
count of the units are found. Not timed.
