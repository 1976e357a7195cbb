# A seller that restarted during a store outage was `offline` after it

**Found by** an independent model tester of the nodes. Open.

**Symptom.** Two of three replicas were paused for 25 s, and a seller restarted meanwhile. For up to 5.3 s afterwards, quotes were `partial` or failed with
`seller_unavailable`, instead of the `unavailable` that the SDK retries.
With one gateway still paused, an independent model tester of request histories once measured 11 s.

**Cause.** Gateways refuse connections until they can write again, but quotes need only a majority. The seller really has no connection until its next attempt.

**Attempt.** For 5 s after its first write, a node answered `unavailable` for an absent seller that a gateway had refused because of the store. Two of six
outages still had such quotes, for half a second. Waiting during the outage too would let one restarted seller stop all searches for as long as there is no primary.
The attempt already makes all searches and the readiness check wait for one seller after an election, so it was not kept.

**Test.** `test_seller_that_a_store_outage_kept_out_has_time_to_connect` is expected to fail.
