# scikit-learn 1.10's `LogisticRegression()` was refused

**Found by** an independent model tester of the clients.

**How it showed.** A new installation on Python 3.12 or 3.13 gets that release, whose `C` defaults to `"deprecated"`.

**Cause.** The SDK knew only `C`, and no test ran with versions above the lock's.

**Fix.** It reads `alpha`, and knows the new solvers. `scripts/test-newest` runs the SDK's tests on Python 3.13 with a lock file of its own.
Its first version only warned if `python3.13` was missing. It now installs one from conda-forge, and builds nothing, so no later release changes it.

**Test.** `test_penalty_has_the_names_of_scikit_learn_1_10`, and that script.

**Cost.** One more environment in CI: 89 s on two cores, with its installation. Four workers took 200 s there, since each compiles the
libraries again.
