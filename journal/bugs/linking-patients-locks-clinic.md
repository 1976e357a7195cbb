# Adding patient IDs locked an honest clinic

**Found by** an independent model tester of the clinic's commands.

**Symptom.** A clinic listed 240,000 records, and then added their IDs, 8 to a patient. Its next outcome audit delisted
it.

**Cause.** Training then sampled one record of each patient, but divided by the earlier number of units, from which the
exchange also planned. The pilot had an eighth of the planned signal.

**Fix.** A file that links stored records, and its undo, draw new noisy counts. A clear change replaces the count and
ends the running sessions.

I rejected training such a batch by record in audits: it would spend more of a patient's privacy after the clinic has
said who they are.

**Tests.** `test_linking_patients_lowers_the_reported_unit_count`.

**Cost.** Rho 0.0001 of each listed batch's pilot budget, from which the exchange learns that some ID was corrected. A
clinic that is then too small for an audit is not locked, but [sells only its sketch](empty-budget-waives-audit.md).
