# Second photographs turned off the check for rounded exports

**Found by** an independent model tester of the clients.

**How it showed.** Of 3,000 stored rows, 900 were pairs of photographs of one lesion. The same rows at 4 bits under new IDs were stored with a second budget.

**Cause.** [The check](rounded-export-gets-new-budget.md) compares the file with stored control rows. It counted a control's own second photograph as a match by chance, so that from a share of a quarter no file could be refused. Also, a copy of one of several nearly identical frames is as near to the others, so it had no isolated neighbor.

**Fix.** A control is compared with no row of its patient. A second comparison takes a row's distance to the nearest other patient instead of the second nearest record. Its matches must have 8 different patients, so that one stored patient of a distant site refuses nothing.

**Tests.** `test_coarse_export_is_refused_if_patients_have_second_photographs`, and the two tests after it.

**Cost.** The search runs twice if a patient has several records. The open refusal for eight or more distant sites now also applies if one patient of each is stored.
