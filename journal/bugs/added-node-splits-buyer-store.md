# An added node opened its own, empty buyer store

**Found by.** An independent model tester of the fixes to the operator's commands and the console.

**Symptom.** With a relative `path` in `buyer_stores`, a new node answered `not_found` for a sold quote. No release had
it.

**Cause.** The setting was copied verbatim, and is relative to each node's own file.

**Fix.** The added node gets the absolute path.

**Test.** `test_added_node_opens_the_same_file_for_a_relative_buyer_store`.

**Cost.** None.
