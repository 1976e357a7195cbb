# `pay` said "refused" while the buyer was charged

**Found by** an independent model tester of the clients.

**How it showed.** A gateway forwarded the payment, and answered HTTP 504 with a JSON code of its own. The command exited with 1. Deposits
did the same.

**Cause.** Any body with `code` and `message` counted as the exchange's. A proxy's HTTP 4xx page also counted as proof that nothing was
forwarded.

**Fix.** A response is the exchange's only if it has a known code with that code's status. After any other, a call that may have applied is
retried with its key, and ends in `outcome_unknown`. A marker header was rejected, because exchanges of 0.3.0 and 0.4.0 send none. So a
proxy that replaces a success with an exact copy of one of the exchange's refusals is still believed.

**Test.** `tests/client/test_proxy_faults.py` crosses nine faults with `pay`, `deposit` and `withdraw`. An older test expected
`invalid_request` for a payment after a proxy's 404; it now makes a read.

**Cost.** A payment to a wrong URL, or one that a later release refuses with a new code, takes `retry_seconds` and ends in
`outcome_unknown`.
