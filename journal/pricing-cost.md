# The cost of fusion, search and prices

Each run replays 504 quotes of six tasks on the market of 400 sellers and 64 features, first searches included. The
machine was shared, and its load moved a run's time by up to 40%. So the table also gives this code's time over that
of the estimates in the same run, which the change left alone. Versions alternated, three times.

| Change | Core-ms a quote, outside estimates | Over the estimates' time |
| --- | --- | --- |
| Start: 9.3 estimates a quote | 18.3, 23.1, 27.3 | |
| Solo tests do not optimize weights, and few mixes are screened: 6.6 estimates | 20.9, 21.9, 19.1 | 0.23, 0.23, 0.22 |
| Cache a search's priced finalists | 24.5, 18.6, 20.0 | 0.22, 0.21, 0.21 |
| Take the last Newton step unevaluated | 19.6, 24.2, 24.4 | 0.20, 0.22, 0.22 |
| Build a stack's sources once; one cache entry for the free ensemble | 17.1, 20.8, 22.0 | 0.18, 0.20, 0.20 |
| A new start, after the estimates were compiled: 5.3 estimates | 18.3, 16.2, 17.9 | 0.66, 0.64, 0.66 |
| Pilots on blocked rows; linearize on 128 rows instead of 512 | 14.4, 15.2, 15.8 | 0.54, 0.57, 0.57 |
| Compile the Newton iteration | 14.4, 18.1, 18.5 | 0.53, 0.52, 0.52 |
| Three sellers stand for a mix in its linear and sketch gains; fuse harmful sellers less often | 11.8, 14.3, 16.7 | 0.47, 0.46, 0.47 |
| Screen every sold mix again: 5.6 estimates | 11.6, 14.4, 13.2 | 0.46, 0.47, 0.47 |
| A new start | 11.7, 15.1, 12.1 | 0.50, 0.46, 0.47 |
| Shapley values of AUROC from histograms | 13.9, 13.1, 11.6 | 0.46, 0.43, 0.43 |

- The unevaluated step saves 0.6 of 2.7 passes a fit, which these runs cannot resolve.
- Skipping the screening of a mix let its final estimate decide a sale. That reads unproven label counts, so I undid it.
- The cheaper solo test passes a seller that loses under 5 points when pooled. Optimized weights rescue 73% of those
  that lose 3 to 5, and 43% of those that lose 5 to 8. It changed 33 of 168 optimized quotes between sold and unsold;
  the lost offers that I looked at were priced at 0.6 points or less.

## What is left

The budget was 3 ms. The profile is flat: Newton passes 15%, the result cache 12%, pilots' logits 11%, and the rest is
scoring and small NumPy calls. A task meets about 240 sellers in 84 quotes, and each pair needs its own fit. Only
fewer pairs would reach the budget, and that costs gain. Means of 36 searches:

| Nearest sellers; shortlist | Predicted gain | Deliverable gain | Core-ms of a task's three searches |
| --- | --- | --- | --- |
| 24; 8 | 10.12 | 13.14 | 167 |
| 48; 8 | 10.24 | 13.26 | 192 |
| **96; 8** | 10.77 | 13.29 | 259 |
| 96; 16 | 10.85 | 13.42 | 299 |
| 400; 8 | 10.65 | 13.36 | 633 |

Not built: sharing an MLP pilot's hidden layer with the estimator's teacher, which evaluates it a second time.
