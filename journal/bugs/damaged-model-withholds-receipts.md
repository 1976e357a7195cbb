# A damaged model withheld its buyer's receipts

**Found by** an independent model tester of the nodes' copies.

**How it showed.** In a market without an archive, one damaged row of a model made `get_payment` and the buyer's whole list of payments fail with `internal_error`. Release 0.4.0 answered both.

**Cause.** A node reads the purchase and its model to copy them before it returns a receipt, and that read raised the damage.

**Fix.** The copy omits what is damaged. Only a request for the damaged row fails.

**Test.** `test_damaged_model_does_not_withhold_its_receipt`.

**Cost.** None.
