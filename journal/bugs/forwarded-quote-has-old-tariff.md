# A forwarded quote ignored undecided changes of the directory

**Found by** an independent model tester, by reading. Its attempt on real processes found no outdated tariff, because the operator's call makes another round trip after its write.

**How it showed.** In a test whose owner sees a new tariff as undecided, the owner signed a forwarded quote with the old one.

**Cause.** Authentication asks the primary about an undecided entry that changes the settings, a seller or the caller's key. A node that served a forwarded valuation or task
applied only the entries that it knew to be committed.

**Fix.** Both use `Directory.refresh_for_key`.

**Test.** `test_owner_resolves_an_undecided_tariff_before_a_forwarded_quote`.

**Cost.** While such an entry is undecided, a forwarded call needs the primary, as a direct one does. Not timed.
