# Review of the clinic's node, the console and the changed tests

A model that wrote none of this code repeated the reported faults of release 0.1.0 on two nodes and three
replicas, through the commands, the SDK and Chromium at 1,100 and 360 pixels. "Test" marks what it
checked only through the suite's own test.

## Appends and erasures

| Steps | Result |
| --- | --- |
| 40,000 rows; three erasures and seven commits | The quote stayed +8.8 (7.2 to 10.4), at one price |
| 22 weekly files of 500 rows | Always listed. +8.7 with the second segment |
| A `pat_id` column, a cumulative export, a corrected ID; `erase --patient` | Erased. **Fixed:** `add` ignored `pat_id` without a warning |
| `retire` during `commit`, `erase`, restart | No file of the enrollment remained. The test covers three exact stages |
| Erase a patient, undo its batch, add it again | Stays erased |
| The same rows as NPZ and with six decimals | Recognized by `add` and `erase` |
| Pay just after `erase`, three times | `commitment_replaced`, and no mark. A named lockout: test |
| A copied node on another gateway; `pause` and `approve` | The payment was voided. Both nodes and the operator saw the copy after about 10 s |
| 380 positives among 7,889 rows, with 8 records a patient | Refused before spending |
| `secrets.py` beside the configuration | Not run |
| `erase --batch 1` | The exchange shows the command's budget. **Fixed:** the plan showed the erased batch's epsilon |
| A proxy password with `#` | Works, and is in no log |

Reading the code found four more faults, each now with a test:

- `erase --record-id` before an export that gave a stored record that ID left the record stored and listed.
- A batch that the plan left out still decided the sketch's rho by its noisy size. That size was drawn again after
  each `add`, and never charged.
- A batch's noisy size counted the records of patients whose budget had been withdrawn.
- `add` could end a segment, by linking erased patients, and said nothing.

[seller-segments.md](seller-segments.md#the-erasure-limit) has the changes to the erasure limit and its report.

## Connections and pages

| Requirement | Result |
| --- | --- |
| A proxy from `proxy_url`; from `join`, a partial file or `HTTPS_PROXY` | Holds; test. The environment's proxy is never used for loopback |
| `NO_PROXY` with `fd00::/8` | Holds |
| A refusal names its cause and remedy, also in `status` | Holds for a revoked key and a stopped proxy. Expired certificate and fast clock: test |
| An old node is told to upgrade, and keeps its listing | Holds with a real 0.1.0 node and store: the same ID, pilots and epsilon, no mark, then a sale and an erasure. **Fixed:** its `join` printed only HTTP 403, and now prints 426 |
| An unknown heartbeat field | Test |
| True version ranges, with the lowest in CI; no patched `create_server` | Read, not run |
| Windows; the clinic's platforms | Simulated by a test only; stated |
| Certificate lifetime and warning; TLS 1.2 | Test; refused |
| Extra columns are named and can be excluded | Holds. **Fixed:** the console advised a command-line option |
| 225,000 rows; a group of 230 characters; `--max-dimension 384` | Each is refused with its limit. **Fixed:** the first two named no table, and one read "Groups[0]" |
| A refused or voided payment names the seller and cause, and offers a quote | Holds |
| Distinct quote states; tasks named; refunds and holds in lists | Holds |
| One name for a clinic | **Fixed** in the journal and the action log |
| Budget in units; no silent search | Test |
| An error keeps the form; ".5"; amounts on a phone | Holds on 18 pages. A comparison of three quotes scrolls sideways. **Fixed:** a checkbox lay apart from its label |
| Comparison; class and subgroup gains in `print(quote)` | Holds |
| A killed node; "resume"; paused and offline; a paused seller's open quotes | Holds for the operator. A buyer sees one reason for each seller |
| Search; balance, split and journal amounts | Holds |
| A failed audit is explained; Uphold can be undone | Holds. **Fixed:** a clinic whose last segment had ended read "Retired" |
| A double click; unknown addresses | Holds |
| A suspended party signs out; paging | Test |

`join` wrote absolute paths, so commands in a copied directory acted on the original. They are now relative.

## Tests that changed since 0.1.0

| Change | Verdict |
| --- | --- |
| Presence: a silent node's timeout is tripled | By design, so that sellers stay offered while they fail over. The margin is still 5% |
| Gateway: the test that a node without the store disconnects its sellers is deleted | By design. Two tests replace it, one for each case |
| Seller's reconnection: both backoff bounds doubled | By design: a delay now separates rounds over all gateways, not attempts |
| Gateway's reconnection: 32 idle clients instead of twice the backlog | As strict: four times the patched limit, and it now checks eviction |
| Outcome audits: 30,000 to 70,000 rows | **Weaker**, and unnecessary: the cheat's extra loss at 30,000 fell from 0.96 to 0.54 points, and still passes. Both sizes now run |
| Delivered gain: MLP tolerance 1.0 | That of 0.1.0. The logistic tolerance had **doubled** to 0.1, and is restored |
| Priced gain over 0.8 of its margin; padding may earn 1.1 times | **Weaker**, and unnecessary. Restored to 0.11 points and 1.0 |
| Checker: a refund follows the delivery's own `free_gain` | **Weaker**: a false figure passed. It must now be the quote's, unless another purchase overlapped |
| Checker: `commitment_replaced` during an erasure; `already_purchased`; `second_node` | By design. The first two have their own rules and negative tests |
| Fault workload: a quarter of tasks are MLPs, not half; erasures and appends replace reissues | Justified: purchases now need new tasks |
| Fault schedule on separate machines: one fault at a time, with gaps of 10 to 75 s | Right for latency by fault, but **weaker** for the promises: node and seller faults used to overlap replica faults. `inject --overlap` restores that |
| An abandoned seed is no failed audit; a reissue does not wait for an audit | By design, since an erasure causes both. A limit on manifests is tested instead |
| Duplicate verdict: jitter 0.02 to 0.05 | Closer copies can now be dropped as one record. The larger jitter is harder to detect |
| Accuracy: a corpus market instead of seed 110 | The same bounds, but that market is not held out from the calibration |
| Failover: two tests reordered | For speed. The earlier order passes too |
| The SDK's probes and certificates; gradient sensitivity | Moved, with more cases |
| Joint pilots, the scaling law, the panel, the projection terms and the old calibration | Deleted with their code. A new test checks that an interval widens outside the fitted range |
