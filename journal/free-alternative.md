# The free alternative

## Problem

A quote subtracted only what the reference set gives the buyer's untuned model. On wide embeddings the
default penalty of 1 is far too weak, so buyers paid for gain that one hyperparameter gives. With 3,565
ResNet-18 rows of CIFAR-10, logistic regression scores 51.2% at a penalty of 1 and 59.1% at 100.

## The search

Core-seconds for one fit and the best test accuracy over the penalties, on a loaded machine:

| Market (rows, width) | Logistic, penalty 1 / 100 | MLP, 200 steps | 500 steps | The full 1,500 |
| --- | --- | --- | --- | --- |
| CIFAR-10 (3,565, 512) | 0.71 / 0.27 s; 59.1 | 0.25 s; 59.6 | 0.6 s; 59.1 | 1.9 s; 59.2 |
| Fashion (3,963, 384) | 1.33 / 0.38 s; 90.0 | 0.15 s; 90.7 | 0.35 s; 91.1 | 1.2 s; 90.8 |
| GTSRB (3,277, 512) | 0.83 / 0.52 s; 52.9 | 0.22 s; 52.3 | 0.5 s; 53.5 | 1.7 s; 53.2 |
| `dermatology` (4,194, 64) | 0.07 / 0.03 s; 68.9 | 0.06 s; 76.3 | 0.14 s; 76.4 | 0.45 s; 77.2 |
| `teacher` (3,351, 32) | under 0.01 s; 70.7 | 0.05 s; 74.6 | 0.11 s; 74.3 | 0.36 s; 74.8 |

- The score had one maximum in the penalty on all five, and weak penalties are the slow fits. So the search
  is coordinate ascent from 100 (30 for the MLP), in steps of about 3, instead of a grid.
- I expected to need a warm-started path with one shared eigendecomposition. Cold fits near the optimum
  were cheap enough, so the existing trainer is reused.
- The MLP's candidates train for 400 steps. The untuned fits on the full schedule are candidates too.
- With 768 columns, 388 training rows and the reference set, the two logistic searches take 3.7 core-seconds
  and the two MLP searches 5.3. Each is a worker job of its own, of at most 3.1.
- The class weights' exponent is 0, 0.5 or 1. Candidates are chosen on the validation rows, as a buyer
  would choose, which favors the buyer slightly.

## One model or their ensemble

The delivered model stacks the tuned models before it adds any seller. That stack alone beat the best
single model on test rows by 0.1 to 1.8 points, by market. Pricing against the single model would let a
worthless seller charge for it. I first priced against the stack and showed the single model, so the quote's
figures did not add up. It now shows whichever scores higher, and says which.
