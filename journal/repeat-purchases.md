# Repeated and later purchases

[Credit](credit.md) has replaced this design.

## Problem

A second quote for a purchased mix was charged in full for the same bytes, and a later model could be
worse than the one that the buyer owned. These choices were made by argument, not by measurement.
Several proved wrong, and were replaced: the [test for a resale and the refund of an overlap](bugs/purchased-seller-paid-again.md),
and the [lineage's hash](bugs/split-lineages.md).

## What is the same purchase

| Key | Why not |
| --- | --- |
| The task and the commitment IDs | A reissue, an append or an erasure changes the ID and keeps the evidence. Renaming a task changes its ID |
| The task and a hash of the evidence | Each continued pilot changes it, for no gain |
| The buyer and the sellers | A buyer that owns an MLP could never buy a logistic model, and its projects would interfere |
| **The lineage and the sellers, unless the quote was priced with the earlier payment in view** | Kept |

The ledger thus needs no notion of evidence. Whether a purchased seller has something new is a question
for the valuation, which measures it: one point over the owned model. That also closes a cheat. Without it,
a seller purchased cheaply on one task would be free on every task that builds on it.

The lineage first hashed the sums of the features' bits. The same rows, exported to CSV with six decimals, were then
charged 380.00 for a model worse than the owned one. It now hashes the row count and two ordinal statistics. Of 1,000
tables of 300 by 64, none changed its lineage at six decimals, and one each at three decimals and in float16. Two different
tables from one site and of one size collide 0.3% of the time, which acts as `builds_on`. One row less was a new lineage, until a [later fix](bugs/one-row-split-lineage.md).

## Quotes that do not know each other

Two quotes for different sellers may both be open. Refusing the second after the first is paid is simplest,
but breaks every program that collects quotes and then pays several. The second therefore settles. Its delivery
waits for the first, includes those sellers, and refunds the overlap. The first payment counts towards the
second's reserve. Waiving the reserve instead would let a cheap concurrent purchase cancel it.

## Payments of release 0.1.0

Their ledger rows name no task, so at first they had no lineage, and the format fixture's buyer could pay
3,670.00 for its seller and then buy it again. The stored purchase has the quote, and the retained task has the training rows,
so each node now indexes those payments before its first quote or payment. A marker that ends the migration after
one run would miss what old nodes sell during a rolling upgrade. A checkpoint in the journal does not.

## Left open

- A purchased seller that has left the market is not fused into later models. Its model is still the floor.
