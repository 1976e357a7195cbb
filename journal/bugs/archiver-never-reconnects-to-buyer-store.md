# The archiver never reached a restored buyer store

**Found by** an independent model tester of the recovery tools.

**How it showed.** After `restore --buyer-store` into new replicas, the running archiver timed out on that store for good, and published no progress.

**Cause.** It kept the client of the lost replica set. Only SQLite's error for a replaced file made it open the stores again, and then all of them.

**Fix.** After any store error, it opens a new client of that buyer store alone, in the background. A buyer store whose file is absent no longer stops the others either.

**Test.** `test_archiver_opens_a_failed_buyer_store_again`.

**Cost.** A new connection after each failed call, at most one a second.
