# A damaged erasure update kept a clinic unquoted for good

**Found by.** An independent model tester of the privacy promises.

**Symptom.** After one flipped bit in a queued update, the node sent the invalid proof without end, and blamed the exchange's release.

**Cause.** The node verifies an update when it proves it, and nothing checked the stored file.

**Fix.** The segment stores each unsent update's checksum. A mismatch ends the segment, like its other damaged files, and nothing is sent.
The update cannot be proven again, because the erased rows and the earlier key are destroyed.

An independent model tester of the operator's tools then deleted the file instead, and the node logged `FileNotFoundError` without end. That now ends the segment too.

**Tests.** `test_damaged_update_ends_its_segment_and_is_not_sent` and `test_missing_update_ends_its_segment`.

**Cost.** One optional field. The segment's records need another sketch.
