# A full disk never shrank the caches

**Found by** an independent model tester of overload.

**How it showed.** After another writer had filled the disk, the node stayed unready with 760 MiB of evictable files.

**Cause.** Only a successful write to a cache evicted files, and never a cache's last quarter.

**Fix.** The node checks its free space each second. Below 256 MiB, the caches also give up their last quarter.

**Test.** `test_caches_are_emptied_when_another_writer_fills_the_disk`.

**Cost.** A nearly full node prepares its tasks again. Not timed.
