# During the upgrade, a node of 0.4.0 confirms transfers that the archive lacks

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the archiver down, such a node confirmed a deposit and a withdrawal. After the store's loss, `restore` and `verify` exited with 0 without them.

**Cause.** It is the bug that 0.5.0 fixes, in the released code: that node keeps no copy of a transfer, and does not refuse one. The upgrade restarts the archiver, which makes a stall likelier.

**Fix.** None is possible in that node, and no other process learns of the transfer. The upgrade's steps now send transfers only to upgraded nodes, for which the tester's control passes.

**Cost.** None.
