# Enrollment speed

## Roofline

A commitment costs one point addition for each nonzero entry, given a table of all int8 multiples of
the generators. A 64-wide row has 68 table entries and about 26 nonzero quotients. libsecp256k1 adds
a point in 0.3 to 0.5 µs here, depending on what shares the core, so a row costs at least 28 µs.
Everything else should be small beside that: the rest is done as float64 matrix products on limbs,
and Python integers appear once for each row and proof.

The first working version spent 66% of its time at 200,000 rows inside that addition routine. The
next items were the weighted Gram matrix (5%), the row folding (4%) and the blinding factors (3%).
Two million rows now take 1.4 times the roofline. Going further needs a faster addition, such as
batched affine additions with AVX-512, and therefore native code. A market of 400 log-uniform sellers
has about 170 million rows, which is about 5 minutes of proofs on 32 cores (computed).

## Small tables

With vectors of 1,024 entries, 2,000 rows took 2.6 s, nearly all of it independent of the rows:
0.55 s for the lookup table and 0.6 s for the range proof's 128 masks of 12 digits. Both are
proportional to the vector length. Shorter vectors mean more commitments, at about 0.1 ms each.

CPU seconds for commit, prove and verify; three runs each, in rotation, on a loaded machine:

| Rows | Length 256 | Length 512 | Length 1,024 |
| --- | --- | --- | --- |
| 2,000 | **1.03 to 1.36** | 1.70 to 1.87 | 2.45 to 2.72 |
| 10,000 | **2.01 to 2.13** | 2.22 to 2.33 | 2.98 to 3.28 |
| 20,000 | 3.18 to 3.31 | 3.33 to 3.98 | 4.12 to 4.28 |
| 60,000 | 7.43 to 8.08 | 7.05 to 7.41 | 6.76 to 7.15 |

`choose_vector_length` switches at about 15,000 and 60,000 rows of 64 features. It also shrinks a
small table's answer from 1.7 MB to 0.5 MB.

## Considered and not built

The gains here are estimates.

| Idea | Gain | Why not |
| --- | --- | --- |
| Masks of 10 digits instead of 12 | 0.03 s on a small table | Costs 16 bits of statistical hiding |
| A table of 16 multiples | Saves most of the table's cost | Doubles the additions; the masks alone cancel the gain |
| A table for pairs of quotients | 4 µs a row | A second table costs as much to build as the first |
| Blinding factors through the lookup table | 2 µs a row | Gives up the constant-time multiplication of a secret |
| Vectors of 4,096 for the largest tables | 10% at two million rows | A 64 MiB table, and a possession proof four times as large on the payment path |
| Caching the table on disk | 0.15 to 0.55 s | The file would hold a library's internal point format |

## Remaining

At 256 features and 24 classes the sketch has up to 790,000 entries. OpenDP's exact sampler takes 13
to 22 µs for each (prototype figure), which is most of the commit time of a small, wide table.

## The cost of each proof

`python -m benchmarks.enrollment` (and `--family spherical` for 256 columns) gives CPU seconds on a shared AMD EPYC core, as the median
of three tables. The roofline for committing and proving is one point addition for each nonzero entry and mask digit.

| Rows × columns | Commit | Prove | Roofline | Verify | Possession: prove / verify | Manifest / answer, MB |
|---|---|---|---|---|---|---|
| 20,000×64 | 0.97 | 0.99 | 0.74 | 0.15 | 0.05/0.03 | 0.11/1.0 |
| 200,000×64 | 6.2 | 4.7 | 5.3 | 0.40 | 0.07/0.04 | 0.46/2.0 |
| 2,000,000×64 | 58 | 43 | 73 | 4.7 | 0.15/0.07 | 4.4/3.9 |
| 200,000×256 | 46 | 25 | 24 | 3.2 | 0.13/0.06 | 1.9/7.5 |
