# Relabelled training-only records kept their stored counts

**Found by** an independent model tester of the operator's tools.

**Symptom.** After 10,000 records moved to another class, the listing still had 12,488 for a true 2,566.

**Cause.** The test for a change compared only which rows were counted.

**Fix.** A relabelled row counts as a new record of its class, and a revision also has the table counted again.

**Tests.** `test_relabelled_training_only_records_are_counted_again`.

**Cost.** The new count's rho.
