# An honest clinic failed the test of its audit's direction

**Found by** an independent model tester of the [direction test](../audit-alignment.md). No release had this bug.

**How it showed.** On a cluster, a purchase from three honest clinics was voided, and one with well-separated classes then sold only its sketch. Release 0.4.0 settled it.
Simulated sellers with one class, or with 1 to 3% positives, failed too.

**Cause.** The test assumed that the records have something to teach the start. If the sketch's model already fits nearly every row, the gradients vanish, and honest updates are privacy noise.

**Fix.** The direction is tested only if the start gives wrong classes a mean probability of at least 7% on Gaussian rows of the sketch. That depends on the proven sketch alone, so no pilot can claim it.
Of 133 simulated honest pilots of 500 parameters or more, many of them built to be easy, 74 were under that bound. Of those, 25 had failed, the last at 3.1%. The others' least alignment was 6.2.
An error that is averaged by class would have kept the test for rare positives, but honest sellers failed with 44% by that measure.

**Test.** `test_honest_seller_passes_if_its_start_fits_its_rows`.

**Cost.** Under the bound, a seller that returns noise is caught only by its score, as in 0.4.0. One that returns its start is still caught. No format changes; not timed.
