# A quote that describes the delivered model

## Problem

A quote led with the gain of pooled training, which no buyer receives. One showed a melanoma recall of +16 beside its price,
and the delivered model had -1: the fusion keeps the validation set's class shares, and pooled training takes the sellers'.
Another showed a baseline of 28.4 to a buyer whose fitted pipeline scored 48.8, and offered it a model of 42.0.

## The interval of a class or subgroup

The options were compared on 1,263 figures of Fashion-MNIST and of the generator's `dermatology` and `imaging` families.
`imaging` was sealed for the estimator only afterwards; no error of a predicted gain on it entered this choice.

| Method | Coverage | Lowest of seven markets | Mean width |
| --- | --- | --- | --- |
| Wald, from the two models' paired rows | 93% | 88% | 16.6 |
| Newcombe, correlation 0 | 98% | 91% | 21.9 |
| **Newcombe, correlation 0.3** | 95% | 91% | 18.8 |
| Newcombe, correlation 0.5 | 91% | 85% | 16.5 |
| Newcombe, correlation measured against the free ensemble | 92% | 85% | 16.6 |

Wald's is narrower, but its width depends on the rows on which the models disagree. With `current_scores` the buyer chooses one
of the models, so each width would be a second query of the unsold one. Newcombe's needs only the rounded gain. The measured
correlation with the baseline was 0.39; 0.3 leaves room for a current model of another kind. With a random forest, 94% of the class intervals held.

The formula for a proportion was twice as wide as Wald's for a subgroup's AUROC, and held least often for sensitivity, whose
threshold also varies. Each now has its own variance.

A first version clipped an interval so that the current score plus the gain stayed within 0 and 100. That was wrong, because the
current model's score also changes on new rows. It held for 94% of both classes and subgroups on five unseen image sets, but only for
89% and 88% on MedNIST, where scores are near 100. The [published figures](../docs/measurements/deliveries.md#measured-coverage) are without the clip, on new seeds.

## Other decisions

- **Gains by class are over the buyer's own model**, if it supplies one. Over the baseline, they would repeat the second fault for each class.
- **A class's figure is its recall for every metric**, so that it can be checked with `predict` and compared with `class_gains`.
  A subgroup's AUROC uses only its own rows, as a buyer would compute it. The pooled figure ranks them against the whole set.
- **The score has its own interval.** The baseline plus `deliverable_interval` would omit the baseline's sampling error.
- **Predictions are part of the task**, so each new set of them counts against the quota of tasks.
- **Unnamed columns are refused if their order is ambiguous.** A wrong order gives a low current score, which flatters the offer.

## Jobs and distillation

The expectation was that both would need wider intervals. Distillation moved a figure by 0.8 points on average, against a
sampling error of 4. A job was never selected for sellers with pilots, in any simulated purchase. So a delivery checks the quoted gains instead.
With the pilots removed, 8 of 45 purchases were delivered from a job, all on Fashion-MNIST: 78 of their 80 class intervals held, and 23 of 24 for subgroups.

The check has a cost. In one test the quoted model always predicted the majority class, and a job that moved the two recalls
from 100 and 0 to 96 and 70 was refused. No quote sells such a model, but the same can happen on a smaller scale.

## Cost

With 3,000 validation rows, 8 classes and 3 subgroups, the delivered gains take 0.15 ms a quote, or 0.9 ms for AUROC.
A quote now has two figures for each class and subgroup instead of one. What that adds to the labels that unpaid quotes reveal was not measured.
