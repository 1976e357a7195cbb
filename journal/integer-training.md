# New tasks with 8-bit products

Pairs are logistic regression / MLP. Times are CPU seconds on a shared Zen 5 with AVX-512 VNNI, where the BLAS was limited to its AVX2 kernels, and equal code varied by 15%.

## Problem

A buyer with dozens of classes creates a task every few quotes, and it cost 8 to 12 s here. The aims were 3 to 4 s for a `diagnosis` task, a third of 0.5.0's time for a `wide` one,
and an ordinary cost for 400,000 rows with one positive in 1,000. **The `wide` aim was missed, at 0.47.**

A `diagnosis` task made 194 logistic passes of 29 ms, and two eigendecompositions. A `screening` task made 231 passes over rows that nearly all had no error.

| GOP/s on one core | 256 × 1,024 × 128 | 496 × 1,024 × 60, from a table of 15 MB | The same with 8 columns |
| --- | ---: | ---: | ---: |
| `MatMulInteger` | 660 | 450 | 110 |
| The compiled float32 kernels | | 130 | 60 |
| The BLAS | 96, or 176 with AVX-512 | | |

## Result

`python -m benchmarks.new_tasks`, with 0.5.0 and this code alternately. Scores are the mean change in points, with standard errors.

| Market | Tasks of each kind | 0.5.0 | Now | Baseline | Best free model on test rows | Free ensemble on test rows |
| --- | ---: | --- | --- | --- | --- | --- |
| `diagnosis`, seed 0 | 8 | 7.6 / 12.0 | 2.1 / 3.7 | 0.00 / +0.19 ± 0.28 | +0.41 ± 0.12 / +0.47 ± 0.27 | +0.47 ± 0.13 / +0.06 ± 0.13 |
| `wide`, seed 0 | 8 | 1.3 / 4.9 | 0.9 / 2.2 | 0.00 / +0.32 ± 0.12 | -0.21 ± 0.13 / +0.03 ± 0.14 | -0.13 ± 0.09 / +0.03 ± 0.08 |
| `wide`, seed 3, with all axes for the baseline | 16 | 1.15 / 4.25 | 0.70 / 1.85 | -0.01 / -0.15 ± 0.11 | +0.03 ± 0.03 / +0.01 ± 0.11 | 0.00 ± 0.03 / +0.01 ± 0.07 |
| `screening`, seed 1 | 2 | 17.5 / 44.2 | 6.1 / 14.3 | +0.02 / +1.2 ± 2.6 | +0.15 / +0.15 | -0.03 / -0.26 |
| `screening`, seed 3, up to 100,000 rows | 4 | 8.5 / 20.4 | 3.3 / 8.1 | -0.01 / +0.3 ± 1.4 | +1.5 ± 1.1 | +0.3 ± 2.0 / +2.2 ± 2.1 |
| 60 classes of CIFAR-100, ResNet-18 | 3 | 2.9 / 5.2 | 1.4 / 2.2 | +0.04 / -0.06 | +0.33 / -0.22 | +0.16 / +0.33 |
| The same, 1,024 features of ResNet-50 | 3 | 4.8 / 8.8 | 2.2 / 3.5 | -0.06 / -0.30 | +0.02 / -0.09 | +0.04 / -0.04 |
| Fashion-MNIST, 128 features | 3 | 0.33 / 1.3 | 0.23 / 1.1 | 0.00 / +0.10 | +0.56 / +0.02 | 0.00 / +0.10 |

The solver's settings were chosen on seed 1 of the workloads and on the CIFAR-100 markets. CIFAR-100 is by Krizhevsky (2009), and Fashion-MNIST by Xiao, Rasul and Vollgraf (2017).

## Each change

Each row turns one change off, in a task of 15,000, 8,300 or 121,000 rows. Times are medians of three alternating runs, or means of two for `screening`.

| Change | Task | Without; with |
| --- | --- | --- |
| 8-bit MLP steps, against 0.5.0's | Three seeds of `diagnosis`; of `wide` | 4.11; 1.68 and 2.89; 1.32 |
| 8-bit logistic passes | Logistic `diagnosis`; `wide` | 3.42; 2.93 and 0.64; 0.58 |
| 128 principal axes from 2,048 rows, in float32 passes | The same | 4.34; 3.42 and 0.81; 0.64 |
| A tolerance of 0.01 nats a parameter, from a stronger penalty | The same | 3.80; 2.93 and 0.82; 0.58 |
| One search for both training sets | The same | 3.15; 2.93 and 0.74; 0.58 |
| | MLP `diagnosis`; `wide` | 4.27; 3.91 and 2.21; 2.08 |
| A first step of 0.4 | Logistic `diagnosis` | 58 passes; 42. The time was within the noise |
| scikit-learn's path first, where rows are few for the parameters | Logistic `screening` | 7.1; 5.6 |
| An importance sample for the searches | `screening` | 7.9 / 20.2; 5.6 / 14.4 |
| Standard scores in float16 | Logistic `screening` | 5.8; 5.6, and half of the file. Smaller tables gained nothing, and stay float32 |
| Uploads stay float16, against 0.5.0 | Decoding `screening`; `diagnosis` | 1.29; 0.09 and 0.11; 0.01 |
| The searches of an earlier task on the same rows | Training and summary of `diagnosis`, with another penalty | 2.8 / 3.0; 2.4 / 2.0 |

