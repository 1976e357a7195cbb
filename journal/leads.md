# Verdicts on the suspicions about 0.4.0

Independent model testers of 0.4.0 left 33 suspicions that they had not reproduced. Three other model testers judged each on `e1573311`.
"Read" means that the tester only read the code or the bug's entry, whose own test runs in the suite.

| Suspicion | Verdict | Check |
| --- | --- | --- |
| One dead buyer store aborts `backup` | [Fixed](bugs/dead-buyer-store-delays-the-archive.md) | Read |
| An emptied bucket starts a new archive | [Fixed](bugs/archive-restarts-under-mount-point.md) | Run on SeaweedFS |
| A clinic that joined after the restored state is locked out | [Fixed](bugs/restore-revives-join-token.md) | Run with clinics of 0.3.0 and 0.4.0 |
| An imported payment whose rows are lost is refunded | [Fixed](bugs/imported-payment-refunded-for-lost-rows.md) | Run only with the whole task lost |
| An unreadable `lost+found` aborts the passes over chunks | [Fixed](bugs/unreadable-directory-stops-chunk-repair.md) | Read |
| A repair never ends if the other holder stays away | [Fixed](bugs/second-holder-never-copies-to-store.md) | Read |
| A paused worker blocks deliveries | [Fixed](bugs/stopped-worker-blocks-payments.md). `/ready` stays at 200, and the worker is replaced | Run: 11 pauses of 7 to 14 s |
| A simulation on a busy node blames its rows | [Fixed](bugs/starved-simulation-blames-rows.md) | Read |
| A large step of the primary's clock stops writes | A bug, [since fixed](bugs/primary-with-early-clock-stops-writes.md) | Run, with controls |
| A forwarded quote ignores undecided directory entries | [Fixed](bugs/forwarded-quote-has-old-tariff.md) | Read |
| Healthy sellers are `audit_overdue` after paused workers | Not reproduced | Run: the same pauses |
| `publish-schema` conflicts on Python 3.13 | [Fixed](bugs/repeated-schema-conflicts-on-other-processor.md) | Read |
| Admissions share the gap of revoked keys | [Fixed](bugs/revoked-key-commits-late.md) | Read |
| A false peer relays training requests | [Fixed](bugs/seller-authority-certifies-node.md) | Read |
| Copying a node's directory overwrites its key ring | [Fixed](bugs/copied-directory-drops-revocations.md) | Read |
| A change of month breaks a key's limit | No bug | Run across midnight with a shifted clock |
| Stored training jobs survive `--withdraw` | [Fixed](bugs/withdrawn-batch-stays-on-sale.md) | Run without a job |
| Relabelled training-only rows leave wrong counts | [Fixed](bugs/relabelled-rows-keep-stored-counts.md) | Read |
| A lower ceiling skips the check of `--allow-partial` | [Fixed](bugs/lowered-ceiling-lists-partially.md) | Read |
| `replace-features` fails an audit | [Fixed](bugs/corrected-labels-lock-clinic.md) | Run on a table without outcome audits |
| A stored audit locks a reinstated clinic | [Fixed](bugs/reinstated-clinic-is-locked-again.md) | Read |
| A second process overwrites an erasure's count | Not reproduced: the other copies paused | Run once |
| `embed` deletes its checkpoint without a directory `fsync` | True, but the worst case is embedding again | Read |
| A 12-bit PNG is nearly black | No bug: PNG requires samples scaled to 16 bits | Run |
| A deleted image's row takes its copy in `#recycle` | [Fixed](bugs/embed-row-takes-other-file.md) | Read |
| A reused job keeps the first buyer's weights | True, but it sets no price, and is used only if it improves the model | Read |
| A job that ends early escapes the limit on attempts | [Fixed](bugs/paused-seller-repeats-job.md) | Read |
| A job's model scores 0.1 points below the model without one | Probably the noise of distillation, which follows the choice. The quoted gain is still checked | Read |
| A price curve ends below a plain search | [Fixed](bugs/budget-search-trails-price-curve.md) up to six sellers | Read |
| Decision scores pass through a softmax | [Fixed](bugs/logits-and-margins-pass-through-softmax.md) for estimators | Run |
| A group's total is counted twice | The [first fix](bugs/group-score-columns.md) missed rounded scores, which are since fixed | Run |
| `/v1/credits` ignores `limit` | [Fixed](bugs/list-and-event-cursors.md) | Run |
| An interrupted submission keeps simulating | [Fixed](bugs/interrupted-submission-keeps-simulating.md) | Read |
