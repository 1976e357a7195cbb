# Segments at the seller: budget, buffering and erasure

Each `commit` of format 1 took about half of the remaining sketch budget, and each erasure needed one.
The options below were compared by reasoning, except where a figure is given.

## Charging a record once

A small class waits for a later segment, and a returning patient has records in several. The checkpoint
is public, so a charge must not depend on either.

| Option | Outcome |
| --- | --- |
| Add each sketch to every batch that it reads | A batch with one buffered record pays twice, and 22% of the ceiling covers one sketch |
| Account for each patient exactly | The checkpoint would show who returned, and could not survive a restore |
| Skip returning patients, as format 1 did | Loses their records for no gain in privacy |
| Charge k² times the largest total that any one record could have | Chosen. It needs one more curve for each batch |

`test_no_returning_patient_passes_the_ceiling` recomputes each patient's loss from the rows of four
segments. It fails if the lifetime limit, the exclusion of enrolled rows or the charge to earlier batches
is removed.

A batch's noisy size is drawn once and stored, so a dry run and its commit agree. A segment is sealed three
deviations above the exchange's minimum, because a manifest that falls short costs 4% of a sketch.

## The order of an erasure

| Option | Outcome |
| --- | --- |
| Prove first, and then record the erasure | A kill during the proof, which takes 22 s at 2,000,000 rows, loses the request |
| Record the erasure, and derive every later step from the stored labels | Chosen. Whoever takes the writer lock next completes it, and a label correction needs no code of its own |
| Let an enrollment run beside an erasure, and discard outdated results | That is how format 1 left an opening on disk. The node now holds the writer lock from a job's start until it has stored the result, and cleanup scans directories |
| Close training sessions | One erasure during the first pilots would forfeit most of the pilot budget. Sessions stay open, and a round that overlaps the erasure is computed again |

The crash test saves the directory as a kill and as a power loss would leave it, around each `fsync`,
commit and deletion. Its model of a power loss drops all unsynced data and entries, and assumes SQLite's
durability. It fails if the sync of the overwritten rows, the sync of the index's directories or the
destruction of old keys is removed.

## The erasure limit

The first design had public levels of 2%, 5% and 10% a class, and took the least that fitted. Each step told
the exchange, outside the budget, that this erasure had matched.

| Option | Outcome |
| --- | --- |
| A threshold with noise that is drawn once | Not private. An erasure that matches nothing never crosses it, and one that matches sometimes does |
| The sparse vector technique, stepping up early | At rho 0.01 its Laplace scale is about 14k rows. Stepping before the proven limit, except with probability 1e-7, needs about 250k rows of room. A rare class has 8 to 40 |
| A level from the number of records requested | Free, but a patient with two IDs, a shared image and a file of corrected labels each change more rows than the request shows. With a rare class, a monthly erasure of one patient reaches the last level within a year anyway |
| One limit of 10% or 40 rows a class | Built, and replaced. The segment ended at an exact count, which was a release outside the budget and lost its sketch and pilots. The first erasure also cost 10% of the credited size |
| Levels, with one run of the sparse vector technique each | The costs of the levels add, and one large erasure passes several |
| **A run for each class, which restarts after each noisy count** | Chosen. A row is erased once, so it is in one run and one count, however many there are |

Two observations made the room affordable. The counts only grow, so the noise can be one-sided. And the
privacy loss has a bounded range, which costs under half of what its epsilon suggests. The room is 129 rows on
each side of the threshold at rho 0.25, and a false crossing costs only a margin of credited rows.
`tests/audit/test_erasure_counts.py` computes the exact divergences.

It has three costs. The sketch share pays 0.02 more, so a record can be counted five times instead of seven, and a
lost segment is sketched again at rho 0.03 instead of 0.06. A modified node can stop storing 258 rows a class
instead of 40, which earns nothing. And a class of under 129 rows could not reach the threshold.

### Small classes

A lower threshold is free, since it depends only on public counts. It was first rejected, because noise alone then crosses it, and each crossing
took a margin M of 43 rows from the class. But the margin only makes the count an upper bound for the proof, and such a class may mask all of its
rows anyway. So its count needs no margin, and an insignificant one can be dropped.

A NumPy simulation of the counter at rho 0.25, with 20,000 trials and another seed than the choice was made on. Pairs are classes of 80 / 110 records, of which n are tested:

| Threshold, and the count after a crossing | No weight left after erasing the class at once | Weight lost in 52 updates that erase nothing | Weight left after erasing one row every second update |
| --- | --- | --- | --- |
| 3M, with the margin (before) | 3% / 18% | 0.4% / 0.4% of classes | 55% / 3% |
| n + M/2, with the margin | 98% / 98% | 43% / 8% | 0% / 0% |
| n + M/2, without it | 98% / 98% | 23% / 4% | 2% / 4% |
| n, dropped up to M/2 | 99.9% / 99.9% | 0.3% / 0.03% | 58% / 13% |
| **n + M/2, dropped up to M/2** | 98% / 98% | 0.06% / 0.03% | 20% / 6% |
| n + M/2, summed until significant | 98% / 98% | 0.06% / 0.02% | 8% / 5% |

The last row loses fewer rows of a slow erasure, but needs two more stored values for each class. Every later update repeats the test for the 2% that it missed.

## Erasing a batch

`erase --batch` first ended every segment that covered the batch. On a cluster, a first batch of 2,000 rows
delisted a clinic of 11,000, because the second segment had enrolled that batch's buffered classes.

| Option | Outcome |
| --- | --- |
| Report the loss, with a dry run | Built first. The loss remained the default |
| Ask for confirmation | A script's erasure would fail |
| End only the segments without another batch | Every later pilot has trained on them, and would end too |
| **Erase the rows like any others** | Chosen. An empty segment stays listed without weight, unless it is the last. `--withdraw` has the old effect |

The erased batch keeps paying for its returning patients, whose later records used to be dropped from training. They are in no
batch's noisy unit count, so later pilots are planned for too few patients.

## Failures during an erasure

A fault run delisted an honest seller whose code was replaced under it. Reading found three paths, and
tests now inject each.

| Failure | Before | Now |
| --- | --- | --- |
| The exchange cannot decode a newer node's update | The segment ended | The node keeps sending it, and `status` says so |
| A segment's file has a newer version | It counted as damage, which ends the segment | The step is repeated |
| A library's file is missing during an upgrade | The same | The same |

A full disk, an import error and a lack of memory already only delayed the erasure.

## When `commit` refuses

Refusing whenever any class stays buffered would stop nearly every weekly commit of a table with rare
classes. Only warning would come too late for a script. It refuses if a first listing might omit a class of
250 records, which the default options would list, or if a batch cannot pay.
