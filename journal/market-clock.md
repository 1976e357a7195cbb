# One clock for the market

**Problem.** Each node dated quotes, tasks and holds by its own wall clock. Other nodes then tried to reconstruct how wrong it was,
with a lag stored in each hold, the times of earlier sweeps, and a handover of the sweep's lease. Five bug files are about clocks, and
three expected failures remained: a node three hours behind issued quotes that had already expired.

**Options.**

| Option | Outcome |
| --- | --- |
| Store a lag in every record, as holds did | Rejected. A signed `expires_at` is wrong for its reader, whatever the store knows |
| The primary's clock | Rejected. It is one machine, and quotes must not need a primary |
| The replicas' median, from the driver's heartbeats | Chosen. It costs no request, and outvotes one wrong replica |
| Force that clock to be monotonic | Rejected. A brief step of 400 days would freeze it for 400 days. The journal's numbers give the order |

Ruff bans the local wall clock in `exchange`, `ledger`, `store` and `valuation`. `SettlePayment` voids an expired hold itself.

**What the existing median got wrong.** It had only lengthened retention, so three defects had not mattered. Each was found by
reading, and each has a test in `tests/store/test_market_clock.py`.

- Before the first heartbeat it returned the local time. It now raises `unavailable` until two replicas have reported.
- With two reports it took the lower one, so one slow replica won. The node's own clock is now the third vote, which can
  only choose a time between the two.
- A heartbeat that waits in a socket looks like a slow clock, so a paused node would resume with a market clock that was
  behind by its pause.

**A wrong guess.** The first remedy for that took the largest offset of the last five seconds. On three saturated cores, the driver's
streamed replies stayed queued for longer, and the history checker found 21 of 1,656 quotes dated over 2 s before their request.
A longer window would only move that limit. A streamed reply is now only a lower bound. An offset falls by 1 ms a second, for drift,
or at once on evidence: a reply dated before the previous one, or the round trip of a new connection.

**Cost.** SQLite has one replica, the host. It used to keep a hold through a step of that clock, and now voids it. That returns the
escrow and loses nothing. Purges cannot be undone, so they still wait six hours after a forward step.

**Checking it.** The history checker excused early expiries during a clock fault. It no longer does, and it compares each quote's
`issued_at` with its call. One machine cannot give two processes different kernel clocks, so `testing.faults.skewed_node`
shifts `time.time`. Native code keeps the true time there.

| `python -m testing.faults local`, seed 0, on three shared cores | Calls | Payments | Violations |
| --- | ---: | ---: | --- |
| At 30 purchases a second, the rate for separate machines | | | Saturated, and stopped unchecked |
| At 4 a second, with the five-second window | 76,870 | 161 | 21 misdated quotes |
| The same, with lower bounds | 56,289 | 216 | None |

The last run was less overloaded, with 2,030 unknown outcomes against 20,471, so
`test_lasting_backlog_of_replies_does_not_set_the_clock_back` is the direct evidence for that fix.
