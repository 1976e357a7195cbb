# Three late requests moved funds

**Found by** independent model testers of clients' histories, of the store and of access control.

**How it showed.** A hold that had expired during a node's downtime settled when the buyer repeated its request. A payment that was refused
with `forbidden` during a suspension debited the buyer when a copy arrived after the reactivation. A replaced API key paid, if its
headers preceded the replacement and its body followed 45 s later.

**Cause.** Each condition was checked before the step that it guards. Only a periodic sweep knew of expiry. Authentication refused a
suspended buyer before the ledger could store that refusal, and it ran only before the body was read.

**Fix.** `SettlePayment` voids an expired hold itself. A suspended buyer's payment is refused only after the ledger has stored the refusal
for its key; that needs a valid, unexpired quote of that buyer, which limits what a suspended party can write. The API and the console
authenticate again after reading a body. Reading the body first was rejected, because callers without a key could then occupy memory.

**Test.** `tests/ledger/test_hold_expiry.py` and `tests/system/test_operator_changes.py`.

**Cost.** Each HTTP request of a party that has a body makes one more check of the directory's log. Quotes on the WebSocket do not. This was not timed.
