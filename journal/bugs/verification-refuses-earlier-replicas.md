# `ledger backup` and `verify` failed again on replicas of an earlier release

**Found by.** An independent model tester of the operator's tools.

**Symptom.** In step 2 of an upgrade, both exited with "no majority of store replicas has caught up" on a healthy set of 0.2.0.
The backup's file was complete.

**Cause.** The check of blobs, which was added after [the first fix](backup-refuses-earlier-replicas.md), read from any replica.
Such a read needs the marker that only upgraded supervisors write. The first fix's test had no blob.

**Fix.** The check uses ordinary reads, which the primary can answer.

**Test.** `test_blobs_are_verified_on_replicas_of_an_earlier_release`, with a blob of two chunks.

**Cost.** Not measured. The check of blobs can read each one from two replicas instead of one.
