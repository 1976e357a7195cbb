# 512 classes

## Problem

A schema could have 128 classes, and Derm1M has 390. Three things depended on that limit.

| Dependency | Change |
| --- | --- |
| A clinic's index stored a label in 8 bits | 16 bits |
| The duplicate test's bound was tabulated for each class count | The bound is concave, so its tangent continues the table. A test finds it at most 3% above the exact value up to 512 |
| The logistic surrogate's quadrature | Above 128 classes, a fixed sample of rows replaces it |

## The surrogate

The quadrature whitens at most 256 antithetic pairs of points in class space. With more classes than pairs their covariance is singular, and
at 300 and 390 classes the Cholesky factorization raises `LinAlgError`. More points would not do, because its cost is already cubic in the class count.

The replacement draws antithetic rows from each class's Gaussian, and trains on them. It started with 64 rows a class. That was raised to 128 **until its test passed**,
which allows 2 points below real training on one seed. These figures were measured afterwards, on that test's 150 classes of 16 features with its seed and two others, on one busy core:

| Method | Accuracy on new rows | Seconds |
| --- | --- | --- |
| Training on 200 real rows a class | 74.5, 74.5, 74.8 | |
| Quadrature | 74.5, 74.8, 75.0 | 9.8 to 14 |
| 64 rows a class | 72.5, 72.4, 72.4 | 0.5 |
| **128 rows** | 73.4, 73.5, 73.8 | 0.8 to 0.9 |
| 256 rows | 74.2, 74.4, 74.5 | 1.6 to 1.8 |

So the sampled surrogate is about a point too low there, and twice the rows would remove most of that at twice the time.

## Cost

`python -m benchmarks.images.large_schemas` ran one market of 390 classes from enrollment to delivery. Its first quotes took 10.5 s (logistic) and 14 s (MLP), against 0.5 s for 8 classes.
**Those timings were taken with 64 rows a class**, before the sample was doubled.

## Not measured

The calibration's markets had at most 114 classes, so none of them exercised the sampled surrogate. [Later ones do](bugs/large-schema-has-no-calibration.md).
