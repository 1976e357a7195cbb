# An undone correction withheld its patients

**Found by** an independent model tester who followed up suspected bugs.

**Symptom.** A wrong sheet that was corrected at once, on a stopped node, withheld 1,000 of 5,000 patients for good.

**Cause.** Each row's current patient was taken for the unit in which it was released.

**Fix.** The node keeps the moved rows' earlier patients and budgets until its checkpoint advances or the index changes
otherwise, and merges budgets from those.

**Tests.** `test_move_that_is_undone_before_a_release_withholds_no_patient`.

**Cost.** None. A connected node tests its counts with the wrong patients at once, so that case has
[its own entry](returning-record-withholds-patient.md).
