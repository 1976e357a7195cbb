# A void's message blamed a pilot that never ran

**Found by** an independent model tester.

**How it showed.** After a clinic had [lowered its ceiling](lowered-ceiling-fails-audit.md), the `void_message` said that it "did not reproduce its pilot". It had been sent no request.

**Cause.** The message is derived from the `void_reason`, and `outcome_audit_failed` also stands for a refusal and for too small a budget.

**Fix.** The message names all three. A new reason would break programs that handle the documented one.

**Test.** `test_void_for_a_lowered_ceiling_does_not_claim_that_a_pilot_ran`.

**Cost.** The buyer is not told which of the three it was.
