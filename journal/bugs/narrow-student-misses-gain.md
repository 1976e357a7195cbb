# A narrow student missed its deliverable gain

**Found by** an independent model tester of the estimates' fixes. **Fixed** at the second attempt.

**Symptom.** On a default market under balanced accuracy, 8 of 8 MLPs of 16 units realized 2.3 to 5.6 points less than
`deliverable_gain` on the validation rows. The tester also reported that the buyer paid for the stated gain, but had not read
`refunded_cents`. In four repeats, the buyer got 21% to 58% of the price back.

**Cause.** The allowance was 0.55 K / H of the non-linear gain, for K classes and H units. Where all classes count
equally, the student loses up to 1.3 K / H. It lacks capacity: four times the steps left a loss of 7.1 points at 7.0.

**What failed.**

- More validation rows in each batch, with the teacher's hard labels, took that loss to 4.2, but on other rows only from 9.3
  to 8.9. That would remove the refund without a better model.
- A factor that grows with the class imbalance passed the tester's script. With more even classes, 3 points were still missing.

**First fix, since removed.** Under balanced accuracy and below 64 units, the factor is 1.2, up to two thirds of the non-linear gain. The
tester's four purchases now miss by at most 0.1 points. Mean points of three tasks, on a seed that was not used for tuning:

| Family; units | Allowance | Loss on validation rows | On new rows |
| --- | --- | --- | --- |
| `dermatology`; 16 | 5.6 | 4.6 | 4.1 |
| `dermatology`; 32 | 3.1 | 2.5 | 2.9 |
| `histogram`; 16 | 10.7 | 10.0 | 11.7 |
| `histogram`; 32 | 7.7 | 3.9 | 4.0 |
| `imaging`; 16 | 6.3 | 3.5 | 4.5 |
| `imaging`; 32 | 3.5 | 1.6 | 2.0 |

**Its cost.** Where a narrow student does well, the quote understates it and sellers earn less: by up to 4 points above, and
by 10 on average on the bimodal tasks of [very rare classes](student-misses-rare-classes.md). Of those, 1 of 13 still exceeds its allowance.

**What it left open.** Measured shortfalls on the validation rows:

- Accuracy at 16 units: 4 to 5 points with fairly even classes, and up to 3 for generated buyers.
- Balanced accuracy: up to 4.2 with 24 classes in 16 units (5.6 on new rows, on average), up to 1.6 at 32 units, and up to 3.6 at 64 or more.

No one factor fits all families. A quote would have to distill the student, which takes half a second for each mix.

We did not do that either: a ranking and a search price many mixes, and a student's gain differs between processors by more than a quote may.

**Fix.** The delivery measures its student, and trains another while it misses the quoted gain: 1.25, 1.5, 2, 4 and 8 times as
wide. No document promised the width, and a free alternative already has another. From 8 units a class, a miss is chance, so
the first retry keeps the width and draws half of each batch from the validation rows. The factor is 0.55 again for every metric.

On a seed that was not used for tuning: three families and Gaussians of 2, 12 and 24 classes, all four metrics, 600 and 3,000 validation rows.

| Task's units | Deliveries | First student misses by over 0.05 | Delivered model does | Widened |
| --- | --- | --- | --- | --- |
| 16 | 48 | 28 | 0 | 28 |
| 32 | 48 | 13 | 0 | 13 |
| 128 | 48 | 2 | 0 | 1 |

The largest miss was 6.9 points. A widened model was 2.3 points more accurate on new rows, on average, and at most twice as wide.
With [very rare classes](student-misses-rare-classes.md), 4 of 36 first students missed and no delivered model did; one needed 8 times its width.

**Cost.** 1.45 distillations for each of those deliveries. A buyer can get a wider network than it named. The steps are small because
the sellers are not paid for the excess, which was at most 3.3 points. Nothing proves that the last attempt succeeds; the refund remains for that.

**Tests.** `tests/valuation/test_distillation_allowance.py`.
