# Columns with fractional or negative numbers were reordered

**Found by** an independent model tester of the clients.

**How it showed.** `band_0.1, band_0.11, ...` and `offset_-64, ...` were permuted, and a quote stated -10.6 points for +3.7.

**Cause.** The number was read from the normalized name, without its point or sign.

**Fix.** Such columns are matched by name. Sorting by value was rejected: `fc1.3, fc1.17` reads both ways, and a schema that an earlier release built
from such columns has the old order, which new files would silently contradict.

**Test.** `tests/datasets/test_column_numbers.py`.

**Cost.** They are refused under a schema without names.
