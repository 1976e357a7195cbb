# An empty budget waived every outcome audit

**Found by** the project's own records.

**Symptom.** A seller that reported no budget before its first audit got none, and was paid for its pilots. One that
refused lost only the drawn payments.

**Cause.** Affordability was the seller's own claim.

**Fix.** Each solo pilot records whether the seller can afford its audit, from the budget that the exchange's own plans
left, and from the least budget that paying for the sketch implies. The second bound holds for any number of records a
patient. A seller that then declines sells only its sketch, and stays due for an audit.

I rejected reading the budget at each quote: a claim would again set a price.

**Still open.** A repeated forgery passes, small tables get no audit, and an untrained pilot can raise the price cap.
The test compares a seller only with itself, and no proof covers an update. I did not attempt such a proof.

**An attempt at the untrained pilot.** The buyer's rows could audit it: give a seller the cap of its sketch alone, unless its pilots lower the validation loss
of the sketch's model. On 48 simulated offers, the mean priced gain was 2.6 points without pilots, 3.4 with untrained ones and 5.2 with honest ones. Only 0.3 of the
rise exceeded the sketch's cap, and one untrained offer exceeded the honest one, by 0.4. At thresholds of 4, 8 and 20 nats, the rule cost honest sellers nothing, and the cheat nothing either:
wherever the cap matters, the initial model that the exchange fits to the sketch really is better than the sketch's logistic model.

**Tests.** `test_reported_empty_budget_waives_no_audit`, `test_pilots_are_not_sold_while_the_seller_cannot_repeat_them`.
`test_pilot_that_no_table_produced_fails_its_audit` is expected to fail.

**Cost.** An honest clinic that lowers its ceiling after its pilots loses one payment, gets a report that does not count
against it, and sells only its sketch until it raises the ceiling or appends. I did not measure its lost earnings.
Pilots of earlier releases lack the record, so their first audit can still be waived.
