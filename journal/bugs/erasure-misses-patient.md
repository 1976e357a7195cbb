# Three erasures did not block their patient

**Found by** an independent model tester of the clinic's node.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An erased patient was admitted after a second ID correction | A record's first patient ID was taken for its current one | The latest ID counts |
| With an unknown `--batch`, nothing else was erased | The lookup raised first | It counts as an unmatched name |
| On a node without batches, the patient was not blocked | An early refusal | The erasure is stored |

**Tests.** `test_erased_patient_stays_erased_after_a_second_correction` and
`test_patient_is_erased_without_a_batch_and_beside_an_unknown_one`.

**Cost.** None.
