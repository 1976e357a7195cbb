# Serving simulated quotes, and the models that only they support

A simulation takes seconds, where a fast quote takes milliseconds. It had to use idle cores, survive its node and delay no fast
quote. All times here are from two cores of a shared machine with a load average near 50.

## Jobs

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where it runs | Separate workers under `SCHED_IDLE`, killed on cancellation | The pool's workers: a job cannot be preempted |
| When a node takes the lease | Once it has a free slot, so that waiting jobs move to idle nodes | At submission: clients route by task, and one busy task would fill one node |
| Fairness | The buyer with the fewest running jobs is next. Buyers with none have half as many slots again | Round robin alone: boosted trees hold a slot for minutes |
| When commitments are read | At the start of the simulation. The lifetime starts at its end | Again at the end: a seller that goes offline would discard finished work |
| `POST /v1/quotes` | Waits for a stored job | A second path with its own limits |
| Quote format | Still 3, with new fields | Format 4: readers of format 3 would refuse every quote |

A delivery is planned by `fast_offered_gain`. Otherwise the estimate would decide whether a training job runs.

`python -m benchmarks.interfaces.simulation MARKET` ran on `lattice market generate --sellers 4 --min-rows 20000 --max-rows 40000
--buyers 1` (64 features), for a mix of two. Seconds, as the median and the slowest of three:

| Model | SDK | HTTP | CLI | Console |
| --- | --- | --- | --- | --- |
| Logistic | 1.7, 1.8 | 1.4, 1.4 | 2.1, 2.7 | 2.0, 2.0 |
| MLP | 3.1, 3.9 | 2.9, 3.0 | 3.4, 3.6 | 3.1, 6.1 |

Repeated fast quotes, in milliseconds, over three alternating runs of 200:

| Processes | No simulation: median; p99 | 32 pending: median; p99 |
| --- | --- | --- |
| Each in its own POSIX session, as `cluster up` starts them | 8 to 12; 20 to 21 | 24 to 26; 36 to 46 |
| All in one (`process_group=0` in place of `start_new_session`) | 6 to 10; 18 to 20 | 5 to 6; 9 to 11 |

The first row was a surprise. This kernel has autogroup scheduling, which divides the CPU between sessions first, so a priority
counts only within its node. The second run also had two fewer batch jobs on its cores, so the comparison is not clean.
`cluster up` is unchanged, because one session would alter the scheduling of every other benchmark. The other remedy, a worker
with its own session and a low autogroup priority, was not tried. The cost of idle priority is that a machine without idle CPU
time finishes no simulation.

## Deeper MLPs and boosted trees

A fast quote for these is refused, because its gain would be another model's. A ranking is allowed, and names its model. The task
is prepared for the nearest model, so pricing and delivery have no new case, and the quote has two baselines.

`python -m calibration.other_models` has 43 quotes for each model on 22 unsealed markets, most with strong cameras. The ground
truth has one seed, and wide markets have as few as 15 boosting iterations. Tables were drawn from sketches and pilots, without
mixtures. MAE in points, on the 37 and 32 quotes that had finished when the design was chosen:

| Prediction | MLP: accuracy | Balanced | Trees: accuracy | Balanced |
| --- | --- | --- | --- | --- |
| The model's simulation | 5.5 | 7.1 | 6.0 | 5.3 |
| The nearest model's fast gain | 3.8 | 3.9 | 4.1 | 3.9 |
| The simulation, plus the nearest model's fast less its simulated gain | 2.9 | 3.3 | 6.4 | 3.8 |
| **The simulation, plus half of that** | 3.2 | 4.5 | 5.4 | 3.2 |

Half was chosen because it improves on the simulation in every column. [The final figures](../docs/internals/estimator.md#deeper-mlps-and-boosted-trees)
are from the same markets, and are about as good as the nearest model's fast gain: better for MLPs on real images (1.3 against 2.6),
and worse on synthetic families. Trees are worst where labels depend on single features. On the tests' market, their uncorrected
simulation scored 68% where real training scores 94%.

Multiplying the simulation's provisional interval by 1.5 and 2 covered everything, at widths of 32 and 49 points. The interval is
now the nearest fast half-width and the distance from that estimate, added in quadrature. A coverage of 90% needs a factor of 0.86 to
0.99 for MLPs and 0.64 to 0.92 for trees, by metric. Fitted without a quote's source, those factors cover 86 to 91%. The constants are 1
and 1.2, because the sample is small and has no tabular market. Measure the weight and the factors again when the generator changes.

A training of boosted trees took about 5 to 10 ns for each row, tree and feature, which sets their row limit.
