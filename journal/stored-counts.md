# Counting and selling the records that no sketch reads

[Limiting a patient](patient-limits.md) left predictions with the sketch's size and class balance: 4.9 points for a true 7.9.
Training also skipped later files and small classes.

## The count

ISIC 2024 has about 400 moles a patient and under one cancer. Only the last two rows were measured.

| Mechanism | Verdict |
| --- | --- |
| One bound for a patient's records | A bound of 1,000 puts a noise of thousands on 100 cancers |
| A histogram of sizes for each class | 150 patients fill six bins, each near its noise |
| A private quantile for each class | An empty class gets a uniformly random bound |
| A bound for each class with a prior against large ones, at 15% of the training budget | 5th to 95th percentile of the moles' count over the truth, in 100 draws: 0.87-1.11 for 1,042 patients, 0.60-1.19 for 149, and 0.00-0.02 for 80 |
| **The same at 30%** | Chosen for small clinics, whose training jobs are too noisy to run. On clusters of 149 patients, 28 counts were 0.39-1.41 of the truth |

Counting after each weekly export would exhaust the budget, and counting by the number of batches would miss one large file.
A sparse vector test decides instead. The counts travel with the listing, so a restored exchange gets them back.
The exchange builds a second profile from them, which leaves the estimator, prices and ranks unchanged.

## Rare classes

| Step | Result on the ISIC-shaped market |
| --- | --- |
| Train on all classes | All 393 malignant records enter a pilot. Nothing was sold: the fusion gave an unsketched class no weight |
| No MLP pilot for tiny tables | Its logits had a deviation of about 1,500. With its budget, the summed linear pilots' AUROC rose from 77, 67 and 51 to 82, 79 and 62 |
| A separate weight for rare unsketched classes | 4 to 6 of 7 clinics are sold. Gating it by the stored counts would let a report raise a price |
| Predict from the second profile alone | AUROC 6 to 13 points too low, and 3 of 3 logistic intervals missed. Other pilot shares in the teacher, or no count for the rare class, did not fix it |
| Move the prediction to the fusion's gain | 18 of 18 simulated intervals held. On clusters, 5 of 6 missed for a clinic whose 130 cancers just entered its sketch |
| Treat a noisily sketched class alike | The figures in docs/measurements/deliveries.md, on new seeds. The constant of 300 rows is a rough calculation for 64 features |

The first generator gave the buyer and the reference set 70 cancers, and their free model beat pooled training. The
benchmark's has 20, and a shift of the malignant class that all sites share. It was changed after seeing that.

Training on all classes first made label counts read unsketched rows as label noise: an error rate of 0.58 instead of 0.16,
and predictions up to 4.7 points lower for 24 small classes. Label counts now omit them, and predictions are within 0.5 points of the earlier ones.

## Left open

- `simulation.evidence.select_enrolled_rows` still trains simulated pilots on sketched classes only, unlike a node. Removing it shifts
  the random stream of `test_simulated_cheats.py`, whose seed 2 then draws another site. There `masked-updates` has an excess gain of 2.3 against
  the limit of 0.5, with or without the new weight: noise-free pilots raise the screening estimate. Whether the extra classes contribute was not isolated.
- A small erased class keeps its weight: tables without patients have no stored counts, and the counts never lower a sketched one.

## A market of ISIC 2024's shape

`python -m benchmarks.patients DIR --seed 31 --metrics auroc sensitivity partial_auroc average_precision` runs a synthetic cluster with ISIC 2024's shape:
seven clinics of 149 patients and 57,294 records, of which 6 to 174 are malignant. All 393 entered a pilot. These are gains in points for a task that names all seven, in single runs:

| Model | Metric | Seed | True | Predicted | 90% interval | Free | Delivered | Clinics sold |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Logistic | Partial AUROC | 31 | 27.6 | 27.3 | -26.5 to 58.6 | 24.5 | 28.4 | 4 |
| Logistic | Partial AUROC | 32 | 11.7 | 15.5 | -39.9 to 38.7 | 12.1 | 15.2 | 3 |
| Logistic | Average precision | 31 | 17.8 | 4.1 | -21.1 to 26.0 | 4.9 | 8.4 | 4 |
| Logistic | Average precision | 32 | 9.6 | 6.8 | -21.3 to 18.4 | 10.9 | 11.4 | 4 |
| Logistic | AUROC | 31 | 9.0 | 7.7 | -8.6 to 17.1 | 7.0 | 8.4 | 4 |
| Logistic | AUROC | 32 | 6.0 | 5.9 | -33.8 to 20.1 | 4.2 | 5.7 | 4 |
| Logistic | Sensitivity at 90% specificity | 31 | 19.0 | 15.5 | -24.3 to 43.5 | 14.5 | 16.0 | 5 |
| Logistic | Sensitivity at 90% specificity | 32 | 14.5 | 12.0 | -48.5 to 41.1 | 12.0 | 13.0 | 1 |
| MLP | Partial AUROC | 31 | 43.2 | 24.3 | -38.5 to 55.7 | 21.6 | 23.7 | 6 |
| MLP | Partial AUROC | 32 | 38.1 | 10.3 | -45.0 to 51.2 | 7.0 | 9.7 | 2 |
| MLP | Average precision | 31 | 48.1 | 5.7 | **-28.1 to 32.5** | 6.3 | 9.4 | 5 |
| MLP | Average precision | 32 | 45.2 | 9.1 | **-28.0 to 27.6** | 12.2 | None | 0 |

Delivered gains are on the validation rows, and over scikit-learn's baseline, which is about a point from the quote's at most. Most of a delivered gain is free.
With two smaller mixes and all four metrics, all 24 logistic intervals held, and 22 of 24 for MLPs. They are too wide to guide a purchase.
**MLP quotes miss most of what pooled training gains from these classes**, and so does the delivered model.

### Both estimates

The simulated estimate had never run on this market. On seed 31 it was 6 to 25 points too low for logistic regression, where the fast estimate was at most 8 off, because a drawn table
has no real rows of the rare class. It now moves to the fusion's gain by the same share. On seed 33, one mix really lost up to 18 points, which the fusion cannot predict, and the simulation alone was not scored there.

The MLP's two misses were both above the interval. The fusion reads only linear pilots for an unsketched class, so nothing bounds the non-linear gain. The upper end now moves towards a score of 100
by the share of the metric that rests on such classes. That has no constant. On the new seeds 33 and 34, all 96 intervals of both estimates held.
