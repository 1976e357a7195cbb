# A rounded export stored erased records again

**Found by** an independent model tester of the clinic's commands and readers.

A CSV export of unit-norm features with three decimals changes a row by 0.5%. `add` stored 46 of 1,000 erased records again,
and 236 of 5,000 stored ones a second time, with a second budget.

**Cause.** A token is the cell of 24 projections. At 0.5% a record leaves each cell half of the time, and all six 3% of the time.
The earlier measurements stopped at four decimals.

**Fix.** Stored tokens cannot change, and an erased record has nothing else. So a row that has no known token also looks up the
64 cells beyond its six nearest boundaries, for each token. That would also match distinct records a few percent apart, so two
tokens must name one record. One is enough if 90% of the file's nearby rows have two, as only in a re-export.

Rows stored again, of 50,000 Gaussian rows of 64 features of which half were erased (one run each):

| Distance | Before | Two tokens | With the rule for re-exports |
| --- | --- | --- | --- |
| 0.3% | 176 | 0 | 0 |
| 0.5% | 1,511 | 0 | 0 |
| 1% | 13,156 | 47 | 6 |
| 2% | 39,399 | 14,649 | 14,835 |
| 3% | 47,842 | 41,878 | 42,216 |
| 5% | 49,945 | 49,897 | 49,906 |

Beyond 1% nothing tells a copy from a similar record. If the file's decimals imply such an error, and at least 3 and 1% of
its new rows have a nearby token, `add` refuses it.

**Tests.** `test_export_that_is_rounded_by_under_1_percent_stores_nothing_again`,
`test_coarsely_rounded_export_is_refused_only_if_it_has_known_records`.

**Cost.** Checking 500,000 new rows against 500,000 known ones takes 31 s instead of 6 s (one run on a busy machine). A first
file and an unchanged re-export probe nothing. More distinct records at 1 to 3% count as one.

**Both copies in one file.** An independent model tester of the clinic's fixes concatenated an exact and a rounded export, and
52 of 1,000 erased records were stored again. `_separate_false_copies` discarded a probe's match if another row matched the same
record exactly. That rule is for coarse scalings, so a probe's match now stays, unless the row has another patient or an outlier
that dominates a format 2 token. The first attempt still missed 1 of 500 with two rounded copies, whose shared probes did not single
out a row. The test is `test_file_with_exact_and_rounded_copies_stores_nothing_again`. The cost is that a distinct record at 1 to
3% from a known one counts as its copy in a cumulative export too, unless their patients differ.

**Similar records of other patients.** The same tester checked 1,000 distinct records at 2.5% from stored ones. Probes linked 396 to
other patients with exit status 0, where `add` had refused the file before. A probe's match with another patient now counts only if more
such rows match by their own tokens, as in a re-export with new IDs (`test_probes_alone_link_no_patients`,
`test_rounded_export_with_new_patient_ids_stores_nothing_again`).
With 16 features at 2.5%, the links fell from 395 to 132, which match by their own tokens.

Those rows share one token with their record, whereas a copy within 1% often shares more. `add` now refuses a file with ten or more such rows
under other patients, if they are two thirds of its renamed rows, or under a fifth share several (`test_file_of_very_similar_records_links_no_patients`).
`--keep-patients` skips the resembling rows, so they are not listed. A file is exempt if 90% of its rows with new IDs are known. At first that share
included rows under their own patient, and a tester's export with 100 similar records among 1,000 known ones linked 20
(`test_export_with_some_very_similar_records_links_no_patients`). Fewer such rows are no evidence of a distance, and remain a known issue.

An independent model tester of the clinic's files showed the price of the rule for probes: in 4 of 20 rounded exports with one corrected
ID, an erased record was stored again. Probe matches under unchanged patients now also prove a re-export, unless the file has the stored
record beside the renamed row (`test_rounded_export_with_one_corrected_id_stores_no_erased_record_again`).

**A coarse file first.** After a file with one decimal, that tester's precise export stored 992 of 1,000 records again. Each row is now also
looked up by its exact fingerprint at 1, 2 and 3 decimals (`test_precise_export_of_coarsely_rounded_records_stores_nothing_again`).
That costs three more hashes a row, and does not cover truncation, or new patient IDs in the same export.

**Open.** Copies within one file are compared only by their own tokens. Probing them would need a second pass over every first
file. That was not tried.
