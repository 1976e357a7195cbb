# A call that moved funds reported a refusal

**Found by.** An independent model tester of the clients.

**Symptom.** Behind a load balancer, a payment that had debited ended with `InputError`, and a command exited with
1. An applied revocation reported `unavailable`. A proxy's 404 on one URL prevented failover.

**Cause.** A proxy's 4xx page became `invalid_request`, which counted as the exchange's definite answer. Only three
routes could end with `outcome_unknown`, and that code had no exit status of its own.

**Fix.** A proxy's page is a failure of its URL, and never resolves an earlier attempt. Only if every URL refuses
and nothing may have applied does the call end at once with `invalid_request`. Every route that changes state can
end with `outcome_unknown`, whose exit status is 4.

**Test.** `tests/client/test_transport.py`: `test_page_of_a_proxy_does_not_resolve_a_lost_response` and the four
tests after it.

**Cost.** Scripts that expected the exit status 1, or `UnavailableError` from an operator's change, have to handle
the new result.
