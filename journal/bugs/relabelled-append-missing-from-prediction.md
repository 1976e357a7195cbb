# A quote ignored an append with permuted labels

**Found by** the developers, as a twin of [the missing appended classes](appended-classes-missing-from-prediction.md), in
simulation.

**Symptom.** A clinic with 15,000 records appended 35,000 whose labels were permuted. Until the next pilots had ended,
quotes predicted 13 to 33 points for a true -23 to -32, and sold the clinic. With the permutation in the first segment,
they predicted -28 to -38 for a true 7 to 21.

**Cause.** The teachers followed the earlier pilots for all listed rows.

**Fix.** A class counts as relabelled if the mean of its appended rows, less the offset that all classes share, is much
nearer to another class's earlier mean than to its own, beyond the privacy noise. The sketch's model then replaces the
pilot for it: the linear one once a tenth of the class is appended, and the MLP one at 30%. An MLP's interval widens
from a tenth.
An append of a single class has no shared offset. Subtracting one hid its relabelling, and cost 6 to 7 points of
prediction. The first quotes now predict -24 to -28, and 4 to 8.

**Test.** `tests/valuation/test_appended_classes.py`.

**Cost.** Until the next pilots end, such an MLP quote has an interval of up to ±50 points, and may sell nothing although
the earlier pilots would gain.

**Still open.** Random labels move no class's mean to another's, so they are not detected. With 80% of the rows
appended at random, MLP quotes were 4 to 9 points too high, and 4 of 5 intervals missed. Ignoring the pilots is worse: with
half of the rows at random, it predicts 7 points for a true 28, where they predict 34.
