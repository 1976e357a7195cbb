# A detected copy was sold

**Found by.** Independent model testers of the estimates and of access control.

**Symptom.** A copy was sold whenever a request lacked its original, for example during a pause. A seller that had
joined earlier could list a copy, and made the original a `duplicate`.

**Cause.** Copies were excluded only among a request's sellers, and the original was the seller with the earliest first
listing.

**Fix.** A copy is excluded while its original is listed. Tables are ordered by the enrollment of the segment that
completes their oldest third. The oldest segment would favor a copier that keeps a small old table. The median would
displace an original that has doubled, which the clone test still matches.

**Test.** `test_copy_is_not_sold_by_a_request_without_its_original` and
`tests/exchange/market/test_enrollment_order.py`.

**Cost.** A false detection now excludes a clinic from every quote. An original that withdraws its rows and enrolls them
again becomes the later table. No format changed: the order is that of the evidence log.
