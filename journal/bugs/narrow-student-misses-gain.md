# A narrow student missed its deliverable gain

**Found by** an independent model tester of the estimates' fixes. **Partly fixed.**

**Symptom.** On a default market under balanced accuracy, 8 of 8 MLPs of 16 units realized 2.3 to 5.6 points less than
`deliverable_gain` on the validation rows. The tester also reported that the buyer paid for the stated gain, but had not read
`refunded_cents`. In four repeats, the buyer got 21% to 58% of the price back.

**Cause.** The allowance was 0.55 K / H of the non-linear gain, for K classes and H units. Where all classes count
equally, the student loses up to 1.3 K / H. It lacks capacity: four times the steps left a loss of 7.1 points at 7.0.

**What failed.**

- More validation rows in each batch, with the teacher's hard labels, took that loss to 4.2, but on other rows only from 9.3
  to 8.9. That would remove the refund without a better model.
- A factor that grows with the class imbalance passed the tester's script. With more even classes, 3 points were still missing.

**Fix.** Under balanced accuracy and below 64 units, the factor is 1.2, up to two thirds of the non-linear gain. The
tester's four purchases now miss by at most 0.1 points. Mean points of three tasks, on a seed that was not used for tuning:

| Family; units | Allowance | Loss on validation rows | On new rows |
| --- | --- | --- | --- |
| `dermatology`; 16 | 5.6 | 4.6 | 4.1 |
| `dermatology`; 32 | 3.1 | 2.5 | 2.9 |
| `histogram`; 16 | 10.7 | 10.0 | 11.7 |
| `histogram`; 32 | 7.7 | 3.9 | 4.0 |
| `imaging`; 16 | 6.3 | 3.5 | 4.5 |
| `imaging`; 32 | 3.5 | 1.6 | 2.0 |

**Cost.** Where a narrow student does well, the quote understates it and sellers earn less: by up to 4 points above, and
by 10 on average on the bimodal tasks of [very rare classes](student-misses-rare-classes.md). Of those, 1 of 13 still exceeds its allowance.

**Still open.** Measured shortfalls on the validation rows:

- Accuracy at 16 units: 4 to 5 points with fairly even classes, and up to 3 for generated buyers.
- Balanced accuracy: up to 4.2 with 24 classes in 16 units (5.6 on new rows, on average), up to 1.6 at 32 units, and up to 3.6 at 64 or more.

No one factor fits all families. A quote would have to distill the student, which takes half a second for each mix.

**Tests.** `test_narrow_student_reaches_the_deliverable_balanced_accuracy`, and the expected failure
`test_narrow_student_reaches_the_deliverable_accuracy`.
