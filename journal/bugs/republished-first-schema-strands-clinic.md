# A clinic could not move to a republished first schema

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a restore and another first schema, `change-schema --schema-version 1` said that the node already had
it.

**Cause.** The row files of every first schema had the same names, and the command compared those.

**Fix.** It compares hashes, and names the new files by the hash if the plain names are in use.

**Tests.** `test_node_moves_to_first_schemas_that_were_published_again`.

**Cost.** Release 0.4.0 cannot read a directory after such a move.
