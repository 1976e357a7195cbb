# A restart undid a retirement that came before the initial file

**Found by.** Reading the node's recovery, and then a test with a real node.

**Symptom.** A clinic with `initial_data_file` retired before that file was added. Its next start added and listed it.

**Cause.** A node without records requests the initial listing at every start, and nothing told a retirement from a node that had never listed.

**Fix.** The listing records the retirement, until the next `commit`.

**Test.** `test_retirement_before_the_initial_file_outlasts_a_restart`.

**Regression.** An independent model tester of the clients found that this `commit` failed with `empty_dataset`, because its plan
needs records. So nothing undid the retirement. It now requests the initial listing, without a plan, as a first start does
(`test_commit_undoes_a_retirement_before_the_initial_file`). `--dry-run` still reports that the node has no records.

**Cost.** One optional field.
