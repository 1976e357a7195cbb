# `buyer verify` was silent about fields that it cannot verify

**Found by.** A model, as an unconfirmed lead.

**Symptom.** A saved payment with an edited `refunded_cents` passed.

**Cause.** A receipt is signed at settlement, before any refund. The command printed only signed fields, which was true, but
a reader could take its exit status for a verdict on the whole file.

**Fix.** It names the unsigned fields on stderr. No offline check can detect that edit: that would take a second signed
document, and no payment that is already saved has one. Refusing such files would refuse every saved payment.

**Test.** `test_verification_names_the_fields_that_no_signature_covers`.

**Cost.** None.
