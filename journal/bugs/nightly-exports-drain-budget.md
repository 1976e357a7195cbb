# Nightly exports spent the first patients' budget

**Symptom.** After a year of daily files and five erasures, a clinic's first patients had pilot rho 0.0001 to 0.037 left,
against 0.17 with five files. `add` failed from the 1,000th file.

**Cause.** Each file was a batch with its own noisy size. After an erasure, every buffered size was drawn again, and each draw
was charged to every earlier batch. Two more charges grew with the number of commits: the count of an erased batch's returning
patients, and stored counts whose test passed by chance.

**Fix.** [One open batch](../open-batch.md).

**Tests.** `tests/seller/records/test_exports.py`, `test_restores_of_a_growing_batch_regain_no_budget`.
