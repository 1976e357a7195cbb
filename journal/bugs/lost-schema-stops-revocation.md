# An imported payment of a lost schema made `revoke-key` fail halfway

**Found by** an independent model tester of the operator's tools.

**How it showed.** The key was revoked, no list was published, and `key-ring` answered `unavailable`.

**Cause.** The list needs each payment's schema for its provenance, and a missing one raised `not_found`.

**Fix.** `not_found` omits only that provenance. Any other error still fails the command, so that no outage shortens the list.

**Test.** `test_lost_schema_omits_only_the_provenance_from_the_listed_documents`.

**Cost.** Without an archive, a buyer can have that provenance. It is listed once the operator publishes the schema again and repeats the command.

**Open.** The provenance names the schema's encoder, which no copy has. Adding it to the copies was not tried.
`test_provenance_is_listed_after_a_restore_has_lost_its_schema` is an expected failure.
