# The quote of an imported payment failed verification

**Found by** an independent model tester of the operator's tools.

**How it showed.** A quote was [paid after its key's revocation](quote-paid-after-revocation-fails-verification.md) while the archiver was down. After a restore,
`verify_quote` called it a forgery.

**Cause.** The restore lost the quote's `Endorsement`, and the node's copy lacked it.

**Fix.** The copy of a purchase has the signed endorsement, and the import stores it before the payment.

**Test.** `test_import_restores_the_endorsement_of_a_quote`.

**Cost.** One more read for each copied purchase, not timed, and two optional fields in the copy. A payment that is imported from a buyer's receipt alone still
needs a repeated `revoke-key`.

**Open.** A receipt has neither the endorsement nor the quote's digest. Signing a new one during the import, for a quote that has survived, was not tried.
`test_quote_keeps_its_endorsement_after_the_import_of_a_receipt_alone` is an expected failure.
