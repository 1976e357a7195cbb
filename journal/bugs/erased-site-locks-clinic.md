# A clinic that erased one of its sites was locked as a forger

**Found by** an independent model tester of the clinic's changes.

**How it showed.** A clinic erased one of six sites, which keeps its pilots on sale. The reference set and the buyer's rows resembled that site. Its audit failed on both tasks, and it was locked.

**Cause.** The audit trains without the erased rows. The verdict allowed only for depleted classes, but an erasure of any size can remove all rows that resemble a task.

**Fix.** After any erasure since the solo pilot, a shortfall counts only if it also shows on Gaussian rows of the seller's sketch, beyond the erased share of its classes. That cluster now settles the payment.
The site could also be a batch of returning patients, whose erasure the exchange cannot see. So the same rule applies to every table with stored counts.
Ignoring every shortfall after an erasure was rejected, because an audit that ruins a class would pass. Outdating the pilots would still void an honest payment, and spend privacy.

**Test.** `test_erasure_excuses_a_loss_on_other_rows_than_the_sketch_has`, `test_training_only_rows_excuse_a_loss_on_other_rows_than_the_sketch_has`.

**Cost.** A seller that borrowed its solo pilot, has patients or erases a row, and then answers its audit honestly can pass the test of the score. The challenge and the test of the direction remain. No format changes; not timed.
