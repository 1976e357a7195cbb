# The idempotency key of an imported payment paid again

**Found by** an independent model tester of the operator's tools.

**How it showed.** A key with another quote got `idempotency_conflict` before a restore, and settled a second payment after it.

**Cause.** Neither the payment's row nor a node's copy had the buyer's key.

**Fix.** The row has the key of its hold, and a node copies it with each settled or voided payment. The import's transaction binds it again, unless the buyer has
used it since.

**Test.** `test_idempotency_key_of_an_imported_payment_pays_no_other_quote`.

**Cost.** A new optional field in the row, and one more small file, `receipts/*.idempotency`, for each payment that is confirmed without the archive; not timed.
The key is unknown if only a buyer's receipt is imported, or if a node of 0.4.0 has written the row. A further key that only returned the existing payment is not
copied; it has moved no funds.

**Open.** No signed receipt has the key, so no import can recover it from those that buyers hold.
`test_idempotency_key_pays_no_other_quote_after_the_import_of_a_receipt_alone` is an expected failure.
