# A holder with a full disk did not repair its chunks

**Found by** an independent model tester of the core.

**How it showed.** With under 2 GiB free, a holder copied one chunk in 10 s to an emptied partner. The rest went with
the next disk.

**Cause.** A repair wrote two new copies, one of them over the survivor's own file. That write was refused, which ended
the batch. On a read-only disk, the update of a file's expiry also ended the pass.

**Fix.** A verified local copy counts, and only the missing one is written. An error of one file or chunk no longer ends
the pass.

**Test.** `test_holder_that_cannot_write_repairs_all_chunks_in_one_pass`.

**Cost.** None. A repair writes one file less.
