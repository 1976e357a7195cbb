# During the upgrade, a node of 0.4.0 confirms transfers that the archive lacks

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the archiver down, such a node confirmed a deposit and a withdrawal. After the store's loss, `restore` and `verify` exited with 0 without them.

**Cause.** It is the bug that 0.5.0 fixes, in the released code: that node keeps no copy of a transfer, and does not refuse one. The upgrade restarts the archiver, which makes a stall likelier.

**Fix.** None is possible in that node, but the journal has the transfer. Until `finalize-upgrade`, and while the archive lags by 2 s, each upgraded node reads the journal's end every 0.1 s and copies its transfers to `receipts/`.
With a real node of 0.4.0 and a dead archiver, the copy followed the confirmation by 0.09 s, and the restore had the deposit and the withdrawal.

**Test.** `test_restore_keeps_the_transfers_of_an_earlier_node`, in which a direct call of the ledger stands in for the old node. `test_running_node_copies_transfers_while_the_archive_lags` checks that a node starts the copier.

**Cost.** Ten scans a second for each node, only in that state. A withdrawal whose outcome was unknown is copied too.

**Open.** The transfer is lost if no upgraded node runs, or the store is lost before the copy. The test's second case is an expected failure, and the upgrade's steps still send transfers only to upgraded nodes.
