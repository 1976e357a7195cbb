# A quote during a delivery charged for gain that the buyer then owned

**Found by** an independent model tester of recorded histories.

**Symptom.** An MLP realized more than its quoted gain. A quote from between its settlement and its delivery charged
for that difference too.

**Cause.** The quote listed the payment as known, with a guessed gain, and delivery corrected only for unknown payments.

**Fix.** A quote also lists `delivered_payment_ids`. If the purchases that settled before it differ from those, delivery
prices it again (`settlement/delivery_terms.py`). I rejected making the quote wait for the delivery, which may include a
training job.

**Test.** `test_outdated_quote_pays_each_seller_what_a_new_quote_would`.

**Cost.** One more valuation in the delivery of an outdated quote, which was not timed. A quote now states its tariff.
