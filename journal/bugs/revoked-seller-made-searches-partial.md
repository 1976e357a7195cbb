# A revoked seller made every search of the market partial

**Found by** an independent model tester of recorded histories.

**Symptom.** After a revocation, every search of the whole market with `require_all` failed with `seller_unavailable`.

**Cause.** A revoked seller cannot connect to retire, so it stays listed, and a search counted it as unavailable.

**Fix.** A search or ranking that names no seller ignores revoked ones. A request that names one still reports it.

**Test.** `test_revoked_seller_is_reported_as_unavailable_only_if_it_is_named`.

**Cost.** `omitted_counts` of such a search no longer has `revoked`.
