# Second photographs turned off the check for rounded exports

**Found by** an independent model tester of the clients.

**How it showed.** Of 3,000 stored rows, 900 were pairs of photographs of one lesion. The same rows at 4 bits under new IDs were stored with a second budget.

**Cause.** [The check](rounded-export-gets-new-budget.md) compares the file with stored control rows. It counted a control's own second photograph as a match by chance, so that from a share of a quarter no file could be refused. Also, a copy of one of several nearly identical frames is as near to the others, so it had no isolated neighbor.

**Fix.** A control is compared with no row of its patient. A second comparison takes a row's distance to the nearest other patient instead of the second nearest record. Its matches must have 8 different patients, so that one stored patient of a distant site refuses nothing.

**Tests.** `test_coarse_export_is_refused_if_patients_have_second_photographs`, and the two tests after it.

**Cost.** The search runs twice if a patient has several records. The open refusal for eight or more distant sites now also applies if one patient of each is stored.

**Without patient IDs,** another model tester showed, the pairs still counted as chance. The least share of copies is now at most halfway between the chance share and 1.
That refuses the export with 900, 1,800 or 3,000 paired rows of 3,000, and none of 3,000 simulated files of new patients that vary in 1 to 8 directions.
The test is `test_coarse_export_is_refused_if_second_photographs_have_no_patients`. A file that consists mostly of second photographs of such records needs `--distinct-ids`.

**Open.** With 20 stored patients of 12 frames each, a file with a third of copies passes, because the allowance for few independent controls requires a share of 8 divided by the patient count.
Counting the controls' rows instead refused that file, but also 15 of 1,000 simulated files of new patients, so it was not kept.
The test is `test_file_with_a_third_of_coarse_copies_is_refused_with_20_stored_patients`. Without patient IDs, a copy of one of many nearly identical frames has no isolated neighbor, and passes too.
