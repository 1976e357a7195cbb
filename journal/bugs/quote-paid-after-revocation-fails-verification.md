# A quote that was paid after its key's revocation failed verification

**Found by** an independent model tester of keys and approvals.

**Symptom.** The payment settled, and `verify_quote` with a current key ring called its quote a forgery.

**Cause.** The root lists the documents of the payments that exist at the revocation, and is offline afterwards.

**Fix.** Before the payout, the node signs an `Endorsement` of such a quote's digest, and the key ring carries it. A
first attempt signed the quote again at each read. The load test refuted it, because a finished job then had two
results, and the buyer's saved copy stayed unverifiable.

**Tests.** `test_quote_that_is_paid_after_the_revocation_of_its_key_verifies`, and three cases in
`tests/protocol/test_key_ring.py`.

**Cost.** A settlement reads the key ring once more, beside its other writes; not timed. The ring has a new field, which
the SDK of 0.4.0 ignores.
