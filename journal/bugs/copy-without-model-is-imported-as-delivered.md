# A copy without its model was imported as a delivery

**Found by** an independent model tester of the [fix for damaged models](damaged-model-withholds-receipts.md), which introduced it.

**How it showed.** A model's row was damaged before a node copied its purchase. After a restore, the payment was `delivered`, its model was "not delivered yet" for good, and `verify` exited with 1. The backup had all that a build needs.

**Cause.** The copy omitted the model and kept the result. The import stored that final purchase and released the payment, so neither a build nor another node's copy could supply the model.

**Fix.** Such a copy is imported as undelivered. Another node's copy then completes it, or the nodes build the model again. `lost_data` is now `model` for any undelivered purchase whose task is lost; it had named only the task.

**Test.** `test_copy_without_its_model_leaves_the_delivery_unfinished`.

**Cost.** The new build decides the refund, and the sellers' credits wait for it. If the task and every copy of the model are lost, the sellers are paid in full, as for a bare receipt.
