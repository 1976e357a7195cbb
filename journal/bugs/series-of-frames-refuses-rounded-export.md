# A rounded export was refused if patients had series of nearly identical frames

**Found by** an independent model tester of the clients.

**How it showed.** Each patient had 12 consecutive frames, 0.03 deviations apart. A cumulative export at 8 bits was refused, because 685 of 3,000 stored rows had "other features". So was `erase --records`. Release 0.4.0 accepted both.

**Cause.** The [comparison with adjacent rows](far-rows-all-look-equal.md) took the distance between frames for the distance between images.

**Fix.** It takes the 16 rows before and after the patient's consecutive rows. Ignoring the patient's rows among the adjacent ones was rejected, because a long series would leave nothing to compare.

**Tests.** `test_export_of_8_bits_matches_series_of_nearly_identical_frames`, and the test after it.

**Cost.** Frames that swap their IDs counted as unchanged, until [a later fix](renumbered-frames-erase-other-frames.md). A series is recognized only by its patient ID.
