# Refunded repeats escape the quota of free deliveries

**Found by** an independent model tester of purchases, as a lead. Reproduced with real nodes and a scripted seller, in one process. It is open.

**How it shows.** A buyer's credit covers what a model delivers, and its quote promises more. The price is that difference, and all of it is refunded. The credit is then unchanged, so the purchase can be repeated.
With a quota of one free delivery, both of two repeats delivered the seller's model and cost nothing. The seller has been paid for that gain, and no funds are wrong.

**Cause.** The quota is charged at the hold, for a price of zero. The refund is known only after the model is built.

**Attempt.** Charging the quota for every payment that uses credit, and returning it if the seller keeps a cent, refused the second repeat. It also refused an ordinary purchase of more gain by a buyer that had used its quota, which succeeds today.
No hold can tell the two apart. Withholding the built model instead would break the quote's promise of delivery, and was not tried.

**Tests.** The expected failure is `test_fully_refunded_repeats_count_as_free_deliveries`. The attempt failed `test_quota_of_free_deliveries_refuses_no_purchase_that_its_seller_keeps`.
