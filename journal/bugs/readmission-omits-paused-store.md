# A readmission during a pause of a buyer store hid a paid quote

**Found by** an independent model tester of [the search for a surviving store](readmitted-buyer-leaves-surviving-store.md).

**How it showed.** The ledger's store had lost a buyer's admission, and its payment was imported. Its buyer store was paused for 4 s during the readmission, which succeeded. The paid quote was then `not_found`.

**Cause.** The admission omitted a store after 2 s, and a buyer's assignment never changes.

**Fix.** If the ledger has entries of the buyer and no responsive store has its documents, the admission needs an answer from every store.

**Test.** `test_buyer_with_imported_entries_is_not_readmitted_while_its_store_fails`.

**Cost.** Such a readmission fails while a buyer store is down. A first admission reads the buyer's statement once.

## A buyer without ledger entries still lost its unsold tasks

**Found by** the author of that fix. Such a buyer looks new, so its store was omitted after 2 s, and it was assigned to another for good.

**Fix.** A `force-recovery`, and a `restore` of the latest state, write a row that expires after 30 days, the default lifetime of a task. Until then, every first admission needs an answer from every store, unless one has the buyer's documents.

**Test.** `test_store_that_fails_stops_admissions_only_for_30_days_after_a_recovery`.

**Cost.** In those 30 days, a buyer that is really new is also refused while a buyer store is down. A first admission reads one more row. With a longer `task_lifetime_seconds`, a readmission after the 30 days still omits a silent store.
`test_late_readmission_finds_a_task_with_a_lifetime_of_60_days` is the expected failure. A row that never expires would end that, but every later admission would need all buyer stores. Deriving its expiry from the setting was not tried.
