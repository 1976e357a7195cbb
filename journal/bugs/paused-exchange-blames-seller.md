# A pause of the exchange was blamed on a running clinic

**Found by.** An independent model tester of request histories. Release 0.2.0 voids the payment too.

**Symptom.** After the only node was paused for 28 s, a held payment was voided as `audit_timeout`, and quotes called the
clinic `offline`.

**Cause.** The clinic had left the silent gateway. The audit made one attempt after the pause, before the clinic had
connected again, and a node waited for sellers only after a restart.

**Fix.** An outage of 5 s restarts the audit's timeout. For 5 s after a pause of over 15 s, a node answers `unavailable`,
which the SDK retries, instead of omitting an absent seller. An outage of the store does not count as such a pause, because
quotes continue without a primary.

**Test.** `test_pause_of_the_node_restarts_the_audit_timeout`, `test_absent_seller_is_not_called_offline_directly_after_a_long_pause`.

**Cost.** A dead seller's payment stays held for one audit timeout after an outage.
