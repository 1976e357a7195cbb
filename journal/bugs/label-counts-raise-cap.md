# Forged label counts raised the cap after an erasure

**Found by** the developers, as a cost of [following the pilots after an erasure](erased-batch-is-quoted.md). **Partly fixed.**

**Symptom.** After a large erasure, a seller reported that its linear pilot errs on nearly every row, and its MLP pilot on none.
With the same sketch and pilots, its cap rose from 8.2 to 15.5 points.

**Cause.** The first count refuted the sketch, and the second then set the estimate's error rate, although neither pilot had left the sketch.

**Fix.** A pilot that fits both the sketch and the listed rows confirms the sketch, so the counts are ignored. On 40 simulated erasures
of four families, 39 honest caps were unchanged, and one rose from 1.1 to 1.7. That forgery gave a positive cap above
those of honest and of absent counts 9 times before. The best of three forgeries now does 0 times.

**Still open.** A seller whose remaining labels are noisy can report few errors, and keeps the cap of a seller without counts, which was up to 2.9 points higher.
Ignoring the counts fails both ways. It would sell those tables if they are honest too, and it put 5 of 8 honest sellers that had erased mislabelled rows
at a negative cap, against 2. Only a proof of the pilots would close this.

**Test.** `test_forged_label_counts_do_not_refute_a_sketch_that_the_pilots_confirm`.

**Cost.** One more evaluation of a pilot for each profile with an outdated sketch.
