# A binary model of two label groups was scored as a model of the classes 0 and 1

**Found by** an independent model tester of the clients' fixes, which compared 8,517 inputs with release 0.4.0.

**How it showed.** With `label_groups={"malignant": [0, 2, 5], "benign": "*"}`, an estimator fitted on 0/1 targets got a signed AUROC of 19.9
for a true 80.1. So did its frame and its mapping. With a class list, 0.4.0 had refused these inputs, and the decoding of indices accepted them.
It also accepted a frame with default columns from a model of the list's names. Unnamed columns of a 0/1 model were inverted if the positive
group sorted first, as `melanoma` does before `other`.

**Cause.** `ScoreLabels` never listed the reading in which numbers or positions stand for the groups of a numeric target.

**Fix.** It lists the groups in sorted order, and with the positive one last: `positive_label`, or else the group without `*`. These readings
apply if the numbers run from 0 or 1, are as many as the groups, and do not cover the training labels. Default columns may also be the sorted
names. Readings that disagree are refused.

**Test.** `test_numbered_groups_are_not_read_as_classes` and the two tests after it.

**Cost.** Some inputs that were read correctly are refused, since another model gives the same input. Not timed.
