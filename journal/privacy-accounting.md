# Privacy accounting and noise

## One order, not the best order

The exchange chooses each request after seeing earlier answers. Taking the best Renyi order afterwards
is valid only for a fixed sequence, so the node enforces the order that maximizes the budget at the
ceiling: order 4 and rho 1.48 at epsilon 10. Integer orders have a closed form, so the accountant needs
only `math`, and `dp-accounting` (105 MiB, a prototype figure) stays in the tests. The node still stores
13 orders, so that a clinic can change its ceiling.

The first draft reserved 20% of delta for enrollments, which covers only six at 3e-8 each, and nothing
counted them. Reserving half costs 2.6% of rho (1.518 to 1.478) and covers the 16 that are now enforced.

## Samplers

| Sampler | Time for each value |
| --- | --- |
| OpenDP discrete Gaussian | 17,000 ns |
| Box-Muller on `os.urandom` | 18.8 ns |
| Box-Muller on OpenSSL's generator | 5.7 ns |

Single runs on a shared machine. A sketch has 17,000 entries at 64 dimensions and 8 classes, so the exact
sampler costs 0.3 s. A pilot needs ten million values, so it uses the third, now on a
[keyed stream](privacy-review.md#a-second-review). Poisson samples use geometric gaps: 12 ns for each
sampled row, whatever the table's size.

## Floating-point noise leaked

A request with zero weights and one step returns the float32 sum of gradient and noise. Where the two
nearly cancel, the result is a multiple of the gradient's last bit. With unit noise, among results
within 0.01 of zero:

| Gradient | Multiples of 2⁻²⁴, as computed | After rounding to the grid |
| --- | --- | --- |
| 0 | 0.8% | 100% |
| 0.9 | 100% | 100% |

So a single such value told the two cases apart. Updates are now rounded to between a sixteenth and an
eighth of a step's noise, which adds at most 0.13% to its variance. A round whose weight decay would
magnify earlier steps is refused. This removes the known attack; it is not a proof for floating point.

## Patients in training

Sampling records and applying group privacy would cost k² times as much, and the exchange's plans would
no longer fit the budget. Sampling patients, and one record of each, costs exactly what the plan says.
The price is a smaller batch. This choice was reasoned, not measured.

## A restored disk

A node cannot tell from its own disk that the disk is old. Options:

| Option | Outcome |
| --- | --- |
| A hardware counter | Not available on most clinic machines or in tests |
| Treat every restart as a restore | Forfeits the whole budget at each restart |
| Trust the exchange to resend the same seed | Then a dishonest exchange obtains exact moments after one restore |
| Abandon any manifest without a stored seed at start | Chosen for seeds. It needs no trust. The sketch is charged in two parts, so a crash costs 4% of its rho |
| Store the total at the exchange before each release | Chosen for the budget. One round trip for each session, not each round. An optional file on other storage removes the trust |

Merging by maximum was not enough by itself. A restored disk shows sessions as paid for and unanswered
that the lost history had answered, so any merge that adds spending also closes every session.

A later [review](privacy-review.md) made the file the default, and moved the rounding to each step.

## A restored machine

Restoring a whole machine rolls the file back too. The exchange's copy returned the spending, but not
the answered rounds or the clinic's decisions: a restored node used erased records again.

| Option | Outcome |
| --- | --- |
| Pause and end all sessions at every start | Each crash would need the clinic, and forfeit a pilot |
| Send the clinic's decision count as it is | A decision on the restored disk, before it connects, raises the count and hides the lost one |
| Copy that count into the checkpoint only after merging the exchange's | Chosen |
| Count answered rounds in the checkpoint | Chosen. It adds a round trip and a store write to each round, 32 for a seller's solo pilots. That was not timed by itself |

The last option was rejected [earlier](privacy-review.md#options-for-a-restore-during-a-session) as a
replacement for the file. Beside the file, it covers the one case that the file cannot.

A heartbeat also waits for the exchange to store a charge, since it shows that a commit found too few
records.
