# A copy with offsets by class was sold once its original appended

**Found by** an independent model tester of request histories.

**How it showed.** A copy that matched only in its covariances was a `duplicate` until its original appended another site's rows.

**Cause.** The exact test compares a table with its original's earlier versions. But the index kept only the means of those versions, so its screen never passed the pair on.

**Fix.** The index has the covariances of every version, and one screen serves all of them. Versions are rows of their own, so no table is padded to the longest history in its block.
In three families, it found 26 of 30 such copies of 30,000 rows, against 0 before. It excluded none of 90 honest tables, of which each family's 30 began at one site.

**Test.** `test_copy_with_offsets_by_class_stays_a_duplicate_after_its_original_appends`, `test_selected_tables_keep_their_earlier_versions`.

**Still open.** A copy is sold once its original has erased as many other rows. The erasure's proof hides which rows went, so a copy of the remaining rows has the same evidence as a transfer of the erased ones.
Keeping the earlier verdict would exclude every clinic that listed transferred rows before their source erased them. A copy under another schema is [partly fixed](schema-change-swaps-original-and-copy.md).

**Cost.** An index entry grows by a byte for each covariance entry and append, which is 17 kB for 8 classes of 64 features. Nodes rebuild entries after any upgrade. Not timed.
