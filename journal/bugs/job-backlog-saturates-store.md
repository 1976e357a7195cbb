# A backlog of valuation jobs made a healthy store time out

**Found by.** An independent model tester of overload.

**How it showed.** 60 buyers submitted 64 price curves each, within their quotas. Deposits ended in `outcome_unknown`.

**Cause.** Every pending fast job held a lease, which cost a write every 2 s and as many reads at each other node. Nothing bounded
the jobs of all buyers together.

**Fix.** A job takes its lease only with a slot, as simulations did. Buyers take turns at the slots. With 1,024 unfinished fast
jobs, a buyer at its equal share gets `rate_limited`.

**Test.** `test_backlog_holds_few_leases_and_is_shared_between_buyers`.

**Cost.** One more read for each job. The market's count is that of the latest sweep, so it is up to 2 s old. Under a backlog, a
dead node's job waits for its turn twice. Not timed.
