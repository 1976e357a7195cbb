# An upload that may have been stored was refunded

**Found by** an independent model tester, by reading. It was shown in a test, and not on real processes.

**How it showed.** After `outcome_unknown`, a buyer at its limit of uploaded bytes could upload as much other content. Each such write that did commit exceeded the limit.

**Cause.** [The refund of a failed write](refused-uploads-use-quota.md) did not distinguish a refusal from an unknown outcome or a cancellation.

**Fix.** Only a refusal is refunded. Otherwise the charge stays with that chunk or task, and a repeat of it is free. Charging each repeat would bring back the earlier bug.

**Test.** `test_upload_with_an_unknown_outcome_is_charged_once`.

**Cost.** The node remembers up to 65,536 such writes in memory. If the write did not commit, a repeat at another node or after a restart is charged again.
