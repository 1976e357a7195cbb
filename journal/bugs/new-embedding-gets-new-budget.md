# An image with new IDs and a new embedding gets a new budget

**Found by** independent model testers of the clinic's node. **Not fixed:** the node has nothing to compare.

**How it shows.** `test_erased_images_under_new_ids_are_refused` adds erased records again, under new record and patient IDs, with other features.

**Cause.** The node reads IDs and features, never images. After a new embedding, both differ, and the same file could come from new patients. Any rule that
refuses it refuses that honest file too. A coarse export does resemble the old features, but an erasure must destroy those, and tokens that survive any
rounding would be a copy of them.

**What was tried.** [Stored records](rounded-export-gets-new-budget.md) are now found by their rows. For erased ones, the signs of secret projections were tried on Fashion-MNIST embeddings, with a
6-bit export and a threshold that refuses none of 65,000 other rows. With 64 signs they found 9 of 100 copies, and with 256 they found 56. With 512 they found 99, but gave each
record's direction back with a cosine of 0.92, so the erasure would keep a copy.

**What would fix it.** Only the clinic knows that the images are the same. It can [declare that](../declared-identity.md) with stable IDs, or with `link-ids`.
