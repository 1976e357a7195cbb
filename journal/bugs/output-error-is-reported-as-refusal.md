# `pay` exited with 1 after paying, if its output could not be written

**Found by** an independent model tester of the clients.

**How it showed.** A traceback and status 1, or status 120, on a full disk. `download` also replaced a FIFO.

**Cause.** An `OSError` without a file name escaped, and buffered output failed only at the interpreter's exit. A rename replaces any
target.

**Fix.** Each command flushes its output, and such an error is `outcome_unknown`. A special file is refused.

**Test.** `tests/cli/test_output_errors.py`.

**Cost.** A command that only reads also exits with 4 then, as does one whose pipe is closed early.
