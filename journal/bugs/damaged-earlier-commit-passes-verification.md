# A damaged earlier commit passed `verify-backup`

**Found by** an independent model tester of the recovery tools.

**How it showed.** One bit changed in an old commit. `verify-backup` exited with 0, and `restore --until` silently loaded the state before it, without
a confirmed deposit.

**Cause.** The verification read only the last state and the other commits' names. The search for a time skips unreadable commits.

**Fix.** `verify-backup` reads every commit, checks their chain, and reads each object that any of them needs, once. A lost object of an earlier state
had passed too. `restore --until` still loads the last readable state, because that is the remedy for a damaged archive. If the next commit is
unreadable, its time is unknown, so the command names it and exits with 1.

**Test.** `test_damaged_earlier_commit_is_reported` and `test_lost_object_of_an_earlier_state_is_reported`.

**Cost.** `verify-backup` takes time in proportion to the archive's whole history, and keeps 8 bytes of each object's digest in a set; not timed. It
keeps failing for an archive whose earlier states are damaged.
