# A damaged chunk stayed for an hour

**Found by** an independent model tester of the core.

**How it showed.** After 5.5 minutes a changed byte was still there, and the metric was 0. The task went with the other
holder's disk.

**Cause.** The scrub paused for an hour between runs, and for 0.5 s after a file of any size. It deleted a damaged file,
and left the repair to the other holder's next pass.

**Fix.** The scrub pauses for a minute, is paced by bytes, and skips chunks that the store has. A pass runs every 4
minutes, and reads each file whose modification time shows a foreign write. A node that finds damage counts it, and
fetches the other copy at once. Damage that leaves the modification time still needs the scrub, which exceeds 5 minutes
beyond about 900 MiB of chunks outside the store.

**Test.** `test_holder_replaces_its_own_damaged_copy`.

**Cost.** A node with chunks outside the store reads up to 4 MiB a second most of the time. Not timed.