**The MLP.** Rows have 7 bits, with a step and a zero code each, so rectified features use their whole range. Three of a step's five products have 8-bit operands.
Its weights were equal bit for bit with VNNI and on an emulated AVX2 processor. **No time was measured without VNNI:** ONNX Runtime has no switch for it, and emulation says nothing about speed.
A prototype with another library's AVX2 kernel gained 1.3 times.

**The logistic passes.** Each product takes only the change since the last pass, and keeps its rounding error for the next. One 8-bit product each way then converges like float32.
The rows' own rounding acts as a ridge of about 0.0002 of a feature's variance, so tables with weaker directions stay in float32.

**The sample.** A first fit on 8,192 rows of each large class scores all rows. A row is kept with 64 times its error as probability, which left 13,000 of 184,000.

## Errors and cheats

On 18 synthetic markets of the corpus, with the same evidence and constants, the fast estimate's MAE went from 1.63 / 2.49 to 1.63 / 2.52. By market the changes were -0.01 ± 0.01 / +0.04 ± 0.03,
and coverage stayed at 98%. That version still trained narrow MLPs in 8 bits. Those now have the weights of 0.5.0, bit for bit.

The validation checks judged 90 honest and crafted wide validation sets. With the searches' tolerance, three borderline ones were no longer flagged. With 0.001, which was kept, one was not, and two others newly were. No honest set was flagged.

`benchmarks.cheating.buyers --repeat-count 2`, on its narrow market: the cheapest attack obtained 0.70 / 0.65 of the gain, and 0.69 / 0.64 in 0.5.0. Single attacks' prices moved in both directions, by up to 0.23 of the honest price.

## Larger tasks

Single runs in one process, on an overloaded machine. The peak memory includes the request and mapped files.

| 1,024 features | CPU s | Peak GiB |
| --- | --- | ---: |
| 60 classes, 150,000 training and 30,000 validation rows | 43 / 29 | 2.0 |
| 512 classes, 15,000 and 5,000 | 17 / 20 | 1.1 |
| One positive in 1,000, 400,000 and 120,000 | 21 / 39 | 4.3 |
| The same, 800,000 and 240,000 | Not run / 76 | 8.3 |

The baseline is about half of the last two rows, because the documented training reads every row. With ten times the rows of 60 classes, its path takes 76 passes instead of 33.
Through the SDK and one node, the logistic task of 400,000 rows took 37 s, 36 CPU seconds, 4.2 GiB of private memory and 3.7 GiB of disk space.

## What failed

| Attempt | Result |
| --- | --- |
| 8-bit passes for the baseline on separable rows | A third of the time, but 1.4 to 4.8% of its predictions differed from scikit-learn's, against 0.0 to 0.5%. Evaluating each point twice left 0.6 to 3.2%. The path amplifies any error, so it stays float32 |
| 8 bits at every width, with one trainer | The MLP surrogate's step took 70 µs, with timers, instead of 38, and predicted gains differed between processors by more than their bound. Up to 256 features the float32 trainer stays |
| 8 bits for a whole distillation | Equal disagreement with four realistic teachers, in 0.6 of the time. But a nearly exact student went from 0.13 to 0.9%. Such a student now takes 400 more steps in float32. Dithering the weights' rounding changed nothing |
| Penalties side by side | At 60 classes, three fits' products took 20 ms instead of 25. But a fit from its neighbor needs 3 or 4 passes, and one from zero 7 to 14 |
| 8-bit passes with two classes | 34 ms for 100,000 rows instead of 25 |
| 128 axes for an exact fit with a weak penalty | 62 passes instead of 41, which cost more than all axes |
| A center for each class in the preconditioner | Within two passes, in either direction |
| A tighter tolerance for `wide`, after seed 0 showed -0.13 | -0.16 ± 0.06 at 0.002 and -0.07 ± 0.04 at 0.0005, against -0.03 ± 0.03, on 10 tasks of seed 3 |
| Interleaving the weights and their moments | LLVM's check for overlapping arrays failed, and Adam ran without vectors: 326 µs instead of 50 |
| A compiled gather of a batch | No faster than `take` |

## What remains

A bound counts products at 660 GOP/s in 8 bits and 165 GFLOP/s in float32, and memory at 10 GB/s.

| `diagnosis`, 15,000 rows | Bound | Measured | What keeps it there |
| --- | ---: | ---: | --- |
| Three MLP seeds, of 1,500 steps | 1.0 | 1.7 | Of a step's 370 µs, the products take 200, Adam 50 and copying the batch 30. The documented procedure fixes the step count |
| The logistic baseline, 33 passes | 0.74 | 1.0 | It must be float32 |
| The logistic searches and the validation checks, 42 passes | 0.22 | 0.75 | ONNX Runtime packs the operands of each block again. The preconditioner and the scores take 0.25 |
| The MLP searches | 0.3 | 0.7 | As for the seeds |
| Decoding, checks, standardization and files | 0.07 | 0.22 | Page faults, and the projection in the BLAS |
| The summary | 0.12 | 0.4 | The spectrum takes 0.14, and the roots of 60 covariances 0.1. Their eigendecompositions are far below the peak |

For `wide`, a third of 0.5.0 is 0.9 s on average, of which the seeds' bound alone is 0.4. Two seeds or fewer epochs would reach it, but [raise the errors](task-cost.md#a-second-attempt-at-2-core-seconds).
