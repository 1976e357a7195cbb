# During the upgrade, a node of 0.4.0 can overstate a realized score

**Found by** an independent model tester of the operator's tools. It is open, and ends with the last old node's restart.

**How it shows.** A new node quotes a ranking metric with a weak penalty, and an old node delivers it. It reported 90.0 for a model of 83.9, which could also hide a due refund.

**Cause.** 0.4.0 [scores such a baseline too low](confident-rows-tie.md). It measures the gain over that score, and adds it to the quote's true baseline.

| Option | Why it was rejected |
| --- | --- |
| Score as 0.4.0 does until `finalize-upgrade` | Every such quote would keep a baseline that is up to 25 points too low, and its price |
| Give the quote a format that old nodes refuse | Old SDKs would refuse it too, and any node can take over a delivery |
| Correct the result at a new node | The old node has by then answered, and released the funds |

**Test.** None: it needs a process of 0.4.0.
