# `encoder_id` was ignored in named arrays

**Found by** an independent model tester of the SDK.

**How it showed.** Rows of another encoder were accepted as NPZ, structured NPY or a mapping, and refused as Parquet.

**Cause.** Only the Arrow reader reported that column.

**Fix.** All readers with names use `parse_encoder_ids`.

**Test.** `tests/datasets/test_encoder_arrays.py`.

**Cost.** That array is loaded whole. A pickled one must be excluded.
