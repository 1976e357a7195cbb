# Matrix products whose sums stay in registers

## Problem

With only AVX2, the compiled MLP and the blocked layers reached about half of the BLAS's rate. Numba vectorizes only an innermost loop, so a tile of
4 by 4 held its 16 factors as vectors. With 16 registers they were spilled: the MLP's inner loop had about 24 loads and 4 stores for 16 multiply-adds.
Timed alone on hot panels it gave 43 billion multiply-adds a second, which hid that. Only a disassembly of the sampled addresses showed it.

Figures are from a shared Zen 5 with code for AVX2: `OPENBLAS_CORETYPE=Haswell`, `NUMBA_CPU_NAME=znver3` and `NUMBA_CPU_FEATURES` without AVX-512.
The BLAS gives 50 billion multiply-adds a second there. No kernel was timed alone on a Zen 3.

## The kernel

`add_matrix_product` keeps 4 by 16 sums in tuples of scalars, and loops over the inner dimension. LLVM's superword (SLP) vectorizer turns them into 8 registers,
with 6 loads for 8 multiply-adds. The same commit uses tiles of 4 by 2 for a gradient's inner products, and removes the masked stores of the ReLU and of maxima.

| Billions of multiply-adds a second, one median of seven | Before | After |
| --- | ---: | ---: |
| An MLP on 3,000 rows of 64; 128 columns | 27; 28 | 47; 45 |
| A linear model on them | 23; 24 | 33; 33 |
| A density | 29; 32 | 35; 39 |
| The logistic surrogate's gradient | 17; 23 | 25; 28 |
| Adam at 64; 128; 768 columns | 22; 24; 24 | 33; 35; 39 |

| `benchmarks.load.new_tasks`, three wide buyers, seeds 11 to 13 side by side, s | Before | After |
| --- | --- | --- |
| The mean task | 4.90, 4.85, 4.42 | 4.04, 3.58, 3.71 |
| One of the MLP baseline's seeds, range | 1.8-2.5 | 1.5-1.8 |

A network trained at 768 features had the same checksum before and after, with either instruction set. The gain for a quote is in [the cost of a narrow quote](narrow-quote-cost.md).
With AVX-512 nothing was spilled, and a seed takes 0.8 s before and after.

## What failed

| Attempt | Result |
| --- | --- |
| The SLP vectorizer for all kernels | It vectorizes a helper before the helper is inlined, and the caller's loop then stays scalar: 4 billion a second |
| The SLP vectorizer for the product's helpers too | Nested pairs became vectors of two: 17 |
| Both vectorizers for the product | The loop vectorizer took the inner dimension as 64 reductions: 3.6 |
| Leaving inlining to LLVM | The store of 64 sums stayed a scalar call, and took a fifth of the time |
| 4 by 32 sums with AVX-512 | A seed took 0.85 to 0.98 s. It now has 4 by 64 |

So the product's parts are compiled first, with the default settings and forced inlining, and only the product itself with the SLP vectorizer.
Another LLVM could fail to vectorize it. Results would stay right, and `benchmarks.load.new_tasks` would show the loss.

## What remains

The baseline's three seeds are 360 GFLOP, or 3.6 s at the BLAS's rate, and take 4.3 to 4.9. The rest is gathering rows from memory, Adam's update and the output layer.
They are about 70% of an MLP task, so the wide workload's goal needs cheaper seeds. Those [change the baseline](task-cost.md#a-second-attempt-at-2-core-seconds).
Products of 16-bit integers were not tried again with this vectorizer.
