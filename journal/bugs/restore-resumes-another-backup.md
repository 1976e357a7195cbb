# An interrupted restore resumed with another backup

**Found by.** A lead of an independent model tester, which a test then reproduced.

**Symptom.** After an interruption, `restore` accepted a second file with the same journal, and the store had the documents of both.

**Cause.** The marker of an incomplete restore named the journal's hash. Tasks, quotes, revocations and evidence change without a journal entry.

**Fix.** The marker names the file's checksum, and another file is refused with that cause.

**Test.** `test_interrupted_restore_blocks_ledger_and_resumes`.

**Cost.** None.
