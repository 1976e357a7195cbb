# The fault checker accepts a void for a commitment that is still listed

**Found by** a review of the tests that were changed after they failed. It is not a bug of the system.

**Symptom.** The checker first required that a payment is voided as `commitment_replaced` only after the listing has changed.
It was relaxed to accept that void once the seller has started an erasure.

**Why the first check cannot hold.** An erasure applies at once, so the seller overwrites the old version before the exchange
has verified and listed the new one. In between, it cannot prove the listed version, and refuses with `superseded`
(`seller/node/listing.py`). The payment cannot settle. `audit_failed` would delist an honest clinic, and holding the funds until
the listing changes would only delay the same void. `docs/concepts/audits.md` already promised this void in 0.2.0.
The table in `docs/concepts/payments.md` omitted the case, and now has it.

**The exception is no wider than that promise.** `may_be_erased` requires all of these:

- The seller has a line. A purchased seller is not audited, so it does not count.
- The command is an erasure. A reissue or an append keeps the old version auditable until it is replaced.
- It started before the void.
- The commitment is not that erasure's result, and was not seen after a confirmed replacement that includes the erasure.

No client sees the instant of the overwrite, so the start of the command is the tightest bound.

**Test.** `test_only_a_started_erasure_voids_a_payment_for_a_listed_commitment`.
