# After `force-recovery`, a node served without the writes on its own disk

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node confirmed a deposit and a payment on its copies while the archiver was down. Two disks were lost, and the guide was followed. The node then served
the balances without both, and the buyer withdrew what it had paid.

**Cause.** Only `restore` imported copies, and only those of its own machine. The other paths relied on an operator who knew of the stall, and the guide for two lost disks did not name the import.

**Fix.** `force-recovery` and a `restore` of the latest state store a random ID. A node that has not seen it imports its copies before it opens its ports, and repeats a refused one every 5 s.
Refusing to start was rejected: a lost deposit can only be repeated at a running node. Importing at every start was rejected too, because it would undo an `--until`.

With several nodes, the first can serve before a later one has imported. The guide therefore still imports all directories first.

**Tests.** `test_node_imports_its_copies_after_a_restore_on_another_machine`, `tests/ledger/test_startup_import.py`.

**Cost.** One read at each start. The first start after a recovery verifies all of the node's copies. Not timed.
