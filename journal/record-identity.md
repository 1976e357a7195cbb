# Recognizing records and patients across exports

## Problem

Format 1 hashed a record's exact float32 values, and looked at a patient's ID only on the row that it
kept. So a CSV with six decimals got a second budget. `erase --patient` exited with 0 and kept the record
if a later export had supplied or corrected the ID. Undoing a batch also deleted its tombstones.

## Records

| Option | Outcome |
| --- | --- |
| Exact fingerprint | Misses every rounded copy |
| Equal table row | Misses 1,537 of 500,000 at six decimals and 172,231 as float16 (prototype figures), and the exchange chooses the transform |
| Table row within 1 in every column | Needs the row, so it cannot recognize an erased record. Kept for format 1 rows, whose features are gone. It matches them, where the first design refused the file |
| `record_id` alone | Most files lack one, and some number their rows anew in each export. Kept as a second key; a file whose IDs name unrelated stored rows is refused |
| Six locality-sensitive tokens | Chosen |

Missed copies, from `python -m benchmarks.seller.identity FILE...`:

| Features | Rows | Six decimals | Four decimals | float16 | bfloat16 | Other rows matched |
| --- | --- | --- | --- | --- | --- | --- |
| Gaussian, 64 | 500,000 | 0 | 0 | 0 | 88 | 0 |
| CIFAR-10, ResNet-18 | 120,000 | 0 | 0 | 0 | 0 | 0 |
| MedNIST, ResNet-18 and DINOv2 | 58,514 each | 0 | 0 | 0 | 0 | 0 |
| GTSRB, ResNet-50 | 75,261 | 0 | 0 | 0 | 0 | 0 |

We expected real embeddings, which share a large mean, to collide unless each column was centered and
scaled first. They did not: the table is the same without that step. It stays for features with a common
offset of 1,000 deviations or one dominant column, whose normalized rows are nearly equal.

A token is half of an AES block. Six linear 64-bit hashes of small integers hold more bits than a narrow
row, and lattice reduction might have inverted them after an erasure. That was reasoned, not tried.

Adding 2,000,000 NPZ rows takes 19 s and 616 MiB, against 9.7 s and 244 MiB before (single runs at a load
of 45 to 80). The first version took 134 s, when its many small products each used all BLAS threads of a busy
machine. The clinic's commands now use one.

## Patients

| When a stored record appears under another ID | Outcome |
| --- | --- |
| Erase by shared fingerprint only | Fixes the erasure of that record, but leaves two budgets, and the old ID's other records |
| Always unite the two IDs | One blank image, or one misfiled record, would unite unrelated patients |
| Unite them if the file lacks the old ID and shows its records under exactly one; otherwise move the record | Chosen. An image that exactly two patients share across files still unites them, which errs towards erasing more |

Spending that two units have already had cannot be merged within one ceiling. A patient with two released
IDs is therefore withheld. Doing that for a whole batch that was released without patients would have
removed most of it from training, for a guarantee that was stated for records, so `add` warns instead.

Dropped rows used to be stored as zeros, so each cumulative export would have added the whole table to the
files again. Only kept rows are written now, and an identity entry only if it adds a token or an ID.
