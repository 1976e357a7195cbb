# Suspicions about presence and audits that led to no change

**Found by** independent models that read the code. Only the rows with figures were also run.

| Suspicion | Result |
| --- | --- |
| A stolen key can exhaust a clinic's budget | True, and stated in the threat model. A clinic cannot tell a thief's checkpoint from one of its own lost histories, even with a MAC, because a new data directory has a new secret. Ignoring it would spend patients' privacy twice |
| A clinic got `no_gain` after an append, despite a predicted gain of 34 | The symptom of [the unpriced pilots](append-unprices-pilots.md): that quote's priced gain was the minimum of 0.2 |
| An audit timeout makes `test_policies_hold_while_nodes_and_the_store_fail` intermittent | Its faults last at most 8 s of the timeout's 20, the checker accepts that reason, and each clinic finishes its cycle after the last fault. In four runs, one with the whole cluster on one shared core, 0 of 87 payments timed out, and each expected outcome occurred at least 4 times |
| A cut of 4.4 s makes running sellers `unresponsive` | That reason means late heartbeats, so it is true |
| The store's relay runs abandoned requests up to 120 s late | Each is idempotent. A closed session refuses a round, and a late reservation expires |
| An audit records a failure after its payment's void | Intended: otherwise a void would let a seller escape a failure |
| A claimed budget changes other sellers' learning rate | Only in a training job, which sets no price, and is delivered only if it improves the model |
| A fenced write of 12 MB never fits its transaction | Ten took 0.23 to 0.51 s on a local replica set under load. A slow link was not tried |
