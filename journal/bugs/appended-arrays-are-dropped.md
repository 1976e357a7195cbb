# A file that was saved in batches lost all batches but one

**Found by** an independent model tester of the input readers.

**How it showed.** After three calls of `numpy.save` on one open file, `erase --records` destroyed 100 of 300 records and exited with 0. Concatenated NPZ and Parquet files lost rows too.

**Cause.** Each format describes one table, and its library ignores the other bytes.

**Fix.** An NPY array must end with its file, an NPZ archive must start with it, and a Parquet file must not contain the end of one followed by the start of another.

**Tests.** `test_file_of_several_saved_batches_is_refused` and the test after it.

**Cost.** A Parquet file is read once more. Not timed.
