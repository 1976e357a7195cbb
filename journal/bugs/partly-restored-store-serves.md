# A node served a partly restored store

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restore was killed and a node started. It confirmed an admission, which the repeated restore overwrote.

**Cause.** Only the ledger read the head's `is_restoring`. The directory, through which every client and seller is authenticated, did not.

**Fix.** The directory checks the head before it reads its log or accepts the operator's key, until one check has passed. A buyer store
that is restored alone has a marker of its own, which a node checks before it first uses that store.

**Test.** `test_partly_restored_store_authenticates_and_admits_nobody` and `test_partly_restored_buyer_store_serves_nothing`.

**Cost.** One read for each store when a node starts.
