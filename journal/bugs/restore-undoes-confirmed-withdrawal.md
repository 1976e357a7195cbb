# A restore undid a confirmed withdrawal

**Found by** an independent model tester of the recovery tools.

**How it showed.** With default settings and a dead archiver, a withdrawal of 500,000 cents was confirmed after 5 s. The replicas were lost, `restore`
and `verify` exited with 0, and the same money was withdrawn again.

**Cause.** The handler discarded the result of its wait for the archive. Unlike a receipt, a transfer got no copy on the node. Deposits and the event
feed had the same mistake, and a receipt was issued even if writing its copy had failed.

**Fix.** `settlement/confirmations.py` decides every confirmation. A withdrawal needs the archive: it gets `outcome_unknown` if it was already recorded,
and is refused before it moves funds once the node knows of the stall. A deposit is confirmed on a copy of its journal entry in `receipts/`. The feed
ends before the first unarchived entry that moves funds. A copy that cannot be written refuses the confirmation.

The first design made deposits wait too, which needs no copy. But then no new buyer can start during an outage, and a lost receipt cannot be imported
without the deposit that paid for it. Copying only deposits was wrong for nodes that never wait: a restore would have added the deposits and left out
the withdrawals. Those nodes copy both.

**Test.** `test_withdrawal_waits_for_the_archive_and_a_deposit_is_copied`.

**Cost.** While the archive is stalled, there are no withdrawals and no new events of funds. An unarchived transfer costs one synchronized file, also
in a market without an archive (not timed). `receipts/` has a new kind of file, which release 0.4.0 ignores.
