# One open batch

## Problem

Each added file was a batch, with its own budget and noisy size. [Nightly files](bugs/nightly-exports-drain-budget.md) drained the first
patients' budget. Prototype figures for 20 rows a night: the first append came at 13,656 buffered rows instead of 7,200, because the
margin grew with the root of the number of sizes. The checkpoint grew to 379 kB, and the 1,000th file was refused.

## Result

`benchmarks.seller.years`, single runs. The new runs also have the [reserve](encoder-reserve.md), which caps the spending at 1.04:

| | Rho after 1; 2 years: yearly files | Nightly files | Nightly batches; checkpoint | CPU s of the first; last 100 nightly `add` |
| --- | --- | --- | --- | --- |
| 0.5.0, two years | 1.026; 1.114 | 1.204; 1.423 | 731; 346 kB | 0.079; 0.223 at 45,000 rows |
| Now, ten years | 0.902; 0.926 | 0.929; 0.940 | 10; 5.7 kB | 0.048; 0.148 at 148,000 rows |

With the open batch alone and the former shares, one year cost rho 1.028 with either. By year 10, both runs have nearly used the first patients' pilot share, so the early years are the stricter comparison.

`add` still reads every stored row. At 148,000 rows and a few files, it took 0.36 s, of which half compared 256 control rows with the table. Running those only for a file that has copies,
and hashing only the new patients' spellings against the index, gave 0.14 s.

## How many rows are listed?

The aim was 95% of the stored rows from the first year on. It is missed: the mean is 90%, and the least 80%. Computed for the benchmark's clinic:

| Growth; least rows of a segment | Segments in ten years | Listed: mean; least | Noise of a class mean, over a fresh sketch's |
| --- | --- | --- | --- |
| **25%; 5,700 (kept)** | 9 | 90%; 80% | 2.6 |
| 10%; 5,700 | 17 | 95%; 85% | 3.0 |
| 5%; 5,700 | 22 | 96%; 85% | 3.4 |
| 5%; 1,500 | 40 | 98%; 95% | 4.5 |

Each segment adds its own noise, and merging segments cannot remove that without another sketch. Every audit and erasure also proves each segment. Only the last row reaches 95% throughout, and it exceeds
the limit of 32 segments and the minimum size that stops padded segments. At 10%, a clinic would reach that limit at about 600,000 rows.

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
- Adding the test's margin to the 25% of growth. Files of exactly that size then stayed buffered in a system test, so the margin now only protects the exchange's minimum.
- The first model test of restores passed with the checkpoint IDs removed. After any lost batch, every later one inherits, so only a history's first restore tests them.
