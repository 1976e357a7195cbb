# A sold MLP missed its sensitivity target, and was refunded

**Found by** an independent model tester of purchases, as a lead.

**How it showed.** With `target_score` equal to the quote's own `delivered_score`, 2 of 144 simulated sales were refunded, on Fashion-MNIST features and synthetic classes. Both had 256 hidden units.

**Cause.** The quote was right: students scatter around its score. A few rows near the threshold decide a sensitivity, so each student reaches it only by chance, and a delivery gave up after at most seven.
A wide task has fewer, because the width stops at 1,024 units.

**Fix.** While no student meets the requirements, the narrowest one that has ample width is continued, up to 16 times. Those two sales needed 12 and 2 continuations.
Of 218 further sales with 128 to 512 units, 2 would have been refunded, and none was. A refund remains possible.

**Test.** `test_student_is_trained_further_until_it_meets_the_requirements`.

**Cost.** Only a delivery that would have been refunded changes. Each continuation is a quarter of a training: the slower one took 18 s instead of 13.
An independent model tester forced all 16 for 768 features and 1,024 units: 165 core-seconds instead of 42. A training job can double that, against a worker's timeout of 600 s.
On three tasks of 64 Fashion-MNIST features, every continuation's score on 30,000 test rows was inside `delivered_score_interval`, and they differed by at most 0.5 points.
