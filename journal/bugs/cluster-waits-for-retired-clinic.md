# `cluster up` waited for a clinic that had retired before its first listing

**Found by.** A model, as an unconfirmed lead.

**Symptom.** `cluster up` waited for its whole stall timeout, by default 15 minutes, and failed.

**Cause.** The exchange shows such a clinic as `admitted`, like one that is about to enroll.

**Fix.** After 2 s without progress, the command reads the pending clinics' own databases. It returns if none offers a listing.

**Test.** `test_up_does_not_wait_for_a_clinic_that_retired_before_its_first_listing`.

**Cost.** 2 s for each exchange node, in that case only.
