# `buyer verify` was silent about fields that it cannot verify

**Found by.** A model, as an unconfirmed lead.

**Symptom.** A saved payment with an edited `refunded_cents` passed.

**Cause.** A receipt is signed at settlement, before any refund. The command printed only signed fields, which was true, but
a reader could take its exit status for a verdict on the whole file.

**Fix.** It names the unsigned fields on stderr. No offline check can detect that edit: that would take a second signed
document, and no payment that is already saved has one. Refusing such files would refuse every saved payment.

Of 721 later edits of one saved quote, none that changed a signed value passed. A field that was added inside a line passed unnamed, and is now named too.
A removed field still passes, because earlier releases saved fewer, and so does another `key_id`, which is only a hint.

**Tests.** `test_verification_names_the_fields_that_no_signature_covers` and `test_verification_names_a_field_that_was_added_to_a_line`.

**Cost.** None.
