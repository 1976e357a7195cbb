# An independent check of histories under faults, for 0.6.0

Tasks had become encrypted objects, any node archived, a quote's key check ran beside its valuation, and large nodes ran child processes. A reviewer who wrote none of that recorded five histories.
[The guarantees](../docs/concepts/guarantees.md#measured-under-faults) have the two of `testing.faults.full_run`. The other three used raw HTTP calls and a checker that imports nothing of the product. Those scripts are not in the repository.

Each had three replicas, three nodes with child processes and five sellers, on four cores. Buyers uploaded tasks with shared chunks, deleted them during their payments, uploaded them again, and revoked keys.
After each confirmed upload and deletion, the recorder decrypted every object server's disk and the archive, and looked for a marker in the task's rows. At the end it deleted all replicas' and nodes' disks under load, and restored the archive.

| Seed | 21 | 22, with full and damaged disks | 23 |
| --- | ---: | ---: | ---: |
| Calls, and further calls around the restore | 18,617; 1,940 | 14,405; 1,606 | 17,125; 2,364 |
| Faults before the restore | 55 | 43 | 45 |
| Settled payments; deletion receipts | 95; 106 | 108; 121 | 88; 109 |
| Confirmed uploads whose request and key were each on two disks | Not valid | 129 of 129 | 120 of 120 |
| Valuations that a revoked key requested, and that were refused as such; served | 126; 0 | 152; 0 | 59; 0 |
| Violations | 0 | 0 | 0 |

The checker reported each of 22 deliberate corruptions. These three histories had no refund and no cheating seller.

## What was wrong

| Where | Finding | Change |
| --- | --- | --- |
| The full run | It searched the ciphertext of tasks, and so missed its positive control. It never read the traces | It decrypts the objects, and reads the traces |
| The checker | It accepted `task_lost` for a task that was deleted at any later time, and in any history with a restore | The deletion or restore must have begun before the void was seen |
| The explanation of `task_lost` | It blamed the store when the buyer had deleted the task | It names both causes |
| The backups page | It promised `unavailable` for a new payment or transfer while the archive stalls. All 360 got `outcome_unknown`, because the HTTP layer converts every such outage | The page says so |
| The reviewer's disk search, in seed 21 | It reported 15 uploads with too few copies. It had stopped at a subdirectory, and had read the disks in one pass although a key and its object have different servers | It was corrected for the other two seeds |
