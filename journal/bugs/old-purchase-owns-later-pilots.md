# An earlier release's purchase owned later pilots

**Found by.** An independent model tester of the fixes to consent and purchases. No release had it.

**Symptom.** A buyer that had bought only a sketch got `already_purchased` for pilots that first ran after the
upgrade.

**Cause.** A line without `pilot_ids` stood for all current pilots of its commitment.

**Fix.** It stands for the generations of the pilots that its quote names.

**Test.** `test_line_of_an_earlier_release_sells_no_later_pilot`.

**Cost.** None measured.
