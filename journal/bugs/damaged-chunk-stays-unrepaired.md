# A damaged chunk stayed for an hour

**Found by** an independent model tester of the core.

**How it showed.** After 5.5 minutes a changed byte was still there, and the metric was 0. The task went with the other
holder's disk.

**Cause.** The scrub paused for an hour between runs, and for 0.5 s after a file of any size. It deleted a damaged file,
and left the repair to the other holder's next pass.

**Fix.** The scrub pauses for a minute, is paced by bytes, and skips chunks that the store has. A pass runs every 4
minutes, and reads each file whose modification time shows a foreign write. A node that finds damage counts it, and
fetches the other copy at once. Damage that leaves the modification time needs the scrub. At its first, fixed rate of
4 MiB a second, that exceeded 5 minutes beyond about 900 MiB. Its pauses now total at most 150 s, however many chunks
there are. Only the reads remain, and no method finds such damage without them.

**Test.** `test_holder_replaces_its_own_damaged_copy`, `test_scrub_reads_each_chunk_of_the_largest_task_every_five_minutes`.

**Cost.** A node reads its chunks outside the store about every 4 minutes, in one thread. With tens of GiB of them, it reads
most of the time. By default there are none. Not timed.
