# An import of transfers printed "No entries."

**Found by** an independent model tester of the fixes to restores.

**How it showed.** `import-receipts` applied a deposit from a node's directory, and printed only "No entries.". An operator could then repeat the deposit under a new key.

**Cause.** The result lists only payments.

**Fix.** `import-receipts` and `restore` print the number of imported transfers to standard error. The JSON output is unchanged.

**Test.** `test_import_counts_its_transfers`.

**Cost.** Two more reads for each transfer's copy.
