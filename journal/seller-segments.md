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
| One limit, that of the last level | Chosen. It has no step, and is less code |

It costs audited size: a table of 39,276 rows is credited 35,296 after its first erasure, instead of 38,482.
On a cluster, eight quotes for that table (two buyers, both model kinds, alone and in a mix) had the same
gain, interval, price and split at both sizes.

A segment still ends by an exact count, once. Noise has no more room there. Ending it by the number requested
would end every segment with a rare class after 20 patients. A limit with room for the noise would let a
seller stop storing whole rare classes.

## Reporting an ended segment

`erase` said only that a segment "leaves the listing". On a cluster, `--batch` with a first batch of 2,000 rows
delisted a clinic of 11,000, because the second segment had enrolled that batch's buffered classes.
`erase`, its dry run and `add` now give the cause, the records that leave, and how many a `commit` can list
again. The dry run ends the segments in a transaction that it rolls back, so both use the real planner.
Asking for confirmation was rejected, since a script's erasure would then fail.

## When `commit` refuses

Refusing whenever any class stays buffered would stop nearly every weekly commit of a table with rare
classes. Only warning would come too late for a script. It refuses if a first listing might omit a class of
250 records, which the default options would list, or if a batch cannot pay.
