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

## One buyer could still take all the spare space

**How it showed.** The other buyers' uploads then got HTTP 429, and no alert rule read `lattice_store_spare_bytes`.

**Fix.** A buyer must leave as many bytes as it has uploaded, as in a switch's dynamic buffer thresholds, so alone it takes half of a small disk. The holders' later copies obey the same rule,
or a burst beyond the budget would fill the store afterwards. The headroom ends at 4 GiB, two of the largest tasks, so that a large disk is used almost fully.
Equal shares were rejected, because idle buyers would keep most of a disk empty. `LatticeStoreSpaceLow` fires below 5 GiB.

**Tests.** `test_one_buyer_leaves_store_space_to_the_others`, `test_buyer_leaves_at_most_a_fixed_headroom` and `test_low_store_space_fires_an_alert_until_it_is_enlarged`.

**Cost.** A buyer's uploads end up to 4 GiB earlier. Below that figure, each chunk needs one more read. The count is the quota's, so it includes up to 32 MiB for each further node that the buyer has used.
Several buyers together can still fill the store.

## The headroom refused uploads that fitted

**Found by** an independent model tester of that fix, by reading it. Tests with stated disk sizes confirmed both cases.

| Case | Fix | Test |
| --- | --- | --- |
| A store's only buyer left half of a small disk to buyers that did not exist | The headroom applies only if the store has another buyer that is not revoked | `test_only_buyer_of_a_store_can_use_all_of_its_spare_space` |
| The third replica was read only below 256 MiB. One disk with 1 GiB left then counted for the store, although two had 80 | It is also read below 8 GiB, if the first two differ by over 256 MiB | `test_spare_bytes_are_those_of_a_majority` |

**Cost.** A store's second buyer can find it full at its admission. If two such disks differ while the third replica is down, a reading waits 1 s for it.

## A later buyer found its store full

**Found by** the author of that fix. With several buyer stores it was worse: the one that a single buyer had filled had the fewest buyers, so it got the next one for good.

**Fix.** An admission prefers the stores that report 2 GiB of spare space. **Test.** `test_new_buyer_gets_a_full_store_only_if_all_are_full`.

**Cost.** A first admission reads each buyer store's spare space, and waits up to 2 s more for a silent one.

**Open.** With one store, any headroom for a buyer that does not exist yet refuses the only buyer's uploads that fit, which is the bug above. A confirmed task cannot be evicted, and the reserve keeps payments running.
So the later buyer gets a true HTTP 429: `test_buyer_that_is_admitted_later_finds_store_space` is an expected failure.
