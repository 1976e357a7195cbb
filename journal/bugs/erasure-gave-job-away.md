# An erasure gave a training job away

**Found by** an independent model tester of request histories. No release had the first symptom.

**Symptom.** A clinic erased 30% of its rows. A quote without pilots cost 10,000 cents instead of 159,000, and
delivered an earlier job, trained on the erased rows: 30.8 points for a `deliverable_gain` of 13.0. The tester found
three more cases by reading, and a test reproduced each:

- The job of the erased rows was also delivered after the new pilots, and kept a new job from running.
- A clinic that had never approved pilots trained at its sketch's price.
- A seller spent training budget on an outdated quote, and then refunded its whole line.

**Cause.** A job counted as priced if no current pilot was missing from the line, which holds when there is none. Jobs
recorded tables, which an erasure does not change. A job also ran before the repricing of its quote.

**Fix.** A line must sell a pilot of the job's model kind. A job records the commitments for which it was planned, and
a large erasure outdates it like a pilot. A job waits for the earlier deliveries of its lineage, and the sellers that
the repricing omits leave its plan. Planning again would have invalidated the reservations of the others.

**Tests.** `tests/exchange/market/test_job_eligibility.py`.

**Cost.** `--purpose training` without `pilot` now runs no job, for that clinic or its mix. The jobs of one lineage run
one after another, and an outdated quote with a job is repriced twice. A job of 0.2.0 counts erasures from the
enrollment, so it may be outdated early.
