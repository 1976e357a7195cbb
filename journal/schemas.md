# Several schemas

## Problem

A market could never change its encoder or add a class. A second deployment would have given each patient a second budget, and would
have missed erasures. The singletons were the key `schema/current`, the seller's `schema_hash`, the listing and the market cache.

## What was built: one listing, which moves

| Choice | Alternative | Reason |
| --- | --- | --- |
| A schema is named by `Schema.version`, which its hash already covered | By hash | People type it. Consecutive numbers let a node find all schemas without a scan, and let the backup check find a gap |
| No version means the first schema | The latest | A publication would otherwise break every running program, or silently value features of the same width under another encoder |
| The ledger keeps one listing for each seller. A segment's log entry names its schema | Listings keyed by seller and schema | The ledger, payments, heartbeats, audits and the seller's `Listing` all assume one commitment. None of them changed |
| One `MarketCache` for each schema, over its part of the catalogue | One cache with mixed blocks | Blocks, the prior and the copy test all need one dimension |
| The field is omitted for the first schema in tasks, quotes and the evidence log | A default of 1 | Task IDs, signed payloads and stored rows of a market with one schema keep their bytes |
| `change-schema` ends every segment, as `replace-features` does | New accounting | `end_segment` already returns the spent cost to the batch. The accountant did not change |
| The node must be stopped | A running node reloads | Its workers cache the schema, and a worker with the old one would destroy the new rows as uncommitted data |
| Only the clinic's command changes the schema, and it compares class lists, not labels | The exchange announces it | A series of schemas would probe which labels a file has |

The row files of a later schema have its version in their names. They are written beside the old ones, the transaction that names the
new schema commits them, and the existing cleanup destroys every other row file. So the move needed no new pending step. That cleanup
made one change necessary: `open_store_for_writing` now reads the schema after it has the writer lock, not before.

Two traps on the exchange: an empty prior sample had the same ID in every schema, and a listing could name a segment whose log entry
was not written yet, which would have counted for the first schema and broken its prior. The ID now includes the version, and
`ListingService` compares each segment's manifest with the log.

`change-schema` does not repeat the similarity test of `replace-features`: that compares table rows, and the old rows have another
dimension. Each record passed it under the old encoder, and IDs, labels and patients must all match.

## Budgets

On the cluster of `tests/system/test_schemas.py`, with 8,000 records and the default ceiling, one run gave:

| After | Sketch's rho | `spent_epsilon` | Rho left for sketches | For pilots |
| --- | --- | --- | --- | --- |
| The first listing, with pilots and a purchase | 0.25 | 7.47 | 0.045 | 0.33 |
| The second | 0.03 | 8.54 | 0.011 | 0.13 |

Reserving budget needed no setting. The ceiling already caps every purpose, so a ceiling of 7 that is later raised to 10 gives two
sketches of rho 0.125. A separate reserve would have been a second limit for the accountant to enforce.

## Not built

| Goal | What it needs |
| --- | --- |
| A schema that only adds a class keeps the evidence | The same transform, and old class indices as a prefix. Sketches name their `class_ids`, so they would fit. Pilot checkpoints, mixtures and stored counts have `class_count` in their shapes and need padding. Outcome audits must repeat a pilot in its old shape, and `SegmentVersion` headers would have two schema hashes in one listing |
| A clinic under two schemas at once | Two commitments in the ledger, heartbeats and possession audits; two row files under one index; erasure proofs for both. `SketchAccountant` charges the maximum over a record's releases because a record is in one live segment, so a second live sketch must add instead. That is the part to review first |

Nothing measures yet how much the second listing's noise costs in accuracy or price.

## Review

An independent review read the change, and ran each of these once on a local cluster with 8,000 records:

| Case | Result |
| --- | --- |
| An erasure and a move on three MongoDB replicas, the loss of every store, and a restore from the archive | The same commitment and budget. Both provenances name their encoder, a new purchase is delivered, and `ledger verify` passes |
| A move back to the first schema | A third sketch of rho 0.008. `spent_epsilon` is 7.24, 8.47 and 8.87 after the three listings |
| The clinic restores its directory from before the move | It pauses, with 8.47 spent. `resume` lists the first schema again. A repeated move plans rho 0.008, as a third sketch does |
| A quote from before the move is paid after it | Voided as `commitment_replaced` |
| The only clinic moves between a payment and its delivery, and the node loses its profiles | The model of the first schema is delivered |

It found three faults:

- The move discarded the new features of the file's erased records. `add` then accepted such a record under another ID, or without an ID
  on a node with `uses_feature_hashes`, on a new budget. Their hashes are now kept, as those of the old features are.
- Without a published encoder file, an export of the old encoder with the same width was accepted, which ends the listing and pays for
  a sketch of the wrong features. It is now refused if both schemas name an encoder, the names or versions differ, and no stored record's features do.
- A record that was erased and never had an ID can be added again after the move. See below.

### Erased records without an ID

Only its old features identify such a record, so `replace-features` had the same fault, and did not keep the new features of the file's erased records either.

| Option | Result |
| --- | --- |
| A warning with their count | Built first. `add` still accepted the image, on a new budget |
| Refuse until `assign-ids` has named them | Blocks for ever a clinic that has deleted the image and its features, as it should have |
| A statement with every later `add` | It would end up in a script, and the node would need to store which erasures predate the change |
| **Refuse until they are named, or the clinic states that no later file has them** | Chosen, for both commands. It is asked when the old features are last usable, and stores nothing |

An erased patient blocks their records under any features, so those need no statement. A node with `uses_feature_hashes` accepts files without IDs,
so there every erased record counts unless the file has its new features.

Not run: a move during a running training job or outcome audit.
