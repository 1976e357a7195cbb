# A purchased seller was sold again for under a point

**Found by.** An independent model tester of the operator's tools and of upgrades.

**Symptom.** Clinics of release 0.1.0 erased one record, which sketched their other records again. After the upgrade, 3 of
7 buyers paid 7,000 to 9,000 cents for records that they had bought. The same followed an append and
`erase --batch 1 --withdraw`.

**Cause.** The minimum gain of a resale applied to the sellers whose purchased evidence enters the offer. Since
`delivery-used-newer-pilots.md`, a seller that lists none of that evidence is not among them, so it counted as new.

**Fix.** `Ownership.replaced_ids` names those sellers, and the minimum applies to them too. The omission names the payment.

**Test.** `test_seller_that_replaced_its_purchased_segment_must_add_the_resale_gain`.

**Cost.** None measured.
