# The wide workload on many machines

## Questions that one machine cannot answer

One machine has one disk, one network stack and too few cores for 4,000 real sellers. So:

1. What share of 32 cores' throughput per core remains at about 100 cores, and at 320 with 4,000 sellers?
2. Which shared resource fails first once uploads, prepared tasks and profiles cross a network?
3. Do 4,000 real sellers enroll with default settings and no election?
4. Does the cluster serve 85% of its peak under twice the load, and does a lost site fail quotes?

The smaller cluster comes first, so that its defects are fixed before the large one is paid for.
