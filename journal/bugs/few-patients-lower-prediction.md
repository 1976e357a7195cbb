# Pilots lowered the prediction for classes of few patients

**Found by** an independent model tester of the fixes to the clinic's node.

**How it showed.** After `assign-ids` gave two classes 100 records a patient, the prediction fell from +33 to +20 (16 to 29) for the same records.

**Cause.** A pilot weighs each patient, so it barely learned those classes. It was not sold, because it contradicted the sketch's class shares, but it still
labelled all drawn rows.

**Fix.** Such a pilot is evidence only for the classes of which it predicts at least two thirds of their share, as for a pilot from before an appended
class. That does not apply after a large erasure, where the sketch may be the wrong one. In a simulated market:

| Records a patient | MLP, true 15.0 | Logistic, true 18.0 |
|---|---|---|
| 100 | 1.5 → 15.5 | 14.2 → 17.8 |
| 12 | 11.2 → 15.5 | 17.0 → 18.0 |
| 4, where the pilots are sold | 14.7 | 17.4 |

**Test.** `test_prediction_includes_classes_whose_records_belong_to_few_patients`.

**Cost.** A seller with contradicting pilots is predicted more like one without pilots, which it could have chosen anyway. Not timed.

**No fix** exists where a few patients have most records and the sketch has two of each (`test_interval_holds_if_a_few_patients_have_most_stored_records`).
Ten patients of 3,010 change the stored counts' distribution by a total variation of under a half, whatever they hold, and pilots weigh them like any other ten.
An interval that covered their 24,000 records would have to be as wide for a large share of the tables without them.
