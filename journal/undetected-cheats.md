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

## Further attempts

These are prototypes on simulated evidence. None was kept.

| Cheat | Attempt | Result |
| --- | --- | --- |
| A copy under another encoder | Map its sketch to the original's schema by a linear map that is fitted on shared reference images | It found 0 of 10. With the same encoder, [the exchange finds it](bugs/schema-change-swaps-original-and-copy.md) |
| Forged stored counts | Extend the interval to the one without the counts | It holds for the forger. The honest clinic with the same releases gets 0.8 to 37.7 points instead of 34.2 to 37.7. |
| A forged mixture | None. We measured a seller that pairs its own sketch and pilots with the mixture of its rows under clean or random labels | In 12 simulated logistic trainings on Gaussian classes, the accuracy moved by -1.2 to 3.5 points, where the labels make about 35. MLP tasks were not measured |
| A table that is split | Weight the Shapley orders by rows | Three parts take 49% of a mix instead of 74%, and the whole table 51%. But an honest table of a third of the other's size falls from 44% to 21%, and padding it tenfold then raises that to 76%, instead of 48% |
| A jittered part of a narrow reference set | Test how concentrated the nonnegative weights of the reference rows are | The heaviest quarter has 88 to 91% of the weight for a padded quarter, and 82 to 94% for honest tables of that site, in three markets |
| Validation labels from the free model | Charge the whole margin that the delivered model implies, instead of half | On three tasks, the crafted prices rise from 14-58% of the margin to 27-65%, and one honest price by 6%. The test requires 80% |
| Rows synthesized from the sketch | The exchange trains the same fake, and measures the audit's distance from it, relative to the audit's own change | Honest audits had 1.15 to 1.58 and fakes 0.72 to 0.89. But honest tables with Gaussian classes had 0.89 to 0.92, and a fake on real embeddings that doubles its noise up to 0.95 |
| A student that relearns a pilot's unit | Rotate the unit only to a cosine of 0.93 | The student disagrees with its teacher on 9.4% of new rows, instead of 0.7% |
| A delivered logistic model within 1% of its pilot | Add noise of 2% of its norm | The distance rises from 0.8% to 2%. But 16 of 40 draws score below the quote, by up to 0.3 points, and 99.2% of the predictions are unchanged, so the buyer still has the pilot's function |

## Arguments, without a new attempt

| Cheat | The honest party with the same evidence |
| --- | --- |
| Linear maps by class | The copier can map its rows to the class moments of any other site, and a sketch has nothing else |
| Forged label counts after a large erasure | A clinic whose remaining labels are as clean as its sketch's. Ignoring the counts would keep the earlier cap for every clinic |
| A forged patient count or mixture | A clinic that has those patients or rows. No commitment covers either |
| Pilots without noise | A node can add the expected noise to each update, and remove it before the next round |
