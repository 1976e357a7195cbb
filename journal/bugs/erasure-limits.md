# Erasures that reached too much or too little

**Found by** the project's own measurements and reviews.

| Symptom | Cause | Outcome |
| --- | --- | --- |
| 88 of 500,000 bfloat16 copies escaped `erase` | The rounding moved them out of all six cells | Fixed for newly added records: the last token is taken from features that are already rounded to bfloat16. `benchmarks.seller.identity` now misses 0 of 500,000 Gaussian rows. Test: `test_no_bfloat16_copy_escapes_an_erasure` |
| One shared image united two patients | It looks like a corrected ID | `add` now refuses it in an otherwise new file, and in a re-export that lacks the first patient's other records. Test: `test_image_of_another_patient_in_a_new_file_links_neither`. If the patient has no other record, or the file is a short list of changes, both cases are the same file, so it stays open |
| A restored machine forgot an offline erasure | Nothing outside the machine saw it | No fix is possible without a `checkpoint_file` on other storage |
| The upgrade does not complete 0.1.0's erasures | Format 1 did not record whether a patient or only their records were erased | Open. A guess would destroy records that were not named |
| An erased class of under 129 records keeps its weight | The erased counts are private, with that much room | Open. A smaller room costs privacy budget. A threshold below the class's size is free, but in a simulation the noise alone then crossed it within a year of weekly updates for 6% of classes of 110 records and 41% of those of 80, against 0.4%. That would take rare classes from honest clinics |
| `--withdraw` does not refit the market prior | Its sample changed only when the market grew | Fixed: the sample drops each commitment with an ended segment, and is not refilled until the market outgrows it. Each refit rebuilds all profiles, while quotes use the old ones. Test: `tests/exchange/market/test_market_prior.py` |
| After `erase --batch`, the unit count omits returning patients | No paid noisy size counted them | Fixed. The erasure pays rho 0.0001 for one noisy count of them in each later batch, and later sizes include them. A sum within four deviations of 0 is ignored. Test: `test_unit_count_includes_the_patients_of_an_erased_batch_who_returned` |

`tests/seller/test_known_issues.py` has an expected failure for each open row.

**Cost.** Each record is normalized twice for its tokens.
