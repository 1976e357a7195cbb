# Review of the open batch and the reserve

A model reviewer that had written none of the code read the clinic's new accounting, and used it through `lattice seller`. No person has reviewed it.
The same reviewer wrote both fixes, which have had no second review.

## Faults

| Fault | Measured | Outcome |
| --- | --- | --- |
| A checkpoint with an unknown ID that did not name a listed batch made that batch count as never released, so `discard-batch` accepted it | After a false checkpoint, a discard and an `add`, 3,000 piloted patients showed epsilon 0.15 instead of 3.87. A backup from before its batches were merged could discard listed ones too | Fixed: a released batch stays released, and a listed one stays committed |
| Ending several segments added each one's sketch to every batch that it might have read. A batch with a rare class is in the scope of several, so its reserve could not pay for a change of encoder | With two segments, the first batch was assigned rho 0.54 instead of 0.28, and `change-schema` found budget for 11,830 of 16,801 records | Fixed: a record is in at most one live segment, so segments that end together add their largest cost. All 16,801 have budget. Segments that end one at a time still add up |
| Patients whose records were all erased before their batch closed keep its budget, but are in no noisy size | When 1,000 returned, training had 11,010 units, a padding of 10,464 and a public count of 9,864 | Open. The gradients' noise is unaffected, but a round's duration depends on the exact number |

After a buffered `commit`, the plan's `cost_rho` of 0.004 included a stored count that the node then did not need. It is an upper bound.

## The size test

One patient raises every query by 0 to k, so the queries are monotone. For those, Lyu, Su and Li (2017) allow Laplace scale k / epsilon_1 on the threshold and k / epsilon_2 on each query,
for one positive answer. This was compared with the theorem from memory. Both scales are 40k, which gives epsilon 0.05 and the charged rho of 0.00125. The threshold reads only paid sizes and published headers.

## Can the tests fail?

| Planted fault | Result |
| --- | --- |
| A batch keeps its checkpoint ID at each `commit` | `test_restores_of_a_growing_batch_regain_no_budget` fails |
| A new batch inherits no lost spending | `test_record_model.py` fails |
| Pilots and jobs are charged half | Seed 0 of `test_release_histories.py` passed, because its totals include counts and tests. It now checks each release's charge, and fails |
| The size test has no noise | The two tests of buffered commits that were run passed. `test_size_test.py` now checks the scale |
| The size test reuses a query's noise | `test_size_test.py` fails |

The seeded histories account for pilots and jobs, and not for each patient's cost of sketches.

## As a clinic

The market had 64 features and the embedded store. On 0.5.0, the clinic listed 5,000 records, added 55 files of 15, erased a patient, a record and a file, and sold once.

| Step | Result |
| --- | --- |
| The exchange is upgraded first | The old node's log and `status` say that it must upgrade |
| The node is upgraded | 56 batches become 5. The commitment, all counts and the balance are equal, and no file's epsilon falls |
| `add`, `commit`, `discard-batch`, `erase --batch`, `reserve`, a second segment and a second sale | As the manual says |
| A backup of 0.5.0 with 28 batches is restored | The node pauses, recovers its spending and refuses to discard committed files |
| `erase --records --dry-run` for one of six nearly identical frames | A renumbered or rounded row is refused. An exact row names only its frame |
| CSV files in six code pages and UTF-16, and joined exports | The same IDs as in UTF-8. Files that mix encodings or delimiters are refused |

Crashes, corrections and changes of the ceiling were covered only by reading and by the existing tests.
