# Padding raises a table's price

**Found by** the cheating benchmark, and for small tables by an independent model tester of the estimates. It is still open.

**Symptom.** In 12 MLP tasks on three `dermatology` markets, 2,000 records earned a mean of 1,100 cents, and ten jittered
copies of each 19,200.

**Cause.** The noise of a pilot protects one row. Ten copies get ten times the signal, so the delivered model really is
better, at the cost of the patients' guarantee. [pricing.md](../pricing.md) and [segments.md](../segments.md) have the
detectors and discounts that failed.

**Why no release can detect it.** Let a cheat draw each of 20,000 rows by choosing one of its records at random and adding
jitter. Those rows are independent draws from one distribution. An honest clinic whose patients follow that distribution
has a table with exactly the same law, and so has every sketch, proof and pilot, with or without privacy noise. Any rule
pays both the same in expectation. Drawing at random costs the cheat little: it earned a mean of 15,300 cents in those tasks.

A rule could only declare such tightly clustered populations dishonest. But a clinic with ten similar images of each of 2,000
patients has one, and the duplicate test's coarser cells also refused honest tables. The tests that find copies need a
second view of the same rows: another table's sketch, or the public rows themselves. A padded table's real records have none.

**What holds.** In all 24 of those quotes, the priced gain was at least 2 points below the true gain of the 2,000 real records.

On 20 sites of 1,000 records with few label errors, padded tenfold, the paid gain of 40 quotes exceeded the real records' pooled gain by 0.01 points at the 95th percentile, and by 0.29 at most
(`test_padded_sites.py`). On 20 sites of 2,000 records with any label errors, those figures were 0.31 and 0.70.

**Test.** `test_padding_a_small_table_does_not_raise_its_price` is the expected failure, and
`test_padded_table_is_priced_below_the_true_gain_of_its_real_records` passes.
