# A double click on the threshold form said "not applied"

**Found by** an independent model tester of keys and approvals.

**Symptom.** The second submission answered HTTP 409, although the threshold was set.

**Cause.** The form lacked the check of the operator's other forms.

**Fix.** A conflict is ignored if the threshold has the requested value.

**Tests.** `test_repeated_threshold_form_succeeds`.

**Cost.** None.
