# A quote settled after the resale that it builds on was refunded

**Found by** an independent model tester of purchases.

**Symptom.** A buyer bought a clinic for a logistic task, and then for an MLP task. Before that delivery, it had a second clinic quoted. The delivery failed and
was refunded, but the quote settled at 31,000 cents, where a new one was 151,000 to 159,000.

**Cause.** The ledger checked only that some settled payment names each purchased seller, and the logistic one did. A refunded append had the same effect.

**Fix.** The ledger checks the line of the payment that the quote names for that seller, at the hold and at settlement.
Alone, that check would refuse an ordinary quote once an overlapping payment's repeated line is refunded. A quote therefore names the latest payment that added evidence.

**Tests.** `test_quote_that_builds_on_a_refunded_resale_is_refused`, `test_owned_evidence_does_not_name_the_payment_of_a_repeated_line`.

**Cost.** If two payments have the same evidence and the named one is refunded, the buyer needs a new quote although the other keeps it. No stored format changes.
