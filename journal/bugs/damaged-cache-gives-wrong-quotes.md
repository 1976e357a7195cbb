# A damaged cache file gave wrong signed quotes

**Found by.** An independent model tester of quotes.

**Symptom.** Zeroed blocks in a task's file changed a price, and the quote settled. A damaged prior gave profiles
with valid checksums, which spread to other nodes and survived restarts. After its cache was deleted, a node stayed
ready but delivered nothing.

**Cause.** Workers stripped each file's CRC without checking it, an upload's file had none, and nothing rebuilt a
file of the current run.

**Fix.** A file is verified when it is mapped or shared. A check at that time alone would miss later damage, so
before and after each job a worker compares each mapped file's size and change time, and its own count of major page
faults, and verifies again if any changed. After damage it discards the result, deletes its mapped files and is
replaced. Each owner rebuilds a missing file, and `/ready` fails meanwhile. Verifying every mapping for every job,
or copying the files into each worker, was rejected for its cost in time or memory, without a measurement. One gap
remains: a page that the kernel evicted, and that a process outside the node then reads from a damaged disk, causes
no major fault in a worker. Old profiles need no migration, because their names include the code's digest.

**Test.** `tests/exchange/node/test_cache_damage.py`.

**Cost.** One CRC for each file that a worker maps, and two `stat` calls for each mapped file in each job. Quotes
are `unavailable` on that node until its next refresh, within about 5 s plus the rebuild.
