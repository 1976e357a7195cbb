# `primary_only` hid spooled quotes

**Found by.** An independent model tester of the operator's tools.

**Symptom.** A node issued quotes while the primary was paused, and crashed. After a restart with `primary_only`, a quote was `not_found`, and `ledger backup` omitted it.

**Cause.** Only the default client knew of the spools.

**Fix.** Both clients read, flush and purge them. With `primary_only`, a read asks the primary first, and the spools only after a miss.

**Test.** `test_primary_only_client_reads_and_flushes_earlier_spooled_documents`.

**Cost.** With `primary_only`, a listing of quotes, a miss and a backup need two voting replicas, as they do by default.
