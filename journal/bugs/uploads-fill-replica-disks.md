# One buyer's uploads filled all three replicas' disks

**Found by** an independent model tester of the fixes. It appeared once every upload went to the store by default.

**How it showed.** On disks of 1 GiB, the seventh task of 51 MB ended all three servers at once. Their supervisors refused to restart
them, so nothing could be purged, and deposits ended in `outcome_unknown`.

**Cause.** The holders checked their free space, and the store did not. The buyers' quotas do not depend on the disks.

**Fix.** Each upload, and each holder's later copy, needs `Store.read_spare_bytes`, or gets HTTP 429. A replica reserves 1 GiB, or half of a smaller disk.
SQLite had the same gap, and reserves 64 MiB. The figure is that of a majority, so one full disk refuses nothing. A purge does not shrink
MongoDB's files, so their free pages count, or uploads would never resume. They replace only half of the reserve, since the logs cannot use them.
A sale still copies its chunks. The tester's case now accepts two tasks, refuses the third with 456 MiB free, and confirms the deposit.

**Tests.** `test_uploads_are_refused_while_the_store_lacks_disk_space`, and `tests/store/test_disk_space.py`.

**Cost.** The reserve, and `dbStats` on two replicas twice a second for each node that receives uploads. Not timed.
One buyer can still use all the spare space, which refuses the others' new tasks. No alert rule reads `lattice_store_spare_bytes`.
