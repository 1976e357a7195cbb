# `erase --records` destroyed another frame, and a declared duplicate blocked exports

**Found by** an independent model tester of the matching of nearly identical frames.

**How it showed.** A row at 6 decimals had the ID of another frame of its patient, stored 40 rows away. `erase` accepted 6 of 10 such files, and destroyed the frame of that ID.
And once a rounded export had a declared duplicate of a stored image, `add`, `erase --records` and `correct-records` refused that export.

**Cause.** A row counted as its ID's frame if none of the 32 adjacent rows was nearer. A row with another record's exact features always counted as renumbered, even if both records were one image.

**Fix.** The row must be nearest among all rows of its patient. Exact features of another record are refused only if the row differs from its own record by more than one quantization step, or if both records have one patient.

**What failed.** Exempting rows with all of their own record's tokens still refused the test's export, whose rounding changes a token.
Without the condition on the patient, a second tester erased 5 of 5 wrong frames that lay within one step of each other.
A third did the same with two patients' records, so only `add`, which changes no stored record, has that exemption.

**Tests.** `test_erasure_refuses_the_exact_features_of_a_frame_within_one_quantization_step`, `test_erasure_refuses_a_frame_that_is_stored_far_from_its_id` and `test_rounded_export_matches_after_a_duplicate_image_is_declared`.

**Cost.** A coarsely rounded frame is compared with each row of its patient. Not timed. A duplicate of the same patient, or without patients, still makes `add` refuse a rounded export, and any duplicate makes `erase --records` and `correct-records` refuse it.
With frames 0.01 deviations apart, that tester had 1 of 8 wrong IDs accepted at 6 decimals. Both belong to the known issue on indistinguishable frames.
