# Quote throughput

Current figures and their method are in `docs/performance.md`.

## First figures

The first estimator, with 400 sellers of 20,000 rows, 10 workers and a machine at a load average of 80:
6,000 quotes an hour with no miss, p50 0.39 s and p99 2.9 s. Offered 49,000, it served 23,500.

## Changes

Only the whole step from `baseline` to `72a2e5d` was timed alternately: 191,000 to 575,000 quotes an hour
at the median, 3.0 times. The changes were not timed one by one, so this table gives the evidence that
led to each, not its own gain.

| Change | Evidence |
| --- | --- |
| Test a named seller for harm on the cached proxy, not with its own surrogate fit | The fits took 75% of valuation time in a profile. The same commit added the MLP surrogates, which cost 260 ms below 400,000 rows |
| Refuse a job that has waited `max_queue_seconds` | Under overload the p99 was 22 s before and 7 s after, together with the cheaper quotes |
| Share prepared tasks through the store | At 4,000 sellers one node served 85,000 an hour and each of 16 served 55,000. Nodes logged many repeated preparations of spilled tasks, at 1 to 3 core-seconds each. Not measured again |
| Read immutable evidence without a quorum round trip, store a pilot's state less often, and batch the evidence log | With 37 nodes the primary used 5 cores and finished 9 to 16 pilots a second. Three concurrent pilots a node instead of 16, with the reads changed, gave 14: no clear gain. The other two came later and were not measured at this scale |

## Wrong guesses

- **The store would limit quotes.** Two linearizable reads and a write cost 20 of 223 core-milliseconds.
  With 37 nodes the workers were still the limit, at 0.41 s a quote. The store limits enrollment.
- **A 30 s sweep finds the sustainable rate.** It showed no refusal at 503,000 an hour, and ten minutes
  at 518,000 refused 11%. A short period ends on its burst and drains afterwards, and starts few training jobs.
- **A quote has one cost.** Worker time rose from 94 ms at 250,000 an hour to 205 ms in overload. Two
  causes are likely and were not separated: vCPUs that share physical cores, and jobs that spill over
  after 0.1 s to workers whose caches lack the task.

## Next, by expected gain

1. Scale the spill-over delay with the cost of a cold cache, or share each task's per-seller results
   between workers.
2. Shorten the MLP surrogates' 500 steps, or share them between similar mixes.
3. Make clone detection incremental: at 4,000 sellers it occupies one worker of eight on every node.
4. Let a node forward to an idle peer instead of refusing, since clients see only their own load.
