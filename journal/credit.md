# Credit instead of lineages

## Problem

[Lineages](repeat-purchases.md) inferred from a training set whether two tasks were the same project. A corrected row could start a new lineage
and charge again (104 of 16,000 corrections of a heavy-tailed table), unrelated small tables could share one, and a restored buyer store forgot them. Overlapping
quotes were repriced at delivery, which had its own series of bugs. What a buyer has paid a seller needs no inference: the ledger knows it.

## Honest sequences under both designs

`benchmarks/pricing/sequences.py` ran on release 0.3.0, and then on the same upgraded clusters, so both designs priced the same evidence.
The real market has Fashion-MNIST embeddings (4 sellers, 2 buyers), and the synthetic one is `dermatology` (5 sellers, 3 buyers).
The figures are sums over buyers, in currency units after refunds. Clinics earn exactly what buyers pay.

| Sequence | Real: lineages | Real: credit | Synthetic: lineages | Synthetic: credit |
| --- | --- | --- | --- | --- |
| One purchase of three sellers | 590 | 590 | 490 | 490 |
| The same purchase twice | 580 | 580 | 490 | 490 |
| A mix that grows to three sellers | 580 | 590 | 490 | 490 |
| Three sellers, each named alone | 580 | 1,210 | 490 | 490 |
| A second metric | 580 | 630 | 560 | 780 |
| Logistic regression, then an MLP | 1,310 | 730 | 2,100 | 1,610 |
| A search as the training set grows | 2,240 | 830 | 1,550 | 690 |
| Two unrelated tasks | 1,210 | 710 | 710 | 580 |
| All | 7,670 | 5,870 | 6,880 | 5,620 |

Clinics earn 18 to 23% less over these sequences, because they lose repeat revenue. Single clinics changed by -60% to +86%. The growing training set
did not pass `builds_on`, which would have lowered its earlier cost. In the synthetic market only one seller was sold alone for each task, so its third and fourth rows show nothing.

A buyer that names only the new seller now pays twice as much, for three separate models. Lineages added the purchased sellers implicitly, even after
a clinic had excluded the buyer. The guide now says to name them again, and a search does so when they help.

## The search for cheaper sequences

The first formula pooled the credit: `max(0, list(mix) - min(credit with P, list(P)))`, where P is the sellers with credit.
`benchmarks/pricing/credit_search.py` quotes every subset of the sellers for six honest tasks, and for up to two crafted ones of each of seven kinds. It draws 400 pairs of honest purchases,
and runs a beam search over up to two purchases between them, each paid in full or refunded to its reserve. A saving is a share of the second purchase's list price.

| Formula | Honest second purchase over its list price | Pairs that save over 5% | Largest saving |
| --- | --- | --- | --- |
| Pooled | 58%, 57% | 12.0%, 9.0% | 30%, 57% |
| With the first repair (seed 0) | 58%, 63% | 0%, 1.2% | 0%, 39% |
| **With both repairs** | 58%, 57% | 0%, 0% | 4%, 0% |
| Line by line | 64%, 62% | 0%, 0% | 0%, 0% |

Pairs are real, synthetic. The repairs were made on seed 0, and the other rows are from seed 1, which draws other pairs from the same price tables.
For a buyer without credit, no splitting, ordering or refund saved anything under any formula, because the discount never exceeds what was paid.

**A cheap purchase moved credit between sellers.** A buyer has 900 of credit with A, which adds 10 on this task, and wants B, which adds 495. After paying B 20 for a crafted
task, P is the whole mix, so A's credit pays for B. The first repair limits the sellers whose credit exceeds their list amount by their own list price. A limit on
that group alone fails, because A's credit then passes through a second member to a third seller. A limit on each member alone fails too, because
redundant sellers add up. So both apply. Limiting every subset would need 2^n valuations.

**Complementary sellers were paid twice.** I first kept the pooled limit unchanged. But a seller that is not sold alone has `list(P) = 0`, so its credit
did not count until the buyer paid the other sellers something. The second repair lets a group's credit count at least up to its list amounts in the mix.
Without that floor, the first repair would also have charged for an exact repeat.

Line by line cannot be beaten, but charges 160 for A and then both, where each costs 100 and both 120. The adopted formula costs honest buyers what the pooled one does.

**Still open:** a crafted task lowers the list price itself, as before, and can make a further seller's marginal price zero. The quota of free deliveries and the
task quota bound how often, and a [minimum price](../docs/concepts/prices.md#a-clinics-minimum-price) bounds the list amount but not the discount.

## Other decisions

- **Refunds are a share of the list price.** If A and B list at 120, credit covers 100 and the model is worth 100, a share of the price would refund 3 of the 20.
- **Two rows for each buyer.** A search needs all credits in one read, and a quote needs the primary while that row changes. The open payments, which change
  at every hold, are therefore in a second row that quotes do not read.
- **Credit counts from the settlement,** so a quote from during a delivery is still valid after it, unless there was a refund.
- **The migration derives credit from the payments** and raises the ledger's version last. Each write requires an unchanged head, so a crash, a paused node or a running
  node of the earlier release only causes a repetition. Stored task requests keep `builds_on`, because their bytes are the task's ID.
- **Cost.** With credit, an uncached valuation of four named sellers took 133 ms of CPU instead of 119, and a search 158 instead of 154. The ledger benchmark
  must now release each payment before its buyer's next one, so it does three commits instead of two: 228 payments a second instead of 457, in one run each.
- **The fault workload raises the tariff every second.** Otherwise nearly every payment after the first few would be of zero cents, and test no escrow.
