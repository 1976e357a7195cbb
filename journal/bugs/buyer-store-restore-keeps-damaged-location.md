# A damaged chunk location blocked a buyer store's restore

**Found by** an independent model tester of the recovery tools.

**How it showed.** One changed bit in a `chunk-location/` row made `restore --buyer-store` fail at each repetition. Its marker then kept every buyer
off that store.

**Cause.** The restore had its own list of a buyer store's keys, which lacked `chunk-location/` and `upload-budget`. It kept the damaged row, and the
repair of tasks then read it. From a shared store's copy, it also omitted those rows.

**Fix.** `store/key_families.py` declares each key once. The lists of what is archived, restored and verified derive from it.

**Test.** `test_buyer_store_restore_replaces_any_damaged_row`. `test_every_archived_key_is_declared_for_its_store` fails for an undeclared key of a
running market.

**Cost.** None.
