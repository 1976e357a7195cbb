# Two checks of a clinic's file passed wrongly

**Found by** an independent model tester of the clients and the clinic's commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `erase --records` of 50 rows, numbered from 0, destroyed 100 | The check for restarted record IDs expected unrelated rows to have a cosine near 0. At a shifted site, all have over 0.5 | A row must also be nearer to its stored record than to 256 others |
| After the only batch was erased, a file without its patient column gave the same patients a second budget | The check ignored withdrawn batches | It applies while any row, even an erased one, has a patient |

**Tests.** `test_restarted_record_ids_are_refused_at_a_site_with_an_offset` and
`test_patient_column_is_still_required_after_the_only_batch_is_erased`.

**Cost.** A re-encoding that moves most images further than their neighbors are is refused.
