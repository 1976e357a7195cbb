# One open batch

## Problem

Each added file was a batch, with its own budget and noisy size. [Nightly files](bugs/nightly-exports-drain-budget.md) drained the first
patients' budget. Prototype figures for 20 rows a night: the first append came at 13,656 buffered rows instead of 7,200, because the
margin grew with the root of the number of sizes. The checkpoint grew to 379 kB, and the 1,000th file was refused.

## When is the buffer large enough?

Computed for 200 nightly commits a segment, and two records a patient:

| Option | Rho for each segment | Deviation of the trigger, in rows |
| --- | --- | --- |
| One noisy size for each file, as before | 0.0013, and 0.26 after an erasure | 1,000 |
| The same, with one charge for all sizes after an erasure | 0.0026 | 1,000. The limit on files and the checkpoint remain |
| Draw the whole buffer's size each night | 0.26 | 71 |
| **A sparse vector test, and one size when it passes (kept)** | 0.0026 | 160 |

A threshold noise alone is not private: if the count stands still on a night, one more patient makes an impossible outcome possible.
With a scale of 100 rows a record instead of 40, the test costs 0.0002, but a file of 7,000 rows would stay buffered 1.5% of the time
where 5,450 suffice.

## Restores

A batch that grows under one ID hides a loss: a restored disk knows the ID, recovers its spending, and gives the lost files a fresh
budget when they are added again. So checkpoints name a batch by a random ID of its last committed export, and the existing
rules for lost batches apply. The ID must stand for the whole set. A discarded export therefore gives the later ones new IDs, and a
batch that the upgrade merges is named by a hash of its members.

Merging batches at each `commit` under a new ID has the same effect, but rewrites the record index and every session's references.

## What failed

- Counting the units again after `erase --batch` of one export. Its patients can return on the same budget, and were then in no count, so a round's padding fell short.
  The count now stays, as after any erasure of records.
- Adding the test's margin to the 25% of growth. Files of exactly that size then stayed buffered about a third of the time, so the margin now only protects the exchange's minimum.
- The first model test of restores passed with the checkpoint IDs removed. After any lost batch, every later one inherits, so only a history's first restore tests them.
