# Exhausted memory counted as damage, and a rarely read damaged page did not

**Found by** an independent model that read the store. An independent model tester then limited the memory of two
replicas for 45 s. The store stayed down afterwards, and its status said that both had lost their data.

**Cause.** The supervisor judged a crash by its exit code. Two crashes without memory, descriptors or inodes set intact files
aside, which spends the one bad disk that the set tolerates. A page that is read less than once a minute never caused two
crashes in a row, so its disk kept voting.

**Fix.** The supervisor also reads the end of that run's log. A read error (a bad checksum, or a truncated, empty or missing file) marks the files as damaged at once, and a crash
that names an exhausted resource does not count. A set that waits because of an unreadable disk inspects it again every
15 s, and a disk that has become readable no longer counts as damaged.

**Test.** `test_crash_counts_by_the_log_of_that_run`, with a script in place of the server. The texts of those read errors are
from real runs of MongoDB 7.0. The first version knew only checksums, and a tester kept the store down with a truncated file. `test_set_recovers_after_two_servers_stop_crashing_on_intact_files` uses real processes.

**Cost.** The rule depends on log messages. An unknown message leaves the rule of two crashes.
