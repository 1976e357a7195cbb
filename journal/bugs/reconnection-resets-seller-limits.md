# Reconnecting reset a seller's rate limits

**Found by** an independent model tester of access and audits.

**Symptom.** A seller that reconnected after each refusal exceeded its 20 requests a second.

**Cause.** Each connection had new token buckets, also for frames and pings.

**Fix.** A gateway keeps them for each seller.

**Tests.** `test_reconnecting_does_not_reset_the_request_limit`.

**Cost.** Three buckets for each seller that has connected. Each node still has its own.
