# An imported payment lost its model while its clinic was offline

**Found by** an independent model tester of the operator's tools.

**How it showed.** A table was listed and sold while the archiver was down. After a restore its clinic stayed offline for 70 s. The seller was paid, and the
buyer had no model.

**Cause.** [An earlier fix](imported-payment-refunded-for-lost-rows.md) takes five builds that end in `not_found` for a permanent loss, but a clinic resends its
evidence when it connects. By the code, a missing pilot would have refunded the payment in the same way.

**Fix.** No build or job of an imported payment starts while a line's commitment or pilots are missing. The wait ends after a day, if the task is lost too, or
once that seller is offered again without them, because an open payment blocks the buyer's repurchase.

**Tests.** `test_imported_payment_waits_for_the_evidence_of_an_offline_seller` and `test_imported_payment_ends_if_its_evidence_does_not_return`. Only the tester's
script covers a real clinic's pilots.

**Cost.** The payment's other sellers wait too, and each sweep makes a few reads for it. A clinic that is offline for over a day still ends the delivery, and the
buyer then keeps its credit. A node of 0.4.0 does not wait.

**Open.** `test_imported_payment_gets_its_model_if_its_seller_returns_after_a_day` is an expected failure. A wait without a limit would block the repurchase and the
other sellers' funds for good. A delivery after the release was not tried.
