# A node without Numba's cache gave other MLP baselines

**Found by** a model, while it measured the cost of tasks.

**How it showed.** Its networks differed from its peers' as another seed's would.

**Cause.** A kernel rounds differently in the process that compiles it than in one that loads it. Without a cache, the
workers' fork server compiled its own.

**Fix.** The node compiles into a private temporary directory, in memory where possible, and its workers load from
there. Why the two differ was not established. If no temporary directory is writable either, a separate process
compiles into `kernels/` of the data directory. A node that cannot write that refuses to start.

**Test.** `test_child_process_loads_the_kernel_although_the_cache_directory_is_not_writable`,
`test_worker_loads_the_kernel_from_the_data_directory_or_never_starts`.

**Cost.** Such a node compiles once instead of twice. If it is killed, it leaves that directory behind. Not timed.
