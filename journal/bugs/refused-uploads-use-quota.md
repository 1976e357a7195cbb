# Refused uploads used up the buyer's quota

**Found by** an independent model tester of earlier leads.

**How it showed.** While a damaged row failed each chunk's write, the retries of one task of 26 MB used 4 GiB of quota
for 31 days.

**Cause.** Each attempt was charged, and a failed one was not refunded.

**Fix.** A failed write returns its bytes to the node's prepaid balance of that buyer, which needs no write to the
failing store.

**Test.** `test_refused_uploads_do_not_use_the_quota`.

**Cost.** The refund is local: another node cannot use it, and a restart forgets it. That loses at most the writes that
were in progress together. A write with an unknown outcome [stays charged](unknown-upload-is-refunded.md).
