# A damaged segment file blocked every erasure

**Found by** an independent model tester of the clinic's node.

**Symptom.** With one flipped bit in `row_indices.bin`, `erase` ended in a traceback. With that file or the manifest
truncated, so did `retire`.

**Cause.** The row indices were read without a check, and the status that each command prints read every segment's
files.

**Fix.** Their range and length are checked, and an erasure ends a segment with invalid indices or an invalid manifest.
`status` reports the damage in `enrollment_problem` and ends nothing, so that the file can still be put back. A damaged
index has an error code.

**Tests.** `test_damaged_segment_blocks_no_erasure_and_no_retirement`.

**Cost.** An erasure reads each manifest. Not timed.
