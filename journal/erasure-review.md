# Review of the erasure proof

A model that did not write the proof read the prover, the verifier and the exchange's use of them, and
tried false claims. It found no fault. This is no substitute for an outside review.

| Question | Finding |
| --- | --- |
| Does the transcript bind every commitment? | Yes: both version IDs hash their header, limits, columns and masks, and the slack commitments follow |
| Can a flag be -1 or a root of -1, whose square changes the count? | No. The support sum has the term `f (1 - f)` for slack vectors too |
| Can the padding columns or the positions past a block's end change unmasked? | No. The differences cover every column and position |
| A possession transcript does not absorb the commitments, and one seed is asked again of the successor. Can a seller that knows the seed choose a version that it can open? | No. An update proves knowledge of each difference, so opening the new combination is opening the old one |
| Does a fork from an earlier version, or a lower limit, allow more erased rows? | No. Each version is within its own limit of the enrolled table |
| What does a lost key allow? | Updates, which open only differences, but no possession proof |

`tests/audit/test_erasure_relation.py` mutates honest witnesses at random, and compares the verifier with a plain
statement of the relation. They agreed on all 400 witnesses of 16 seeds, accepted and rejected. The suite runs two seeds.

The [erased counts](seller-segments.md#the-erasure-limit) came later. They set the limits and leave the relation unchanged. Only their
author has checked their privacy argument.
