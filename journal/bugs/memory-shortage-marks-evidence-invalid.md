# A shortage of memory marked an honest seller's evidence invalid

**Found by.** An independent model tester of nodes under faults.

**How it showed.** After 8 s without worker memory, quotes omitted a seller as `evidence_invalid` for a minute, and a request for
it alone got a final refusal.

**Cause.** A crashed build left the same empty profile as evidence that cannot be valued, and was repeated after a fixed 60 s.

**Fix.** Such a seller is `evidence_pending`, and the refusal is one that clients retry. The delay starts at 2 s and grows to 60
s.

**Test.** `test_a_profile_that_crashes_workers_is_omitted_and_retried`, which had expected `evidence_invalid`.

**Cost.** A profile that always crashes loses about ten workers more in its first two minutes. Not timed.
