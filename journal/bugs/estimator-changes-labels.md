# The delivered estimator changed labels

**Found by.** An independent model tester, from public reports of such bugs in other projects.

**Symptom.** The label `2_3` became 23, and booleans became strings, so no prediction matched.

**Cause.** `int` accepts underscores and other scripts' digits. Labels travel as text, and only integers were
converted back.

**Fix.** A name becomes an integer only if it is that integer's own spelling. The pair `True` and `False` becomes
booleans. A first version ignored letter case, and an independent model tester found that it converted the strings
`true` and `false`. The type itself is not uploaded, and adding it would change the IDs of existing tasks.

**Test.** `test_estimator_reproduces_the_network` in `tests/models/test_export.py`.

**Cost.** A buyer whose labels are the strings `True` and `False` now gets booleans, as one with numeric strings
already got integers.
