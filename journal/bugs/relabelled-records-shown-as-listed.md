# Relabelled records were shown as listed

**Found by** an independent model tester of the clinic's node.

**Symptom.** After 5,000 corrections, `status` showed 19,991 listed records, and the exchange 14,641.

**Cause.** A correction masks the row in its segment, but the counts read only the segment's row order.

**Fix.** Masked rows count as left out, since a record is sketched once.

**Tests.** `test_relabelled_records_are_not_counted_as_listed`.

**Cost.** `status` reads each updated segment's opening, which was not timed.
