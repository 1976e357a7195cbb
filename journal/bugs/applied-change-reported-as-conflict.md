# The SDK reported an applied change as refused

**Found by.** An independent model tester of the fixes to the operator's commands. No release had it.

**Symptom.** With the new SDK, an exchange of 0.2.0 and one lost response, a revocation or key replacement applied, but
the command failed with `version_conflict`: "this change was not applied".

**Cause.** 0.2.0 ignores `request_id`, so the retry conflicted with the first attempt.

**Fix.** `version_conflict` after an unanswered attempt is `outcome_unknown`. Asking for the exchange's version was
rejected, because the node that answers need not be the one that got the first attempt.

**Test.** `test_conflict_after_a_lost_response_has_an_unknown_outcome`.

**Cost.** A current exchange's conflict after an unanswered attempt is also `outcome_unknown`, although nothing applied.
With 0.2.0, the operator must repeat an admission whose response was lost to get a key.
