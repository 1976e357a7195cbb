# A sketch of erased records left the node

**Found by** an independent model tester of the clinic's node. The same fault in training updates was found by reading,
and by a second model tester.

**Symptom.** After `pause` during a proof, `erase` and `resume`, the node sent a sketch that included the erased records.

**Cause.** An erasure treated every stored answer as released.

**Fix.** An answer is stored, then paid for, then marked as sent. An erasure or a lower ceiling abandons one that is not sent.
The charge moved from storing to just before sending, so that replacing a stored answer costs only its counts and verdict.
Refunding a paid answer was rejected: a backup could not tell whether the lost history had sent it. An unsent training update
is computed again, or its session ends if another process computed it.

**Tests.** `test_unsent_sketch_is_replaced_after_an_erasure` and `test_unsent_training_update_is_computed_again_after_an_erasure`.

**Cost.** An erasure between the charge and the sending leaves rho 0.03 for the new sketch, instead of 0.25. Each training
round has one more database commit, which was not timed.
