# Exhausted memory counted as damage, and a rarely read damaged page did not

**Found by** an independent model that read the store. Neither was seen in a run.

**Cause.** The supervisor judged a crash by its exit code. Two crashes without memory, descriptors or inodes set intact files
aside, which spends the one bad disk that the set tolerates. A page that is read less than once a minute never caused two
crashes in a row, so its disk kept voting.

**Fix.** The supervisor also reads the end of that run's log. A checksum error marks the files as damaged at once, and a crash
that names an exhausted resource does not count.

**Test.** `test_crash_counts_by_the_log_of_that_run`, with a script in place of the server. The text of the checksum error is
from a real run of MongoDB 7.0. Real exhaustion was not tried.

**Cost.** The rule depends on log messages. An unknown message leaves the rule of two crashes.
