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
