# A crash during a verdict lost a failed audit, or its lock

**Found by** an independent model tester of request histories, who killed the node between two writes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A seller failed two possession audits, but had no report and sold again | The delisting preceded the report, and a delisted seller was never challenged again | The pending audit first stores the failure. The payment's retry, or the seller's gateway, finishes it | `test_failure_outlasts_an_error_in_its_verdict` |
| A seller that failed on the operator's task stayed listed | The report preceded the delisting. With the seller offline, the payment was voided before it reread that verdict | A stalled or failing payment first delists its locked sellers | `test_lock_outlasts_an_error_after_its_verdict` |

**Cost.** One more write for a failed possession audit, and one more read for each seller of a voided or stalled payment; not timed. A pending audit has a new optional field, which nodes of 0.4.0 ignore.
