# An import refused a refunded payment whose refund another node had spent

**Found by** an independent model reviewer of imports, with nodes in one process.

**How it showed.** Without the archive, one node confirmed a payment and its refund, and another a write that spent the refund. `restore` on the second node's machine imported that write first,
and so did that node's own start. `import-receipts` then refused the payment for its funds, and exited with 1.

**Cause.** The ledger held the whole price before it refunded any, and no entry may overdraw an account.

**Fix.** A payment whose delivery is known is held, settled, refunded and released in one transaction, and needs only its net price. The hold takes the rest from the external account, and the release returns it.
The amounts of the hold, the settlement and the refund remain the receipt's. Holding only the net price was rejected, because the verification of 0.4.0 compares those amounts.

**Test.** `test_refunded_payment_is_imported_after_another_node_has_spent_its_refund` and `test_refunded_receipt_needs_only_its_net_price`.

**Cost.** In that case the hold and the release have a posting of the external account. A node of 0.4.0 adds it to the amount of the event `delivery.finished`.
A refund that no node has confirmed is in no copy, so its payment still needs the whole price.
