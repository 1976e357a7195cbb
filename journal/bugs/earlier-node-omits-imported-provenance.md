# A `revoke-key` at a node of 0.4.0 omits an imported payment's provenance

**Found by** an independent model tester of the imports. **Open.**

**How it showed.** A restore imported a delivered payment during a rolling upgrade. The two releases signed different provenances. After a `revoke-key` at the node
of 0.4.0, the upgraded node's statement failed with `invalid_signature`.

**Cause.** That release builds the statement from the import's journal entry and time, and lists only that one and the one stored under the import's hash.
[This release](imported-provenance-differs.md) signs the original, and stores it under the original hash.

**Why it is open.** No fix was run. By the code, storing our statement under the import's hash too is incomplete: a node of 0.4.0 can store its own there first,
and it never lists a statement that the buyer received before the restore, unless that is requested again. Signing the import's hash on both releases would bring back the earlier bug.

**Repair.** Repeat `revoke-key` at an upgraded node, which lists both statements. The tester measured that, and the upgrade guide says it.

**Test.** None: it needs a process of 0.4.0.
