# Three mistakes after an unfinished outcome audit

**Found by.** Independent models that read the code. Each was reproduced with real nodes and a scripted seller, in one process.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A seller that ignored its audit pilot stayed quoted, and each payment was held and voided | Only a refusal withheld its pilots | They are withheld until that pilot has ended. Its gateway resumes it, so an honest seller needs no payment to recover |
| After a large erasure, every payment of a seller was audited for ever | Only the replaced pilot's own audit could clear its entry | Its successor's audit stands for it while that successor is sold. Deleting the entry would let a withdrawn append cancel an audit |
| A seller that could barely afford its audit failed it after a lost session | The repetition was planned from a budget that the first attempt had lowered by 12% | It is planned from the earlier budget if it would otherwise be too small |

**Test.** `tests/exchange/market/test_audit_interruptions.py`.

**Cost.** A seller that crashed during an audit sells only its sketch for the length of one pilot after it returns. A
repetition takes up to a third of the remaining pilot budget.
