# A quote for 10,000 named candidates could not be paid

**Found by** an independent model tester of overload.

**How it showed.** The exchange signed the quote, and refused each payment with `body_too_large`.

**Cause.** A quote lists every named seller that it omits, and a payment contains it in base64. That exceeded the
general limit of 1 MiB.

**Fix.** A payment's body may have 4 MiB. Shortening the list was rejected, because it is documented as complete, and a
simulation reads its candidates from it.

**Test.** `test_payment_body_has_room_for_a_quote_that_omits_every_candidate`.

**Cost.** An authenticated buyer can make a node read 4 MiB for each payment request. Nodes of 0.4.0 still refuse such a
payment. Not timed.
