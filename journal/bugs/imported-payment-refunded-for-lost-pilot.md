# An imported payment was refunded for a pilot that the restore had lost

**Found by** an independent model tester of the imports.

**How it showed.** The archive had a listing, but neither its pilots nor their sale. After the restore the clinic had withdrawn its approval of `pilot`, or stayed
offline for over a day. The delivery failed, and the seller's whole price was refunded.

**Cause.** After [the wait for evidence](imported-payment-abandoned-before-evidence.md), each build raised `KeyError` for the missing pilot. Only `not_found` counted as a
lost input.

**Fix.** The fifth failure of an imported payment also ends it without a refund if a quoted commitment or pilot is missing, whatever the error. The buyer regains
its credit. `get_pilot_results` still raises `KeyError`, so that its other callers are unaffected.

**Test.** `test_lost_pilot_of_an_imported_payment_causes_no_refund`.

**Cost.** No format changes. The buyer gets no model, although the clinic may still have the pilots' copies: a node requests them only while pilots are approved.
A node of 0.4.0 still refunds such a payment.
