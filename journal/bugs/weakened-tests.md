# Tests and promises had been weakened

**Found by** an independent model review of the history up to 0.2.0.

| Test | What had changed | Now |
| --- | --- | --- |
| `test_segment_cheats.py` | It omitted the two cheats that miss 1.1 | They are an expected failure: 1.09 and 1.17 on its two markets |
| `test_simulated_cheats.py` | Copied identities could earn 1.5 times, and no cheat padded | 1.1 times, with 1.01 measured. `test_simulated_padding.py` holds three paddings to the 0.5 points, and has their earnings as an expected failure |
| `tests/system/test_cheating.py` | An excess of 1.0, and no random audits | Unchanged. The 0.5 is a 95th percentile, which two tasks cannot measure; the seeded tests now assert it for each of its listed cheats. A random audit would delist a cheat before the payment that is tested, and `test_random_audit_delists_a_changed_record_without_any_payment` covers it |
| `test_estimates.py` | The absolute width had become relative | Also an expected failure: 3.1 against 3 |
| `test_fit.py` | A factor was excluded, and an expected value changed | Coverage is also asserted with the factor. The value is unchanged, since the test also asserts the coverage that it must give |
| `test_processors.py` | 0.55 and 0.25 | The documented 0.5 and 0.2 |
| `test_changing_tables.py` | A margin of 0.5 points | Unchanged. Without it, 1 of 13 draws of the noise failed. The seeded `test_growing_listing.py` has no margin |
| The fault workload | One lineage for each task | One buyer's tasks form a long lineage |
| The fault schedule | Longer gaps | Unchanged. They apply to runs on separate machines. CI's histories wait one second after the nodes are ready |

The promises that had left `docs/concepts/guarantees.md` are back, each with a test. Of the pages' 13 contradictions, one was a bug:
the Wasserstein distance did not enter the estimate. Audits still do not catch padding, which is a known issue. The
others were a page that omitted another's condition, and now state it.

**Cost.** About four more core-minutes of tests.
