# A change of schema swapped an original and its copy

**Found by** a known issue, that a copy under another schema was sold, and by a check of what harm that does.

**How it showed.** Two schemas never share a mix, so a buyer got the quoted gain, but the copier was paid for it. Worse, the copy had the earlier rank in its schema.
When the clinic followed with `change-schema`, it became the `duplicate` of its own copy for good. A detected copier caused that by moving first.

**Cause.** Each schema had its own index, and a move enrolls the records again with a new rank.

**Fix.** Each node compares the class means of listed tables between schemas, in the directions that both transforms keep.
A seller that has moved is never the copy of a table that followed its former one, if that had at least a third of its rows.
The other seller is the copy if the former table shows that and the listed tables still match. Otherwise both are sold.

Of tables from one site, in five families and on Fashion-MNIST embeddings, it matched none of 1,152 honest pairs. The second schema had another reference set or a further class.

| Copies found | 3,000 rows | 10,000 | 30,000 |
| --- | --- | --- | --- |
| A first listing, rho 0.25 | 16 of 48 | 94 of 96 | 47 of 48 |
| After a move, rho 0.03 | 0 of 48 | 4 of 96 | 43 of 48 |

**What was rejected.** A seller cannot simply keep its former rank: one with any old table could move with a copy, and exclude the original.
The former verdict cannot simply stay either: a clinic can erase or replace the shared rows while it is unlisted, and would be excluded for good.

**Still open.** A copy is sold under another encoder, or if a move makes its sketch or its original's too noisy. Transforms of over 256 features drop different directions:
four simulated pairs of schemas of 384 features shared at most 9 of 128, and no copy was found.

**Cost.** A seller can give up an older table, move, and list a copy of a newer one: both are now sold, where it was a `duplicate`. A clinic that followed its copy to another encoder has the same evidence.
If two schemas in use have one feature count, each node reads all their sketches once for each schema before its first snapshot. At 128 features and 10 classes, that takes 60 ms of CPU a table and 15 microseconds a pair.
No format changed, and a node of 0.4.0 keeps its own verdicts until it is upgraded.

**Tests.** `tests/exchange/market/test_schema_copies.py`, `tests/valuation/test_shared_coordinates.py`, `test_copy_under_another_schema_of_its_encoder_is_a_duplicate`.
