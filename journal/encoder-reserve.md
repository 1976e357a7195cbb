# A reserve for one change of encoder

## Problem

A patient's rho of 1.478 went to sketches (22%), pilots (63%) and training jobs (15%). After a change of encoder, the second sketch had rho 0.03
instead of 0.25, and the pilots had whatever audits, jobs and appends had left. The first listing needs 0.84, so a reserve of 0.44 leaves 0.20 for all else.

## Dividing the 0.20

Computed at the default ceiling:

| | Before | Kept | One pool for audits and jobs | A sketch share of 0.30 |
| --- | --- | --- | --- | --- |
| First sketch; pilots; mixture | 0.25; 0.40; 0.158 | The same | The same | The same |
| Repeated class counts | 4 | 4 | 4 | 1 |
| Pilot budget after the first generation | 0.372 | 0.106 | 0.153, but jobs can take all | 0.131 |
| First; second audit | 0.045; 0.039 | 0.042; 0.025 | Not guaranteed | 0.045; 0.034 |
| First job | 0.055 | 0.024 | 0.038 | 0.024 |
| Second listing: sketch; pilots and mixture | 0.03; up to 0.22 | 0.125; 0.25 to 0.34 | The same | The same |

The exchange voids a payment if a seller cannot afford an audit that its sketch and pilots imply it can. With one pool, purchases would cause that. A smaller sketch share
halves the first sketch after two abandoned manifests, and leaves a rare class out at its third segment.

At 12% of the remainder, as before, an audit would have had rho 0.013. At a constant 40%, it would have taken 0.15 from a batch of an earlier release. So it costs 0.045, within 12% and 40%.

## What it costs

- The audit that the exchange can insist on has rho 0.019 instead of 0.030, so a table must be about 1.26 times as large before a low reported budget is no excuse.
  After one more generation the guaranteed budget is nothing, where it took two.
- Old rows enter a second generation with weight 0.40 instead of 0.63, and pilots that restart after a large erasure have rho 0.064 instead of 0.16. The calibration's histories still assume the latter.
- A first count of under 400 patients has rho 0.045 instead of 0.067. Paying the difference from the pilot share would have cost the first pilots 3%.
- A mixture that a restart interrupts is repeated at rho 0.035 instead of 0.158.

## Both schemas at once

A node still lists under one schema. The ledger, the catalogue and presence key a listing by its seller, and so do audits and credit. The node's side would need no new accounting:
a segment and a session would name their schema, `buffered_cost` would include the other schema's live answer, and the reserve would be released when the second row files are written.

## Earlier releases

A stored pilot records for how many generations its seller must afford an audit, from a remainder of 0.372. Cutting that to 0.106 would void honest payments after an append.
So piloted batches keep the pilot share of 63%, and reserve only the unspent training share beyond 3.2%, which is at most 0.174. Their second sketch still has rho 0.125 unless jobs have spent over about 0.12.
