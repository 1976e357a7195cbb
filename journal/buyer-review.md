# Review of uploads, solvers, searches and image embedding

A reviewer who wrote none of this code read it, and then used it on one node with SQLite and 43 synthetic sellers, without waiting for pilots.

## Fixed, each with a test that failed before

- A label row such as `validation/images/7.png` silently labelled the different file `images/7.png`. It now fails if that path exists on the machine.
- A grey DICOM image with a negative `RescaleSlope` and a window was inverted.
- An 8-bit DICOM image with the identity rescaling was stretched, and the same image without it was not.
- Empty rescaling attributes or an empty `VOILUTFunction` made a DICOM file unreadable.
- A sheet with both `c.png` and `visit/c.png` was refused as ambiguous.
- A score of 67.3 did not meet `target_score=100 * 0.673`, or 67.3 as float32.
- A seller with only the class that the buyer and all other sellers lack was never sold, although it led the screening with 7.4 points. Neither the cap nor the shortlist
  was the cause. The fusion centers a seller's logits on its own classes, which erases a single one. It is now compared with the reference set's other classes:
  with 10 reference rows a class, a pair's margin in AUROC rose from 1.9 to 3.3 points. With 100 it stays 0.3, because the free model already has that class.

## Open

- **The logistic baseline.** Of 280 fits (14 kinds of table, 2 or 5 classes, `C` from 1e-8 to 1e8, with and without class weights), 254 were within
  0.5 points of scikit-learn. 19 others had balanced weights and `C=1e-8`, and differed by up to 43 points. That starts at `C=1e-5`, where the default
  solver stops early: 48 of 48 fits agreed with `newton-cholesky` at `tol=1e-14`. The last 7 had `C` of 1,000 or more, and differed by up to 2.1.

## No fault found

| Area | Tried |
| --- | --- |
| Uploads | 12 dtypes, byte orders and layouts gave one task ID. Inline and chunked requests agreed. Other labels gave another baseline. Cached networks gave the figures of a new task. Identical chunks were accepted |
| Refusals | float16 overflow, overlap across dtypes, truncated and repeated chunks, a wrong dtype, another buyer's hashes |
| Expiry | A chunk of one sold and two expired tasks stayed. An unsold one was purged and uploaded again |
| Rankings | For four metrics, the first three sellers were those of the exact ranking. 5 of 140 approximate intervals missed the exact estimate, all for sensitivity |
| Searches | Budgets and exclusions held. All 92 points of four price curves equalled their target quotes and named quotes |
| Simulations | Four tasks with label groups, class weights or optimized weighting. For the two with trees, baselines equalled scikit-learn's, and intervals held the gain of equally weighted pooling |

Not run: storage quotas, minimum prices, a sale with minimum gains, and a program of release 0.3.0. Resuming, EXIF and another encoder's output were only read, beside their existing tests.
