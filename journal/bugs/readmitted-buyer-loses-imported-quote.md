# A buyer that was admitted again lost its imported quote

**Found by** an independent model tester who followed the recovery guide in a market with a buyer store.

**How it showed.** A buyer was admitted and bought a model while the archiver was down. After the restore and the documented second admission, its sold quote was `not_found`. `verify`, `backup` and each later `restore` exited with 1.

**Cause.** The import writes the quote of an unknown buyer to the ledger's store. The admission then assigned the buyer to a buyer store.

**Fix.** A new buyer that has a quote in the ledger's store stays there.

**Test.** `test_buyer_that_is_admitted_after_its_import_keeps_its_sold_quote`.

**Cost.** With buyer stores, a buyer's first admission scans one key (not timed).
