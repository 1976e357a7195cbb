# The direction of an outcome audit's updates

**Problem.** An audit starts from the seller's sketch, and its tolerance often exceeds all that a pilot adds to that start. A seller that
[returned useless updates](bugs/useless-audit-updates-pass.md) passed 94% of audits (prototype figure).

**Options.** These are prototype figures, on synthetic markets.

| Verdict | Honest audits that fail | Unchanged starts caught |
| --- | ---: | ---: |
| The score must beat the start's | 25% | 100% |
| Start from the reference set | 1.3% | 21% |
| Start with a zero output layer | 0.6%, and it lets a buyer lock some | 92% |
| The audit's change of parameters must point towards the solo pilot's | 0.5% | 100% |

**The prototype failed honest sellers with a history.** It had seen only unchanged tables and appends from the same site. We added real embeddings, patients, the
largest erasures that keep a pilot on sale, an append that follows another site's rows, and a solo pilot from another start, as an earlier release's has. Among the first
168 pairs, 7 honest MLPs were under its threshold of 2, down to -2.0. Six of them had another start than their audit, so the difference of the parameters was mostly
the difference of the starts.

| Direction towards the solo pilot | Weakness in those pairs |
| --- | --- |
| The difference of the parameters | MLPs with another start |
| The gradient towards its predictions, on the reference set | 0.8 for an MLP with another start, and 1.1 after an erasure |
| The same on Gaussian rows of the sketch | Weak if the sketch is sufficient: -0.6 for a Gaussian table. At least 6.3 for those MLPs |
| The sum of the first and the third | Chosen. No honest model of 500 parameters or more was near 2.5 |

The sum is one direction, so noise has a standard normal alignment with it, and passes 0.6% of the time. Weight decay is projected out, since it needs no record.

**Small models.** The alignment cannot exceed the root of the parameter count. With 66 parameters, honest ones were 0.8 or less in both directions, and with 258 as low as 2.2.
Under 500 parameters, only a change of nearly zero fails. Privacy noise always exceeds that.

**Held-out seeds.** 600 other sellers gave 713 pairs, of which 554 had 500 parameters or more. Four honest ones failed. Three had erased a fifth of their table from one class,
which was 3 of 85 such pairs. The direction is therefore not tested once over a third of a class is erased, as the operator's task already allows. The
[current figures](../docs/measurements/pricing.md#outcome-audits) are from further seeds.

**A start that already fits.** With separable classes, one class or rare positives, [honest updates are noise](bugs/fitted-start-fails-honest-audit.md), so the direction is not tested either.

**The start is stored with the result.** Computing it again rounds differently on another processor, and that offset would align any audit. Only a result of 0.4.0 has its start computed again.

**The consequence.** The prototype reported a shortfall, which ends the audit: 95% of the faker's later payments would have settled unaudited. A lock is too harsh for a
statistical test. The seller instead counts as having declined, at any budget, so only its sketch is sold until it appends.

**What remains.** A seller that answers with its solo model is aligned perfectly. A [challenge](audit-challenge.md) catches it.
