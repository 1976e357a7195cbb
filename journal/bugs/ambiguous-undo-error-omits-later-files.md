# The error for an ambiguous undo omitted that `--committed` erases later files' records

**Found by** an independent model tester of the fix for [an erasure before the first connection](batch-erasure-before-first-connection.md).

**Symptom.** A backup contained an undone mislabeled file and its corrected replacement. After a restore, `commit` failed with an error that
named only the former and offered `erase --committed` first. That command destroyed all 7,994 corrected records.

**Cause.** The error did not say which option applies when, or that `--committed` also erases stored copies.

**Fix.** It now says both, offers `--uncommitted` first, and names `--dry-run`.

**Test.** `test_ambiguity_error_describes_the_effect_of_each_option`.

**Limits.** The refusal remains, and costs one command. A checkpoint contains batch IDs, spending and counters but nothing that identifies records,
so it cannot prove which file was committed. A wrong `--committed` still destroys the copies.
