# `add` skipped other images under stored IDs

**Found by** an independent model tester of the clinic's commands.

**How it showed.** With features 20 deviations from the reference mean, 20 other images under stored IDs counted as known.

**Cause.** Two rows were equal within a tenth of their norm, which is measured from that mean.

**Fix.** A near pair must also share a token, which has the file's own scale, or be under half as far apart as the nearest quarter of the 32 adjacent
stored rows. The whole table's spread was rejected, because one batch can be far and another not. Repeats within a file get the same test.

**Test.** The two tests that end in `far_from_the_reference_mean`.

**Cost.** Where the offset makes all table rows alike, only tokens decide: at 1,000 deviations, 1 of 200 rows rounded to two decimals was refused. Not
timed.
