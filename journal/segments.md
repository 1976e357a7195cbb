# Listings as lists of segments

## Problem

In release 0.1.0 every `commit` sketched and piloted the whole table again from a shrinking budget.
Three erasures turned a true gain of 4.2 points into a quote of -4.4, and the seventh delisted the clinic.

## Appends

Prototype figures, computed for 40,000 rows plus 500 a week. The ratio is the noise deviation of the
largest class's mean over a fresh enrollment's, at its worst in five years.

| New segment | Noise terms in year 5 | Ratio | Rarest class listed |
| --- | --- | --- | --- |
| Weekly | 261 | 11.4 | 24% |
| Binary tree of merged segments | 3 | 4.5 | 99% |
| Quarterly | 21 | 3.3 | 41% |
| Yearly | 6 | 1.9 | 100% |
| **At 25% growth** | 7 | 2.2 | 91% |

The tree divides the budget among its levels. Only the growth rule bounds the segment count at any
rate of arrival. The added noise [did not move the price](pilot-continuation.md); old pilots did.

## Erasure

Recommitting only the changed block would show the erased row's class, and keeping the blinding key
would let the disk recover the row. So an update blinds every column again, and proves that few rows
changed. Two uses of the existing sum-of-squares proof suffice, because a square root of -1 turns a
product into a sum of two squares. The prover derives the new commitments from the old ones, with one
fixed-base multiplication a column.

A test found a gap in that shortcut: the proof opens only differences, so it also verified under a wrong
old key, and gave a version that nobody could open. The prover now opens one column first.

## Protocol

| Question | Rejected | Chosen |
| --- | --- | --- |
| Requests | One each for append, update, reissue and retirement, with IDs that both sides derive. An offline erasure and a pending append then fork the chain of IDs | The seller declares its list, by compare-and-swap, and treats the ID as opaque |
| Pilots | Renaming each result to the newest ID, which cannot express a withdrawal | A pilot names its segments, and counts while all of them are listed |
| A pending audit | Refusing a new commitment until it is answered. After an erasure it never can be | The seed passes to the successor |
| The audit's columns | Drawing them from the version ID. A seller that knows the seed could then blind again until it liked the sample | Drawing them from the segment ID |
| An abandoned manifest | A failed audit. Two restarts during `commit`, years apart, would lock out an honest clinic | One of 32 lifetime manifests |
| Rho of appended segments | One value for all, which excludes a batch with more rows a patient | At least 1/20 of the listing's highest |
| A copied segment | Refusing the listing, which a false positive would make permanent | Listing it without size or weight |

A delisting did not raise the listing's version, so a request that a paused node had already checked could
undo a retirement. Now every change raises it.

## Overlapping segments

Four segments, each of jittered copies of another quarter of the first, earned 1.59 times the honest twin. Copies
multiply a pilot's signal and not its noise, so the delivered model really is better.

| Attempt | Result |
| --- | --- |
| **Run the clone test on each run of consecutive segments, and drop the pilots that trained on a copy** | Kept. That cheat earns what its twin does. Random quarters mostly evade it, and padding inside one segment always does |
| A duplicate test on coarser cells | Rejected; see below |
| Give honest pilots the same jitter | 73.2% accuracy against 73.5%, at 20,000 rows |
| Give them a larger seller's plan: twice the step, or twice the clip norm | 73.3% and 73.4%. Without noise the same plan reaches 74.0%, and three times the step 75.2%. So longer steps pay only with less noise |
| Whiten the errors before clipping | 73.7%, but a pilot with a fifth of the noise also rises, from 75.3% to 75.7% |
| An effective sample size from the sketch, and lower prices for large tables | See [pricing.md](pricing.md) |

The duplicate test measures the mean number of rows in a row's cell. Prototype figures, for the largest class:

| Deviation of the projections | 81 (in use) | 40 | 30 | 25 |
| --- | --- | --- | --- | --- |
| `dermatology`: 20,000 rows, padded to 100,000 | 1.0 | 1.4 | 2.2 | 4.3 |
| `dermatology`: 100,000 honest rows | 1.0 | 1.0 | 1.3 | 4.8 |
| `teacher`: 100,000 honest rows | 1.0 | 1.8 | 20 | 104 |
| Six real sellers of 22,000 to 31,000 rows, at most | 1.0 | 1.1 | 2.3 | 8.7 |

No cell size separates the padded table from every honest one, and the private verdict cannot enforce less than about 4.

## Spare rows

Eight copied records passed enrollment with noisy counts of 4,056, because spare rows are outside the
duplicate test. Class weights are now the tested counts. The clone test keeps the noisy counts: tested
counts overstate a small class's sampling variance, which makes independent tables look like copies.
