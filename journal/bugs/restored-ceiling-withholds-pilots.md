# A restored ceiling kept a clinic's pilots off the market

**Found by** a model, from a tester's lead. The lasting form was reproduced only in one process.

**Symptom.** A clinic lowered its ceiling during an outcome audit, and restored it before the verdict. Only its sketch was sold afterwards.

**Cause.** The verdict read the budget again, and stored the restored one as declined. Pilots return only with a larger budget than that.

**Fix.** It stores the smaller of the planned and the current budget. The audit stays due.

**Test.** `test_ceiling_that_is_restored_before_the_verdict_withholds_no_pilots`.

**Cost.** None was measured. On a cluster, quotes still had the sketch's price for about 5 s after a restored ceiling, which [had another cause](restored-pilots-wait-for-refresh.md).
