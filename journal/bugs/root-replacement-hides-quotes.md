# After `replace-root-key`, stored quotes were unreadable

**Found by** an independent model tester of keys and approvals.

**Symptom.** `get_quote` and the whole history of quotes failed with `invalid_signature`, for good once a quote was
sold.

**Cause.** The SDK tried only the current root. The root's list of accepted documents also lacks unpaid quotes, so the
key ring alone would not have been enough.

**Fix.** The SDK fetches the key ring when the root key fails. A node signs a stored quote again, with the same payload,
if it is under a former root and the list lacks it. That also covers the quote of a finished job.

**Tests.** `test_payments_and_quotes_outlast_the_replacement_of_the_root_key`.

**Cost.** An unlisted quote's signature changes with the root. The SDK of 0.4.0 still cannot read a listed quote of a
former root. Not timed.
