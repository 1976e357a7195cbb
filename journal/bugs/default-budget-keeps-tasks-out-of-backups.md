# By default, confirmed tasks could be in no backup

**Found by** an independent model tester of the promises.

**How it showed.** With failure domains, uploads beyond 256 MiB were confirmed on two nodes' disks only, and the buyer
could not tell. 0.3.0 kept them on the replicas.

**Cause.** The store's upload budget was on by default, and the promise had been weakened to match it.

**Fix.** The default budget is infinite, so every chunk is in the store before its task is confirmed. An operator can
still set one, and the load benchmarks do. Confirming a task only once the budget admits it was rejected on paper: a
task of 2 GiB would wait for 15 minutes.

**Test.** `test_by_default_every_upload_survives_the_loss_of_all_nodes_disks`.

**Cost.** Not timed again. By the [earlier runs](../chunk-storage.md#the-cost-of-each-destination) at 55 MB/s offered,
the store takes 39 to 51 MB/s instead of 54, the replicas use 1.6 to 1.8 cores instead of 1.2, and the slowest deposit
takes 0.9 to 1.8 s instead of 0.6. The replicas' disks take every upload. The published throughput needs the budget.
