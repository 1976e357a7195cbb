# Erasures that reached too much or too little

**Found by** the project's own measurements and reviews.

| Symptom | Cause | Outcome |
| --- | --- | --- |
| 88 of 500,000 bfloat16 copies escaped `erase` | The rounding moved them out of all six cells | Fixed for newly added records: the last token is taken from features that are already rounded to bfloat16. `benchmarks.seller.identity` now misses 0 of 500,000 Gaussian rows. Test: `test_no_bfloat16_copy_escapes_an_erasure` |
| One shared image united two patients | It looks like a corrected ID | `add` now refuses it in an otherwise new file, and in a re-export that lacks the first patient's other records. Test: `test_image_of_another_patient_in_a_new_file_links_neither`. If the patient has no other record, or the file is a short list of changes, both cases are the same file, so it stays open |
| A restored machine forgot an offline erasure | Nothing outside the machine saw it | No fix is possible without a `checkpoint_file` on other storage |
| The upgrade does not complete 0.1.0's erasures | Format 1 did not record whether a patient or only their records were erased | Open. A guess would destroy records that were not named |
| An erased class of under 129 records keeps its weight | The erased counts are private, with that much room | Fixed by a [lower threshold for small classes](../seller-segments.md#small-classes) |
| `--withdraw` does not refit the market prior | Its sample changed only when the market grew | Fixed: the sample drops each commitment with an ended segment, and is not refilled until the market outgrows it. Each refit rebuilds all profiles, while quotes use the old ones. Test: `tests/exchange/market/test_market_prior.py` |
| After `erase --batch`, the unit count omits returning patients | No paid noisy size counted them | Fixed. The erasure pays rho 0.0001 for one noisy count of them in each later batch, and later sizes include them. A sum within four deviations of 0 is ignored. Test: `test_unit_count_includes_the_patients_of_an_erased_batch_who_returned` |

## Why some rows stay open

In each, two histories need opposite results and leave the node the same input.

| Case | The two histories |
| --- | --- |
| A shared image | `A` has image 1, and a re-export shows images 1 and 2 under `B`. Either `A` was corrected to `B`, who has a new image, or `A` left and shared it with `B`. The files are equal |
| A restored machine | The clinic erased offline after the snapshot, or did not. The restored disk and all that the exchange has received are equal |
| An erasure of 0.1.0 | `erase --patient`, or `erase --records` with the records stored under that ID. Both only overwrote those rows and raised the same counters. The first must also destroy a record that was stored without the ID, and the second must not |
| `erase --patient 7` right after an upgrade | The file had `7` twice, or `7` and `007`. Earlier formats stored one hash for both. A refusal would have to cover every patient with two records, whose erasure works today, so it was not built |
| `erase --patient 007` after an upgrade and an export with `7` | `007` was the old spelling, or is another patient. `erase` fails with `not_found` and names `--normalized-ids` |

**Cost.** Each record is normalized twice for its tokens.
