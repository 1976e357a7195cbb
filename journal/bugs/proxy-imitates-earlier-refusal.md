# A proxy that twice imitated a refusal of 0.4.0 was believed

**Found by** the model that added [the attempt IDs](proxy-imitates-refusal.md).

**How it showed.** A proxy forwarded each attempt of a payment to an exchange of 0.4.0, and replaced each success with the same refusal. The SDK raised that refusal.

**Cause.** Two equal refusals were the only evidence.

**Fix.** The SDK then reads the key's identity, which the exchange refuses to no valid key, and the quote's payment or the party's latest statement entries. If
the funds have moved, or a read has no clear answer, the call stays in doubt.

**Tests.** `test_repeated_refusal_of_an_earlier_release_needs_an_absent_payment` and the two tests after it.

**Cost.** Up to two more requests for each refusal by an exchange of 0.4.0 or earlier. Not timed.

**Open.** Nothing can be read with a transfer key that lacks the scope `read`, or behind a proxy that answers every request with `unauthenticated`. An operator's other
changes get only the read of the identity. Doubting those would turn each true refusal into `outcome_unknown`, including `approval_required`. It ends with the exchange's upgrade.
