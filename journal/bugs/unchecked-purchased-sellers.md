# Later models included evidence that was never sold, or was withdrawn

**Found by** independent model testers of quotes and of recorded histories.

**Symptom.** A model used records that a clinic appended after excluding the buyer, or a batch that it withdrew before
the payment. A node that could not write its cache kept including a retired commitment.

**Cause.** A purchase was only a seller's ID. Quotes included whatever the node's cache had for that ID, and the ledger
checked only a quote's lines.

**Fix.** `settlement/purchased_evidence.py` defines what is owned: the segments and pilots of the lines that were kept,
as far as the ledger's current commitment still has them. The quote names these. The ledger checks the commitments of
`purchased_sellers` at the hold and at the settlement. New evidence can only be a line, so the clinic's policy applies.

**Tests.** `test_records_appended_after_an_exclusion_enter_no_later_model`,
`test_retired_evidence_enters_no_quote_and_no_payment_that_settles_later`, and the seeded `test_purchase_sequences.py`.

**Cost.** Any new commitment of a purchased seller now ends an open quote, even a reissue. A node builds a profile for
each purchased part of a listing and keeps up to 512, so the first such quote is slower. That was not timed.
