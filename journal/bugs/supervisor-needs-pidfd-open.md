# A silent primary crashed a supervisor on some builds of Python

**Found by** an independent model tester, in a review of [the wait for a silent source](writes-stall-on-silent-holder.md). No release has it.

**How it showed.** The supervisors ran on Python 3.11 from conda-forge, and the primary was paused while a secondary chose its source. In 1 of 5 trials a supervisor
ended with `AttributeError`. The set then had no majority, and the write failed.

**Cause.** That build lacks `os.pidfd_open`, although the kernel has the call.

**Fix.** The supervisor calls it by number, as it does `pidfd_getfd`. A kernel without either gives `OSError`, which is logged.

**Test.** `test_shutdown_ends_only_the_requests_to_one_peer` removes the attribute. Where the system forbids `pidfd_getfd`, it is no longer skipped, and asserts the error and that
no connection ends. `test_write_commits_if_the_primary_goes_silent_while_a_source_is_chosen` then allows the documented 30 s more.

**Cost.** None.
