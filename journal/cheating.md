# Measuring and closing cheats

Current figures are in docs/measurements/cheating.md. `dermatology` seeds 1 and 101 were used to find and fix
problems, and seeds 102 to 104 only to report.

## The benchmark

- A cheat and its twin cannot share a market: they hold the same records, so the clone test would zero
  whichever was listed later, and every cheat would appear to lose. Each seed runs two clusters.
- The first twins were arbitrary sellers, and many were worth nothing, so there was nothing to
  inflate. Twins now have under 5% label errors. `teacher` sellers still rarely gain 2 points.
- An honest control was added to see the noise. It broke the 1.1× limit in most runs, so four seeds
  cannot resolve that limit. The large misses are real; those near 1.3× are uncertain.
- The buyer benchmark first treated every refused task as a failed attack. When the quota fell to 20,
  that would have counted rate limiting as a defense. Each attack now has its own account, and a
  quota error stops the run.
- Comparing the shown epsilon with the stated one is a check that cannot fail: even a node with no
  noise shows only 3.5 of its stated 7.55. The score separation against √(2 rho) can fail, and does
  for that node.

## What was found

| Finding | Change | Effect of that change |
| --- | --- | --- |
| The reference set, resold as it is, earned 270 a line against a median honest 28. Its sketch was too noisy to be flagged, and the operator's task is cut from the same rows | Less evidence flags a reference copy, and reserves are capped at the median | Not sold |
| Most reserves were 1 cent, because few sellers beat the operator's baseline | A baseline of 3 rows a class | Typical reserves of 25 to 130 |
| Identities shifted by 0.15 deviations evaded the clone test and earned 266 against 137 | A second test after removing the common shift | 162 against 146. In simulation it finds 20 of 20 shifted copies instead of 0, with no false match among 6,100 independent sellers |
| Randomized labels bought an MLP for 4 to 13% of its price, because the reserve measured logistic regression | The MLP's reserve also scores the seller's pilot | 23 to 52% on the same seed. On the report seed it is 5 to 40%, so the gain did not generalize well |
| 199 tasks read 1,590 labels through subgroup gains, worth 3.8 points where buying gave 1.6 | A default quota of 20 tasks a day | 152 labels, worth 1.4 to 2.4 points on that seed |

## What failed

- **Withholding the gain of a subgroup with little variance.** It took the subgroup attack from 152
  labels to 0, and looked like a fix. One distant row in each subgroup restored all 152, so the check
  was removed. A robust variance would only make the attacker jitter more. Each reported number
  carries a few bits about the model, whatever the rows look like, and only the quota bounds the total.
- **A prefilter for the clone test**, on the difference between a table's two largest classes. It pays
  for the second test, but 4,000 sellers take 3.2 s against 2.6 s before, so it is no speedup.

The later work on the reserve, on padded tables and on leakage is in [pricing.md](pricing.md).
