# The challenge of an outcome audit

**Problem.** An audit repeated the solo pilot's task, whose answer the seller receives in its label round. A seller that [returned that model](bugs/replayed-solo-model-passes-audit.md)
passed. The [test of the direction](audit-alignment.md) also had to exempt small models, starts that already fit and depleted classes, because honest updates are mostly noise there.

**Options.** Only the last was built.

| Secret task | Why not |
| --- | --- |
| Permute the classes or the inputs | The node needs the permutation to train, and can apply it to a stored model |
| Start the whole audit from random parameters | Converging to the solo model is then the honest answer, and a zero output layer already failed honest sellers |
| Compare a gradient with the one that the sketch predicts | Patients, erasures and rows that no sketch has all change an honest gradient |
| One round from random, saturated output weights | Chosen. Each row's gradient shrinks those weights, whatever its class |

An update that moves towards a stored model also shrinks random weights. So they get a part that all classes share, four times as large. No gradient changes it, and such an update does.
The round replaces the first of 16, which is burn-in, so the privacy cost and the sellers' protocol are unchanged. The effective size still counts it.

**What failed.** Descents are in deviations of the privacy noise, of which 4 pass.

- With random weights on the residual path, an honest table of one class with shifted residuals reached 3, for a predicted 30. The shift alone decided every prediction. With zero weights there, it reached 30.
- Weights that gave the mean hidden activation equal logits left MLPs of one class a descent of 0 to 5. The exchange now takes the best of 32 draws, half of them centered, for the class with the least loss.
  A few such MLPs still get no challenge.

**A lost answer.** After a crash, a seller's latest update stands in for earlier rounds, which would fail the challenge. The state is therefore stored and archived before the second round.
If a resumed session still fails it, the attempt counts as interrupted and gets a new secret. A node that always claims to have resumed gets no verdict, and no payment.

**Results.** On seeds that chose nothing, all 37 [simulated pilots](../docs/measurements/pricing.md#outcome-audits) passed honestly, and each of six fakes failed every time.
The challenge alone ran on 792 further pilots of 700 sellers, some with one class or shifted residuals. One got no challenge. Of the others, 130 had real embeddings, and about 410 the largest erasure that keeps a pilot on sale.
No honest one failed, and the least descent was 10. Noise never passed.

A later run of `benchmarks.cheating.audit_alignment --honest-only` applied the challenge, the direction and the operator's task to 518 honest audits, and none failed. It scored no buyer's task.
Its seeds were 50,000 to 50,026 and 51,000 to 51,022 (62 audits), and with `--max-row-count 45000`, 52,000 to 52,271 and 54,000 to 54,239.

**No audit can catch every cheat.** The exchange sees only updates, and knows nothing about the table that the seller does not. So a seller can draw rows from its own sketch, label them with its
solo model, and run the unmodified training on them. That seller holds no record, and passed 36 of those 37 audits. A seller that borrows one table for both pilots does even better: its
updates are those of an honest owner of that table. Only a proof that the updates come from the committed rows would separate them. A node can also recognize the challenge, answer it honestly and replay the other rounds.
