# A readmission during a pause of a buyer store hid a paid quote

**Found by** an independent model tester of [the search for a surviving store](readmitted-buyer-leaves-surviving-store.md).

**How it showed.** The ledger's store had lost a buyer's admission, and its payment was imported. Its buyer store was paused for 4 s during the readmission, which succeeded. The paid quote was then `not_found`.

**Cause.** The admission omitted a store after 2 s, and a buyer's assignment never changes.

**Fix.** If the ledger has entries of the buyer and no responsive store has its documents, the admission needs an answer from every store.

**Test.** `test_buyer_with_imported_entries_is_not_readmitted_while_its_store_fails`.

**Cost.** Such a readmission fails while a buyer store is down. A first admission reads the buyer's statement once. A buyer without imported entries looks new, so its unsold tasks still need its store to answer within 2 s.
