# A clinic declares identity, and similarity only refuses

## Problem

Release 0.3.0 inferred records from [tokens](record-identity.md), and patients from seven thresholds on how a file overlapped the stored table.
Each fix added a case: `seller/records` grew from 2,733 to 5,291 lines, and nine known issues still merged, duplicated, destroyed or readmitted records.
Two more showed that no threshold could help. Images that were embedded again with another channel order got a second budget. And after a commit of wrong
features, the right file was refused, and blocked for good once the wrong batch was erased.

## Decision

Every record has an exact ID. `add` only appends, each other change has a command, and a resemblance stops a file until the clinic says what it is.
The tokens stay, but a mistake of theirs now costs a refusal, or misses a copy whose ID the clinic has changed. One match refuses a file, so the search of neighboring cells and the detection of rounding are gone.

| Question | Options | Choice |
| --- | --- | --- |
| How to name a stored record to the clinic | Store IDs as text, which would outlive erasures | Keep keyed hashes. Report the file and row, and a reference to the key that commands accept |
| Photographs of one lesion | Refuse on any shared token; never refuse within a patient, which misses renumbered IDs | Two rows of one file and one patient pass unless all six tokens agree |
| Batch IDs | Fully random, with a separate order for the budget rules | A position times 10^9 plus a random number. They sort, and two histories collide with probability 1e-9 |
| A partly replaced segment | End it above some share of replaced rows | Ask: `--withdraw` or `--keep-listing`. A share would be a threshold on exact counts that the exchange sees |
| Where replaced rows go | Append them as a batch, which would need budget rules for records as well as patients | In place. The update's proof needs the old rows, so the new ones wait in a staging file |
| Equal records after an erasure | Exit with an error | Succeed and list them. They are stored only if declared distinct or migrated, and a repeated command would fail for ever |
| A link to an erased ID | Always refuse | Refuse only if the other ID has stored records. Otherwise it is the one way to keep an erased patient out under a new ID |
| The checkpoint's paid segments | A new gateway protocol | An optional field that is never sent to a node that sent none. A node of 0.3.0 enrolled and sold on a new exchange |

A table of 8,000 synthetic rows with reversed features was quoted 9.4 points. After `replace-features`, its second sketch had rho 0.03 instead of 0.25, and it was
quoted 18.6, at a total epsilon of 8.5 (one run).

On Fashion-MNIST embeddings (ResNet-18, 128 principal components, one key), all 70,000 distinct records were added without a refusal. With 5,000 of them stored:

| 8-bit export of the 5,000 | Under their IDs | Under new IDs |
| --- | --- | --- |
| A scale for each column | Skipped | Refused, 2,017 matches |
| A scale for each row | Skipped | Refused, 623 matches |
| One scale | Refused as other features | **Stored again**, no match |

## Cost

`lattice seller add` of a cumulative NPZ export of 2,000,000 records with text IDs and 64 features, of which 1,900,000 were stored. The files are those of
`benchmarks.seller.ingestion`. The versions ran alternately on a 32-core machine at a load of 70 to 150, so CPU time is the steadier figure.

| Version | CPU seconds | Wall seconds | Peak MiB |
| --- | --- | --- | --- |
| 0.3.0 | 133, 128, 134 | 159, 132, 184 | 1,375 |
| Declared identity | 54, 49, 52 | 55, 49, 96 | 1,021 |

In single runs, the first 1,900,000 took 52 CPU seconds and 824 MiB, against 67 and 759. Converting the 0.3.0 directory took 9.5 s and 1,095 MiB.
`seller/records` went from 5,487 lines, with the limit for each release, to 4,552. Of that, 216 lines moved to `migrations`, and the reader of sheets is in `datasets`.
The review's fixes added 122 lines. Later, `assign-ids` moved to `migrations`, and the commands came to share their row writer, report and refusal, which took 141 lines out.

## What failed

- The model test passed its ten seeds. Nine of 90 further ones found that discarding a batch with inherited spending left its patients' later records on no budget.
- Random batch IDs seemed to remove all of the restore logic for shared IDs. A backup of an earlier release still has sequential ones, so an ID
  without a random part remains ambiguous.
- Without aliases, a successor's own spending hid what another backup had spent on a lost batch: 0.30 was charged for 0.45. Now any increase on a lost batch
  is inherited, which can overcharge after two restores.
- The first merge adopted the exchange's list of paid segments. A false list could then cancel a charge that `checkpoint_file` had shown. A merge now only shortens the list.
- `assign-ids` by fingerprint alone matched 8 of 200 records in a directory of 0.2.0 whose tokens had collided, because that release overwrote their fingerprints.
  It also accepts an equal table row under the same patient.
- We expected to delete 1,900 lines and add 500. The five commands, the conflicts file and their refusals took far more than that.

## What cannot be recovered

Formats 1 and 2 kept no spelling, and format 1 did not record whether a patient or only their records were erased. Nothing outside a machine knows of an offline erasure.
An image with a new ID and new features resembles nothing. The first two are upgrade steps, and the others are stated limits.
