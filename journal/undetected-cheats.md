# Cheats that the evidence cannot show

Each of these is still open. An honest party can send the same evidence, so a rule that catches the cheat also excludes that party.

## Attempts

**Copies of a small part of a table.** A copy of 24% of a table has an expected ratio of 0.61, and a match needs under 0.5. We raised that limit to 0.75, on five families and on real embeddings.
It found 8 of 92 copies instead of 7, and matched none of 340 honest pairs. The five deviations of significance are what binds: honest pairs reached 0.51. The change was not kept.

**Jittered parts of a narrow reference set.** The rows' outer products span every matrix there, so we required nonnegative weights. In three `teacher` markets, the relative residual was 0.004 to 0.009
for a padded quarter of the set, and 0.07 to 0.15 for other sites. But an honest table from the reference set's own site had 0.002 to 0.010, so the test would exclude it.

**Four exact copies.** These are prototype figures, at 20,000 records. A limit that refuses 1% of honest tables still passes 27% of them, and passes all with a jitter of 0.3. Jittered copies earn as much as exact ones. The limit stays.

**Padding.** [No release can detect it](bugs/padding-raises-price.md).

**Pilots from another table.** [No audit can detect them](audit-challenge.md).

## Arguments, without a new attempt

| Cheat | The honest party with the same evidence |
| --- | --- |
| Linear maps by class | The copier can map its rows to the class moments of any other site, and a sketch has nothing else |
| A table that is split | Disjoint parts are independent samples, like separate clinics of one population. Only another rule for a mix's shares could help |
| Forged label counts after a large erasure | A clinic whose remaining labels are as clean as its sketch's. Ignoring the counts would keep the earlier cap for every clinic |
| A forged patient count, stored counts or mixture | A clinic that has those patients or rows. No commitment covers either |
| Pilots without noise | A node can add the expected noise to each update, and remove it before the next round |
| Validation labels from the free model | A buyer whose task that model already fits better |
| A student that relearns a pilot's unit | A unit that dominates the teacher is part of its function, so [rotating it away](bugs/student-relearns-pilot-units.md) worsens the delivered model |
