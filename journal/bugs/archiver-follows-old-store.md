# The archiver kept following a SQLite file after the move to replicas

**Found by** an independent model tester of the recovery tools.

**How it showed.** After the documented move, the running archiver logged no error and archived nothing. A later restore lacked a confirmed withdrawal.

**Cause.** It read its configuration once, and the old file stayed readable.

**Fix.** It reads the file every second, and starts again when the stores differ. That also covers an added buyer store. If its copy of the file is not updated, the
nodes see no progress, and [confirm nothing on the archive](restore-undoes-confirmed-withdrawal.md).

**Test.** `test_archiver_follows_its_configuration_to_a_new_store`.

**Cost.** One read of a small file a second.
