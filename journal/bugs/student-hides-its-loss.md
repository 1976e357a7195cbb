# A delivered MLP lost more on new rows than its quote allowed

**Found by** the developers, in the measurements of deliveries, and by a model tester of [very rare classes](student-misses-rare-classes.md).

**How it showed.** With classes of 0.2% and 16 hidden units, 6 of 16 students lost 2 to 10 points more than the allowance. On three image sets, MLPs for buyers of 10,000 rows scored 0.7 points below the free alternative on average.

**Cause.** The allowance follows from a few validation rows a class: it was 4 to 21 points where every student lost 11 to 16. The delivery's check cannot correct it, because a student trains on the validation rows.

The 0.7 points are not a paid model's loss. One of the three tasks, on `plankton-resnet18-tail`, is 2.1 points below, which is all of the mean. Its quote sells nothing, but the benchmark delivers every mix.

| Model of that task | Validation accuracy | Test accuracy |
| --- | --- | --- |
| scikit-learn's best free fit, which is the benchmark's reference | 68.2 | 72.3 |
| Its second best | 67.5 | 70.7 |
| The exchange's free alternative | 67.8 | 70.6 |
| The fusion; its student | | 70.5; 70.2 |

So 1.7 points are one fit's lead on the test rows, and 0.3 are the student's loss. On Fashion-MNIST features of 128 and 512 dimensions, all 17 MLPs that were sold to buyers of 10,000 rows
beat the free alternative on 20,000 test rows: by 0.2 to 1.7 points, and by at most 0.3 less than was priced. Their students lost up to 0.9 points, often more than the allowance.

**Fix.** A delivery also estimates each student's loss, on synthetic rows whose labels follow the teacher's probabilities. It widens the student if 1.5 times that loss would
take it 1.5 points below the quoted gain, or below the free alternative. The estimate is of accuracy, so ranking metrics have no such check.

| Tasks | Loss on test rows | Estimate on synthetic rows | On the real rows (rejected) |
| --- | --- | --- | --- |
| Very rare classes, 16 units | 10.6 to 13.4 | 8.8 to 10.7 | 5.3 to 7.3 |
| Fashion-MNIST, 16 to 256 units | 0.1 to 1.1 | 0.2 to 1.4 | 0.1 to 0.7 |

None of the 16 students now exceeds its allowance. Twelve of those tasks had no part in choosing the constants.

**Test.** `test_distillation_allowance_covers_the_loss_with_very_rare_classes`.

**Cost.** More students are wider than the task's model: 9 of those 16 instead of 2, with 20 or 24 units. Each further width is one more training; not timed. Prices and formats do not change.
