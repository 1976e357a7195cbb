# Promises that the documents stated in two ways

An independent model reviewer listed 17 places where the documents of 0.4.0 disagreed. The stronger statement was to be made true where a fix is possible.

## The code now keeps the stronger one

- A simulation keeps its quote's sellers and price.
- A refused `erase` [changes nothing](bugs/refused-erasure-destroys-records.md).
- No node holds a root key, also after an upgrade.
- [`/metrics`](bugs/metrics-accept-revoked-key.md) accepts no key that a majority has not confirmed.
- A target and a minimum gain hold for the unrounded score.
- A payment or transfer that a slow archiver lacks has a copy on the node's disk, or is not confirmed.

## The stronger one is still broken

The README's known issues have all but the offline erasure, for which [no fix exists](bugs/machine-restore-undoes-pending-erasure.md).

- Padding with copies earns more than the honest table.
- An image with new IDs and a new embedding gets a second budget.
- A restore of a clinic's whole machine can undo an offline erasure.
- Unproven label counts reach the price cap after a large erasure.
- A delivered MLP can be [wider than the task's](bugs/delivered-mlp-is-wider.md).

## The weaker one is the design, and the other page now says so

| Subject | Why the code stays |
| --- | --- |
| A partial refund leaves each line's reserve | Without [it](reserve.md), a buyer can spoil the model, take the refund and repair the model |
| The console stores a session's key encrypted, and a repeated admission returns its secrets | Neither is readable from the store alone |
| The SDK asks for 8 exact ranking entries, and plain HTTP for all | Both were true, of different interfaces |
| Only a changed credit or a pending delivery outdates a quote | That refuses less than the guide said |
| The first compilation takes a minute or more | It depends on the machine |

Release 0.4.0 never offered to refund the reserve in a shortfall. Its buyer's guide had the words "refunds the difference" as the link to the table of refunds, which ends at `reserve_cents`.
Its list of guarantees said "refunded down to the reserve", each signed quote stated that amount, and `test_refund_is_the_undelivered_share_above_the_reserve` asserted it. A model without a margin is refunded in full, reserve included.

The founding description has federated pilots and a scaling law on distances. Each seller [trains its pilots alone](pilots.md), so that any mix can be priced without a new release, and distance is one input of [the estimator](estimator.md).
