# The tutorial's first command needed pandas

**Found by** an independent model tester of the guides.

**How it showed.** `ModuleNotFoundError` after the tutorial's installation.

**Cause.** Only the development environment has pandas.

**Fix.** The script uses `csv`, with the same split.

**Test.** `test_split_needs_no_pandas`.

**Cost.** None.
