# A retirement charged the reserve again

**Found by** an independent model tester of purchases. Release 0.2.0 has it too.

**Symptom.** A buyer with 400 validation rows bought a clinic, which then retired. The next clinic cost 69,000 to 101,000 cents for 0.5 to 1.5 points
over the owned model. Before the retirement it was quoted at 16,000 to 18,000.

**Cause.** The reserve counted changed predictions from the fusion of the purchased evidence that is still listed, which was now the free ensemble.
The operator's gain that the buyer had paid for came from that evidence too.

**What failed.** Subtracting the owned model's lead in points from that count needs no model file, but left 36,000 to 63,000 cents for logistic
tasks. The owned model had changed far more predictions than its lead suggests. Valuing the retired evidence again was rejected, because it is withdrawn.

**Fix.** If a purchased segment or pilot is no longer listed, a worker runs the best delivered model on the validation rows, and the reserve takes the
smaller count. The operator's part counts as paid. The same purchases then cost 16,000 to 29,000 cents.

A large erasure had the same effect, because it outdates the purchased pilots. Under AUROC it raised a price from 3,000 to 13,000 cents without any defect: the
owned model's lead in AUROC was subtracted from an implied margin in accuracy. That margin is now also measured against the owned predictions.

**Tests.** `test_reserve_excludes_the_owned_gain_of_evidence_that_is_no_longer_listed` and `test_an_owned_model_of_unlisted_evidence_has_no_reserve_under_auroc`.

**Cost.** One worker job for each such task and node. If the earlier seller's operator gain was the smaller one, the reserve lacks the difference: at most one point,
or 2.5 with a `validation_defect`.
