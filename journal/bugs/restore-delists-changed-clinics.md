# A restore delisted every clinic that had changed since the backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** A clinic erased one record or appended a segment after a backup. After `ledger restore`, it was delisted,
and only a new, much noisier sketch listed it again. A clinic that had reissued twice had the opposite problem: a quote of its
replaced commitment settled.

**Cause.** The node deleted each update once the exchange had acknowledged it, and took `unknown_commitment` for a final
refusal. A lost segment could not be enrolled again, because the exchange drew a new random seed, and a second answer with the
same noise reveals exact moments. The node remembered only the last ID that it had asked to replace.

**Fix.**

- The seed is an HMAC of the seller's ID and the manifest's hash under the signing key, which is not in the store. A restored
  exchange therefore asks the same question, and the node repeats its stored answer.
- The node keeps its updates. After `unknown_commitment`, it finds by bisection the first that the exchange lacks, and resends
  from there (`seller/node/retransmission.py`). It offers no new manifest until its earlier segments are listed, because sequence
  numbers only rise. A segment that cannot be resent ends alone, and the others stay listed.
- The node remembers every replaced ID, and reissues if the exchange lists one. Until then it reports no commitment, and answers
  audits with `superseded`. New IDs are random: as a hash of the previous ID, the reissue recreated a lost, replaced ID.
- `Welcome.delisted_id` lets the node tell a delisting from a listing that the exchange has lost.

**Considered and not built.** A signed statement of each verified version would need constant space at the clinic. It needs new
messages, and the exchange would accept a version without its proof. Letting the node name its old seed is unsound, because a
seller could then choose it.

**Test.** `tests/system/test_restore_drill.py`, on both engines and with a buyer store.

**Cost.** Each erasure leaves one file for each segment at the clinic, of about a manifest's size: 0.1 MB at 20,000 rows of 64
columns, and 4.4 MB at 2 million, by the table in `journal/audit-speed.md`. Speed was not measured. The gateway protocol gains one optional field
and keeps its version. What release 0.2.0 enrolled or erased after a backup cannot be resent, and lost pilots are not run again.

## A retirement on 0.2.0

An independent model tester of the operator's tools retired a clinic on 0.2.0, upgraded, took a backup, relisted it and restored. The node took the restored
`delisted_id` for a new delisting, because 0.2.0 had not stored that ID. A node that lists nothing now remembers the `delisted_id` of each welcome
(`test_clinic_that_retired_on_release_0_2_0_relists_after_a_restore`). It cannot if it relisted before its upgrade.

## An erasure on 0.2.0

It cannot be proven again: `prove_erasure` needs the erased rows and the previous opening, which the erasure destroys, and 0.2.0 deleted the proof itself. Without a proof, a clinic could replace its
enrolled rows after any restore. `test_clinic_relists_a_segment_whose_erasure_was_made_on_release_0_2_0` stays an expected failure.
