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
- The simulated estimate has no correction for unsketched classes.
- A small erased class keeps its weight: tables without patients have no stored counts, and the counts never lower a sketched one.
