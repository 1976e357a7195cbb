# A Parquet decimal ID kept its scale

**Found by** an independent model tester of the clinic's commands.

**How it showed.** The ID 903 of type decimal(38, 10) was stored as `903.0000000000`, so `erase --patient 903` was refused.

**Cause.** Decimals were formatted with their column's scale.

**Fix.** A decimal ID loses its trailing zeros, like a floating-point one. Text stays exact.

**Test.** `test_decimal_id_is_named_without_its_scale`.

**Cost.** None, since [stored IDs keep their spelling](stored-decimal-ids-lose-their-records.md).
