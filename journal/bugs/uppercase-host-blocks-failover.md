# A capital in a host name kept an unreachable primary

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `DB0.example`, a primary that no node reached was never replaced.

**Cause.** The nodes report addresses as PyMongo spells them, in lowercase. The supervisors looked up the configured spelling.

**Fix.** The supervisors compare in lowercase.

**Test.** `test_suspicion_ignores_the_case_of_a_host_name`.

**Cost.** None.
