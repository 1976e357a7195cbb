# An older policy and budget replaced newer ones

**Found by** an intermittent failure of `test_node_and_seller_faults_break_no_promise`, and reproduced by an independent
model tester of presence.

**Symptom.** A seller's spent epsilon read 3.89, 7.28 and 3.89. A gateway that resumed after a minute offered a stopped,
paused clinic to a buyer that it had excluded.

**Cause.** The policy existed only in the reports of open connections, and a node chose among them by responsiveness and
by the gateways' clocks. Once the newest connection closed, an older report won. Two earlier patches remembered closed
connections for 30 s, which a longer pause outlasts.

**Fix.** The clinic's node stores its latest heartbeat and numbers each change. The exchange stores the highest number
by compare-and-swap, and announces it in a feed. A report now says only where the seller is connected. `Welcome` has the
stored number, so a restored node continues above it. Numbers are compared only within one key, or a stolen key could
store the largest one for good.

Rejected: numbers from the exchange, which would make each greeting need the primary; the clinic's decision count, which
a restore repeats and spending does not advance; a log of all changes, which one seller could grow without bound; and a
new protocol version, which would take every clinic offline until it upgrades.

**Tests.** `tests/exchange/market/test_consent.py`, `test_sequence_number_rises_with_each_change_across_restarts`.

**Cost.** A new record and feed. Each changed heartbeat costs a write at the clinic, and a read and two writes at the
exchange. Each greeting and each poll of the rosters makes one more read. None of this was timed, and no run had
thousands of sellers. Nodes of 0.2.0 are still ordered by the gateways' clocks.
