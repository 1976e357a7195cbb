# Privacy noise failed an honest seller's audit

**Found by** the benchmark of outcome audits.

**How it showed.** A seller of 20,000 rows trailed its own linear pilot by 5 to 6 points of accuracy, although the audit had the larger effective size. That voids the payment.

**Cause.** The tolerance allowed for the sampling error of the task's rows, but not for the pilots' own noise. Its effect depends on the task: in simulated markets, it was 1.3 to 11 times that standard error.

**Fix.** Before it fails a linear pilot, the exchange scores the solo pilot under 32 draws of isotropic noise, as large as the two pilots' difference. The audit must also trail by 4 deviations of that score.
The noise is capped at what a plan allows, so a seller cannot widen its tolerance further.

| Sellers of 15,000 to 35,000 rows, on six metrics | Honest audits that fail, before and after | Borrowed solo pilots that fail |
| --- | --- | --- |
| 40 markets, which chose the factor | 6 and 0 of 2,718 | 166 and 130 of 684 |
| 22 further markets | 0 and 0 of 1,458 | 78 and 54 of 360 |

A factor of 3 also passed those six, the worst at 2.8.

**Test.** `test_honest_seller_that_can_barely_afford_its_audit_passes`.

**Cost.** A quarter fewer borrowed linear pilots are caught. MLPs, and audits that release 0.4.0 stored, keep their tolerance. Only a failing audit computes the draws; not timed. No format changes.
