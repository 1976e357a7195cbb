# An erased batch was still quoted

**Found by.** An independent model tester of the estimates.

**Symptom.** After `erase --batch`, a clinic was quoted +9.6 points, and paid, for a true -15.5.

**Cause.** A pilot was evidence for every commitment with its segments, whatever had been erased from them, and only
growth started new pilots.

**Fix.** A pilot records the commitment that it was planned for, and stops counting once over a fifth of those rows
are erased. New pilots then start from the sketch. A first version omitted a seller with an equally outdated sketch and no
pilot. Independent model testers showed that this ended the sales of clinics that approve or can afford no pilot.
The same case now gives -14.6 (-17.4 to -11.7). It is not enough where the erased and the remaining rows share one
segment and contradict each other: the estimate calibrates pilots against the sketch, and gave +2.3 for a table
whose remaining labels are all inverted.

The new pilots cannot reveal that, because they start from the sketch. With 2,000 randomly labelled rows left of
20,000, a simulated pilot erred on 56% of the sketch's rows and its teacher on 53%, and the quote was 12.8 for a true
-19.9. So the interval now has a term for the sketch's erased share, which falls with the remaining rows. Its one
constant was chosen on 30 simulated erasures. On 45 with other sizes, misses fell from 13 to 5, and the largest from 9.9
half-widths to 0.7. The predicted gain itself was still wrong there.

Starting those pilots from random weights failed: 2,000 rows teach a private pilot too little, so a harmless erasure
was quoted -20.8 for a true 8.6, and not sold. But a pilot's label counts give its error rate on the listed rows. If the
linear pilot errs there, or has moved away from the sketch, by 0.07 more than the sketch's own model, the teachers
now follow the better pilot alone, at that rate. In 105 simulated erasures on six families, the mean error fell from 9.8
points to 4.6, the misses from 22 to 8, and the harmful tables that were sold from 8 to 1. Harmless erasures kept their
prices. The threshold was chosen on the same cases. Without one, 5 missed, but harmless erasures lost 7% of their price.
After such an erasure, a price's cap reads the unproven label counts. A few thousand wide rows are still misjudged, as
the pilots learn little from them: -15.9 (±32) for a true 8.6, after 18,000 mislabelled rows were erased.

A tester also found, by reading, that a replaced pilot counted as unpriced and kept every job from delivery. It no
longer does.

**Test.** `tests/system/test_erased_evidence.py`, `tests/valuation/test_outdated_sketch.py`.

**Cost.** A large erasure costs one generation of pilots, from the remaining pilot budget, so they are noisier.
A pilot's log entry has one more field. A harmless erasure
widens the interval too, to about ±20 points with 3,000 of 20,000 rows left, which can lower the price's cap.
