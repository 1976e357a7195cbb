# `erase --records` destroyed other frames of a renumbered export

**Found by** an independent model tester of record matching.

**How it showed.** A file had the exact features of frames 6 to 11 of a series under the IDs of frames 0 to 5. `erase --records` destroyed frames 0 to 5. Likewise,
20 other images matched the IDs of one patient whose images were 20 deviations from the reference mean. Conversely, an export at 8 bits was refused if two patients' frames alternated.

**Cause.** The [fix for series](series-of-frames-refuses-rounded-export.md) ignored the patient's consecutive rows for every pair, and the patient's other rows for none.

**Fix.** A row with exactly the features of another stored record has other features. The patient's rows are ignored, consecutive or not, but only if the
row is as near to its own record as to each of the 32 adjacent ones, within one quantization step.

**Tests.** `test_erasure_refuses_renumbered_frames`, and the tests before and after it.

**Cost.** Such a pair takes 64 distances instead of 32. Frames that differ by about the rounding error cannot be told apart. With 16 features at 8 bits, none of 1,200 true rows was
refused at 0.02 deviations between frames, and 8 were at 0.012. Of 1,200 rounded rows under another frame's ID, 1,034 were refused at 0.03, and 372 at 0.012. One such row refuses its file.

**The remainder.** A file of a few such rows still passed, because some are as near to the named record as to any other. A smaller tolerance refused more true rows, because the two distributions of
distances overlap. Whether the test's one row passed also depended on the processor's rounding.

So the question is now whether the ambiguity matters. `require_no_rivals` refuses a rounded row if another stored record is within twice its distance, unless the command does the same to that record.
Erasing a whole series passes, and erasing one of its frames is refused. It compares each rounded row with every stored row that the command leaves alone, so its time grows with their product.
`test_erasure_refuses_a_renumbered_frame_within_the_rounding_error` and the test after it try 50 frames each.

**Open.** `test_export_matches_frames_within_the_rounding_error`: a correctly numbered export of such frames is refused.
