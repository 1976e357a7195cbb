# A lost task hid the label groups of its purchased model

**Found by** an independent model that read the restore of a buyer store, and reproduced in one process.

**How it showed.** After `restore --buyer-store` had lost a sold task, a task of the same lineage with other group names got `not_found`. With
the same names exchanged between the groups, the quote ignored the purchased model, because its outputs were read in the wrong order.

**Cause.** Only the task, in the buyer's store, said which classes each output of the model stands for.

**Fix.** The delivery's result, which is in the ledger's store, records `label_groups`.

**Test.** `test_renamed_label_groups_are_quoted_after_the_purchased_task_is_lost`.

**Cost.** One optional field. A model that 0.2.0 delivered is still matched through its task, or by equal names if that is lost too. A backup
after the upgrade has all such tasks.
