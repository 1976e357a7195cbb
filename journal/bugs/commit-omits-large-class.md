# A first commit omitted a large class without --allow-partial

**Found by** an independent model tester of the clinic's node.

**Symptom.** A class of 1,000 records of 25 patients was left out with only a warning.

**Cause.** The limit of 250 records was compared with the rows that a sketch may read.

**Fix.** It is compared with those and the training-only records, and the message states both.

**Tests.** `test_large_class_of_few_patients_is_an_omission`.

**Cost.** Such a `commit` needs `--allow-partial`.
