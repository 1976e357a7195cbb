# One damaged sketch blocked the quotes of every schema

**Found by** an independent model tester of [the comparison across schemas](schema-change-swaps-original-and-copy.md), which caused it.

**How it showed.** With two schemas and one damaged sketch, even of an ended table, a starting node built no snapshot of either. A table whose comparison had crashed a worker stayed uncompared until the node restarted.

**Cause.** The comparison read each ended sketch for its seller's ID, and each listed one for its means, and any error failed the refresh. The first schema's error also skipped the refresh of the later ones. A failed job's result was cached for good.

**Fix.** The segment's manifest names the seller of a damaged sketch. That table keeps its rank, so its seller does not become the duplicate of its copy. It is left out of the comparison, like one whose job has crashed, and both are loaded again after 2 to 60 s.
Each schema is refreshed although another needs a damaged row. On real processes, a restarted node had refused the quotes of both schemas after damage to an ended sketch, and now gives both.

**Tests.** `test_damaged_sketch_of_an_ended_table_blocks_no_snapshot`, `test_damaged_former_sketch_excludes_no_original_and_is_read_after_its_repair`, `test_damaged_listed_sketch_blocks_no_other_schema`, `test_table_whose_comparison_crashed_a_worker_is_compared_later`.

**Cost.** Until the repair, a copy that only this comparison would find is sold. A table that always crashes a worker does so once a minute.

**Open.** If the manifest is damaged too, no row names the seller. Omitting that table could exclude an original, so the refresh still fails: `test_damaged_sketch_and_manifest_of_an_ended_table_block_no_snapshot` is an expected failure.
As in 0.4.0, a schema's own refresh fails while it must build a prior or a profile from a damaged sketch.
The expected failures for a listed sketch are `test_damaged_listed_sketch_blocks_no_other_seller_of_its_schema` and `test_copy_stays_a_duplicate_while_the_sketch_of_its_original_is_damaged`.
