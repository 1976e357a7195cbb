# A sold task's replaced chunk was purged

**Found by** an independent model tester of recovery.

**How it showed.** A restore lost a chunk of a sold task, and the buyer repeated its upload. After one task lifetime,
the task answered `not_found`.

**Cause.** An uploaded chunk gets the default retention, and only a task's first sale made its chunks permanent.

**Fix.** A repeated upload extends the chunks to the stored task's own purge time, and every sale retains them.

**Test.** `test_replaced_chunk_of_a_sold_task_is_permanent`.

**Cost.** A repeated upload or sale reads the chunks' expiries once or twice more. Not timed.
