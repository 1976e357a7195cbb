# Delivery used other evidence than the quote

**Found by** independent model testers of quotes and of recorded histories.

**Symptom.** A quote from before a clinic's pilots bought a model of 290,000 cents for 62,000. Logistic models missed
their exact `deliverable_gain` after a new pilot, or after another purchase.

**Cause.** Delivery read the commitment's current pilots. After another purchase, it built only the joint model.

**Fix.** Each line names its pilots, and delivery builds the profile from those. An outdated quote's own model competes
with the joint one.

That alone failed: the early quote, with a deliverable gain of 12.9 points, still realized 36.9 for 61,000 cents,
through its training job. A job now runs, or is reused, only if the quote priced the pilots of the tables that it trains
on. I rejected withholding a seller until its pilots end, because every append and every stalled pilot would take it off sale.

An open quote of an earlier release does not name the pilots of its lines, and is delivered with all of them, as before.

**Tests.** `test_quote_from_before_the_pilots_delivers_none_of_them`, `test_quote_from_before_the_pilots_gets_no_training_job`,
`test_outdated_quote_delivers_its_own_model_if_the_joint_one_is_worse`.

**Cost.** New optional fields in a quote. A payment gets no new job while one of its sellers has pilots due, which is also
briefly so after a reconnection. A delivery no longer builds a market snapshot.
