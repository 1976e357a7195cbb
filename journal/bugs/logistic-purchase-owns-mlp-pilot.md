# A logistic purchase gave the MLP's gain away

**Found by** an independent model tester of purchases. Release 0.2.0 charged the full price.

**Symptom.** A buyer bought a clinic for a logistic task, and created an MLP task with `builds_on`. A model 17 to 19 points over the free alternative
then cost 10,000 to 12,000 cents, all for a second clinic. Naming only the first gave `already_purchased`, and no MLP.

**Cause.** A logistic line sells both pilots, because its fusion uses the linear approximation of the MLP pilot. `builds_on` crosses model kinds, so
the whole pilot counted as paid.

**Fix.** For an MLP task, a logistic purchase owns only its segments and logistic pilots. The MLP pilot is new evidence, which is sold for its margin over
the owned model. The same purchases cost 147,000 to 164,000 cents, and the first clinic can be bought alone.

**Rejected.** Refusing `builds_on` across kinds would break programs that use it, and ignoring it would charge for the logistic gain again.

**Test.** `test_logistic_purchase_does_not_own_the_mlp_pilot_for_an_mlp_task`.

**Cost.** An MLP task reads the task of each other purchase once. If a restore has lost that task, the purchase owns both pilots as before.
