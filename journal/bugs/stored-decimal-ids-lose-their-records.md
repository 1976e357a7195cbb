# A Parquet file no longer named the records that it had added

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** Release 0.4.0 added a file with decimal IDs. After the upgrade, `erase --records` of the same file erased 0 of 5 records, and
`correct-records` and `add` refused it.

**Cause.** [Decimal IDs lost their trailing zeros](decimal-ids-keep-scale.md), but the stored hashes have them.

**Fix.** The reader also returns a decimal column's former spelling, which applies where the index has it. Text IDs stay exact.

**Test.** `test_decimal_id_that_an_earlier_release_stored_with_its_scale_keeps_its_record`.

**Cost.** A second hash for each decimal ID; not timed.
