# A correction of 15% of the labels locked an honest clinic

**Found by** an independent model tester of the fixes to the clinic's node.

**Symptom.** A clinic of 130,000 records moved one subtype of four classes, 30% of each, to other classes with
`correct-records`. Its pilots stayed on sale, its next outcome audit fell short of them, and it was locked.

**Cause.** A relabelled record counted like an erased one, of which a fifth keep the pilots. But the audit trains on its
new label. Erasing the same records, relabelling half as many, or relabelling 18% at random passed the audit.

**Fix.** The test of the table also passes once a twentieth of it has other labels or features. `correct-records` and
`replace-features` start that test in a clinic without patients too, whether or not they change a record.

I rejected excusing a shortfall after an erased count, because [a forger used that](cheats-escape-failed-audits.md), and
because the exchange sees no count of training-only records.

**Tests.** `test_correction_of_a_sixth_of_the_labels_outdates_the_pilots`, `tests/privacy/test_table_changes.py`.

**Cost.** A correction of 5 to 20% now costs a generation of pilots. A clinic without patients pays rho 0.0058 at its
first correction. Not timed.
