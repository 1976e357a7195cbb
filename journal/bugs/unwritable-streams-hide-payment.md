# `pay` exited with 1 after paying, if stderr was full too or stdout was closed

**Found by** an independent model tester of the clients' fixes.

**How it showed.** `lattice buyer pay Q > log 2>&1` on a full disk exited with 1 or 120 after the payment. With `>&-`, every command ended in
an `AttributeError` and status 1, which the first fix of output errors had introduced.

**Cause.** The error's own message could not be written, and `sys.stdout` is `None` without a descriptor.

**Fix.** `print_error` ignores a failed write, and an absent stdout is not flushed.

**Test.** `test_unwritable_streams_are_no_refusal`.

**Cost.** None.
