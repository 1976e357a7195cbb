# A duplicate allowance lowered a seller's predicted weight

**Found by.** An independent model tester of the estimates.

**Symptom.** A mix with a miscoded clinic of `duplicate_allowance = 10` was quoted +7.7 points for a true -13.4.

**Cause.** The surrogates weighted a seller by its credited rows, an eighth of those that real training sees.

**Fix.** The surrogates use the tested rows. That alone was wrong for a table that does have duplicates: 18.7 (16.0 to
21.3) for a true 9.4. The scaling law therefore still counts only distinct rows, which gives 13.5 (8.2 to 18.8).

**Test.** `test_duplicate_allowance_does_not_lower_a_sellers_weight_in_the_prediction` and
`test_declared_duplicates_add_no_information_to_the_prediction`.

**Cost.** None measured: the prices of eight simulated tables with that allowance are unchanged. The default allowance
is not affected, so the constants were not refitted.
