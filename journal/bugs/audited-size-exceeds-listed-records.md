# The audited size exceeded the listed records

**Found by** an independent model tester of the console.

**How it showed.** After 900 erasures, the console showed 19,644 audited rows of 19,004, and nothing there showed that the erasure had arrived.

**Cause.** A class's erased rows are counted only past a private threshold, and the size assumed that none were uncounted. The catalogue also rounded to the
nearest two digits, which showed 19,644 as 20,000.

**Fix.** Once a segment has an update, the size that is shown omits each class's threshold. The class's count margin covers the threshold's noise. The
catalogue rounds down. An exact count is no option, since it would reveal the class of one erased record.

**Tests.** `test_audited_size_is_a_lower_bound_after_a_small_erasure`, `test_catalogue_rounds_the_audited_size_down`.

**Cost.** The first erasure lowers the shown size by 5%, or by about 130 rows a class, which is half of a table with 300 rows a class. Prices, pilots and
audits read the credited size, as before, and a seller's status now has both. A commitment's entry has an optional field, which 0.4.0 ignores. For one that 0.4.0 wrote, a node reads the segments' versions once, when it first shows the size
(`test_audited_size_is_a_lower_bound_after_an_erasure_under_0_4_0`).
