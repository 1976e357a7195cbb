# Two suspicions about the store that no longer apply

**Found by** an independent model that read release 0.2.0. Both were checked against the code and the model, and not with real processes.

**A reused election term makes the driver reject the new primary.** An old disk had forgotten its vote, and could vote twice in one term.
Each starter now stores [the highest term of any participant](old-disk-elects-excluded-replica.md), and one of a term's two voters has an intact disk. The invariant `unique_term` of
`testing/recovery_model.py` checks it. After `force-recovery`, a term can recur; a node that then rejects the primary gives no wrong
answer, and the manual requires its restart.

**A replica that is too stale, or that does not crash, reaches [the loss after a quarantine](quarantined-disk-elects-excluded-replica.md).**
Both causes of a quarantine run one function, and the fence is stored after it in either case. The model lets any step be omitted, so it covers
the runs without a crash. It quarantines only damaged files, though. A quarantine of intact ones
[did lose a spooled quote](quarantine-loses-spooled-quote.md).

The other suspicions were bugs: [the `KeyError`](journal-statistics-key-error.md), [misjudged crashes](crash-cause-misjudged.md),
[repeated elections](minority-of-nodes-deposes-primary.md), [`voting` too early](old-disk-in-read-quorum.md) and
[a node that was not restarted](node-resumes-on-lost-catalogue.md).

## The operator's suspicions

Each has its own entry.

| Suspicion | Result |
| --- | --- |
| A relative SQLite `path` restores into the working directory | [Fixed](relative-store-path.md) |
| `cluster up` on a copy changes the original; `replica provision` resets its settings; `download` replaces a link | [Fixed](local-cluster-and-provisioning.md) |
| A payment whose task was lost stays held | [Fixed](lost-task-keeps-payment-held.md) |
| A held payment is voided if its clinic upgrades 40 s late | [Fixed](upgrade-delays-buyers.md) |
| A payment's `rate_limited` is not stored for its key | [Intended](ineffective-party-updates.md): the SDK retries it with that key |
