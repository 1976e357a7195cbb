# Ended work left its lease, and an ended pilot its job and state

**Found by** an independent model tester, in two soaks with faults.

**How it showed.** After healing, the store had eight leases of finished deliveries and valuations, and the job, state and lease of two ended outcome pilots. No work was blocked.

**Cause.** Only a takeover replaced the lease of a node that had failed before releasing it, and nobody takes over finished work. Likewise, nobody ran a pilot again once its
result was recorded, so a failure before its last write also left the sellers' sessions open.

**Fix.** The node that runs the maintenance deletes a lease whose heartbeat has not changed in 60 s of successful reads. Like a takeover, that write is conditional and ends the fence.
It also closes and deletes the outcome pilots and training jobs that have a result. A solo pilot's job is deleted at its seller's next connection or commitment, as before, and is not scanned,
because a market that enrolls has thousands.

An `expires_at` was rejected: a renewal cannot rewrite the ownership document, whose revision is the fence, so a long job would lose its lease.

**Test.** `tests/exchange/market/test_abandoned_work.py`.

**Cost.** One node reads the leases from any replica every 10 s, and those jobs every 30 s. Not timed.
