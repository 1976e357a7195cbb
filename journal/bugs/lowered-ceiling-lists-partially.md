# A lowered ceiling let a queued commit omit a class

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `commit --no-wait` and `ceiling 1`, the node listed the table without a class of 400 records.

**Cause.** Only the command checked the plan, and the node planned again under the new ceiling.

**Fix.** A ceiling that gives the queued plan more omissions cancels the request, and `enrollment_problem` names them.

**Tests.** `test_ceiling_that_would_omit_a_class_cancels_a_queued_commit`.

**Cost.** The clinic must repeat `commit`.
