# Limiting a patient in each release

`add` kept a patient's first two records. ISIC 2024 has about 400 images a patient and 0.1% malignant
ones, and of a table with that shape it kept 3 of 400 malignant records. It now stores all 400.

## Sketches

A sketch costs k² times its rho, and a batch can afford one sketch. So the limit stays a lifetime limit,
but on what sketches read.

| Where the choice is kept | Verdict |
| --- | --- |
| Nowhere: recompute it for each sketch | Unsafe. An erasure or a corrected label would free a slot, and sketches would read more than k records |
| A flag set by `add` | A first file of moles would exclude the cancers of a second file |
| **A mask for each batch, recomputed until `commit`** | Chosen. No mask means all rows, so earlier directories need no conversion |

A strict order by reference share was the first design. With a balanced reference set, sampling error
then decides which class is "rarest", and half of such markets would sketch no cancer. The j-th record
of a class therefore has priority j times its share, as in the D'Hondt method.

## Training

Test scores of the two solo pilots (linear / MLP), on Fashion-MNIST embeddings with random patients, at the
default budget, as a mean of three seeds. The first row is AUROC, with 400 positive records; the others are accuracy.
The design was chosen on these figures, and no other data was tried.

| Patients × records | First two, one a step (0.3.0) | One of all | Clipped mean | **Clipped sum** |
| --- | --- | --- | --- | --- |
| 1,000 × 50 | 50.2 / 46.8 | 77.8 / 50.2 | 79.3 / 66.5 | 80.4 / 69.1 |
| 10,000 × 2 | 77.7 / 73.2 | The same | 77.9 / 72.6 | 78.4 / 74.2 |
| 3,000 × 8 | 73.4 / 44.5 | 74.3 / 44.6 | 75.1 / 52.6 | 75.6 / 51.6 |
| 1,500 × 32 | 71.5 / 32.7 | 71.3 / 32.2 | 72.6 / 40.2 | 72.7 / 40.8 |

The clip bounds the sum of the rows' norms, not the norm of their sum. That needs no gradient for each
patient. Exact clipping could give up to √n times the signal for n independent records, but needs other
step lengths, and was not tried.

Using all records made a step's duration show who was sampled. Padding every patient to a fixed 512 rows
would slow ordinary clinics 256-fold, and a size from the exact counts is not private. A noisy histogram
decides it, for rho 0.0008.

## What this leaves wrong

A quote counts only proven rows, and those now have another class balance than the clinic's table. One run on
a cluster, with 6,000 patients of eight records and five unequal classes, before the intervals were refitted:

| Gain, logistic / MLP | True, all records | True, the listing's class counts | Predicted | Predicted by 0.3.0 | Deliverable | By 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Accuracy | 7.9 / 6.7 | 4.4 / 2.1 | 4.9 / 6.4 | 6.3 / 4.9 | 7.5 / 6.5 | 6.5 / 5.2 |
| Balanced accuracy | 20.3 / 19.1 | 23.7 / 20.4 | 22.3 / 22.7 | 17.5 / 15.9 | 22.1 / 20.9 | 19.4 / 18.4 |
| AUROC | 7.6 / 5.8 | 7.3 / 4.5 | 6.2 / 5.3 | 5.9 / 3.7 | 7.3 / 5.0 | 6.5 / 4.2 |

The delivered model is better in all six. But the prediction mixes two tables: the sketch's rows, and pilots
that saw all records. Predicting the whole table needs a private count of each class over all records, which no
proof covers, and so must not raise a price. [Stored counts](stored-counts.md) added it.
