# A readmitted buyer did not find its surviving store

**Found by** an independent model tester of imports.

**How it showed.** Two of the ledger's disks were lost while the archiver was down, and `force-recovery` lost a buyer's admission. Its buyer store survived.
The import reported the sold task as lost, and after its readmission the buyer got `not_found` for it.

**Cause.** Only the directory said which store a buyer has. An unknown buyer's documents were looked for in the ledger's store alone, and its admission chose the emptiest store.

**Fix.** An import and a new buyer's admission look for its tasks and quotes in every store.

**Tests.** `test_import_finds_the_surviving_store_of_a_buyer_whose_admission_is_lost`, `test_readmitted_buyer_gets_its_surviving_store_beside_a_silent_one`.

**Cost.** A first admission reads two keys from each store, and waits up to 2 s for a silent one. It then omits that store, because a dead store must not stop admissions, so the guide says to readmit while all of them run.
