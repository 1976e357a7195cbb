# A reinstated clinic was locked again

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `review-audit reinstate`, the clinic's next audited payment was voided and locked it again, without a new pilot.

**Cause.** An audit's pilot is stored and reused. The reinstatement cleared only the count of failures.

**Fix.** The same write discards the commitment's outcome pilots, so the next audit trains a new one. Pilots that a useless audit has withheld are offered again.

**Tests.** `test_reinstated_audit_does_not_lock_its_seller_again` and `test_reinstatement_offers_the_pilots_that_a_useless_audit_has_withheld`.

**Cost.** The new audit takes another 12% of the clinic's pilot budget. A clinic that 0.4.0 reinstated needs the command once more, and a node of 0.4.0 still reuses the pilot.
