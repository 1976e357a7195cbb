# Honest MLP audits failed at a high specificity

**Found by** an independent model tester of purchases. Release 0.4.0 has it too.

**How it showed.** On clusters, 9 of 438 pairs of an honest seller and an MLP task for sensitivity at a specificity of 0.98 to 0.995 fell short, and ten payments were voided.

**Cause.** The standard error covered only the positive rows, but a few negative rows set each pilot's threshold. In 31 simulated honest failures, resampling the negative rows moved the shortfall by 1.4 to 8 times that error.

**Fix.** An MLP's sensitivity must also trail by the allowed points plus 3 standard errors that include the threshold's, from 64 resamples.

The same simulation showed `partial_auroc` failing 1.5% of honest MLP audits. Resampling passed none of those: that metric reads only the hardest positive rows, where two honest MLPs differ by up to 13 points. Its allowed points are doubled.

Each market had three sellers of 62,000 to 170,000 rows, and each class of a buyer was a task. Seeds 3 to 16 chose both factors. The table has the 17 further markets.

| MLP task | Honest audits that fail, before and after | Borrowed solo pilots that fail |
| --- | --- | --- |
| Sensitivity at 0.9 and 0.95 | 4 and 2 of 1,566 | 114 and 112 of 522 |
| Sensitivity at 0.98 to 0.995 | 17 and 1 of 2,349 | 140 and 109 of 783 |
| Partial AUROC | 15 and 4 of 1,176 | 62 and 44 of 392 |
| Average precision, unchanged | 6 of 783 | 62 of 261 |

**Rejected.** Adding the threshold's error to all 5 standard errors halved the borrowed pilots that fail at 0.95 and 0.98.

**Tests.** `test_mlp_sensitivity_allows_for_the_error_of_its_threshold` and `test_only_an_mlp_has_the_wider_allowance_for_partial_auroc`.

**Cost.** About a quarter fewer borrowed MLPs are caught at a high specificity or by partial AUROC. Other metrics, linear pilots, the operator's task, the challenge and the direction are unchanged. Only a failing audit computes the resamples. No format changes.
