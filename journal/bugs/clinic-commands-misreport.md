# Four small faults of the clinic's commands

**Found by** an independent model tester of the clinic's node, as leads without a script.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `resume`, as the first command after a restore, cleared a pause that nobody had seen | Nothing recorded whether the reason had been shown | The first command shows it, and fails if it is `resume` |
| On a full disk, `erase`, `pause` and `retire` reported a refusal although they applied | A write after the decision failed | They warn if only the checkpoint file is behind, and otherwise fail with `outcome_unknown` |
| `sent` printed the join token | The log keeps every text field | It keeps the token's digest. Earlier entries are unchanged |
| Many small batches inflated the unit count | Each negative noisy size was raised to 1 | The sizes are scaled back to their noisy sum |

The second fix also took a closed output pipe for a full disk, so `resume` failed with `outcome_unknown` after it had applied.
`BrokenPipeError` now passes through, as in every other command.

**Tests.** `tests/seller/test_reported_outcomes.py`.

**Cost.** None.
