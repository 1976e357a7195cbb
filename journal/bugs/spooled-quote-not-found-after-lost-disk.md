# A spooled quote was `not_found` after one lost disk

**Found by** the project's own records, which listed it as a limit.

**How it showed.** A quote was in the spools of Y and Z. Y lost its disk, and a round started X and Y. Neither had the quote,
and nodes answered `not_found` until Z returned.

**Cause.** A round considered only the log, and a node counted an excluded replica as one of the two copies.

**Fix.**

- Before a round starts anything, its coordinator copies every participant's spool to both starters.
- A call on the spools counts only if both replicas list each other as voters after it.
- The voters' spools are committed after a replica loses its vote and before it is tagged as excluded, and again before it
  regains the vote. A round of two therefore needs no row of the third.

Answering `unavailable` until the third replica returns was rejected: with one dead machine, no buyer could list its quotes.

The rejoin used to flush the spools through the store's client. Once that client ignored servers without a
[marker](old-disk-in-read-quorum.md), the first replica of a rolling upgrade could not have rejoined. The supervisor now
reads the voters directly.

An independent model tester broke the first version twice. It copied only to the source, so the other starter voted without its
rows, and a second old disk lost 5 of 6 quotes. It also gave each chunk the usual 2 s and sent no keepalive meanwhile, so no round
finished over a slow link (`test_round_stays_active_during_a_slow_spool_transfer`).

**Tests.** `test_source_takes_over_the_spool_of_the_replica_that_stays_stopped` and
`test_excluded_replica_is_not_one_of_the_two_copies`.

**Cost.** Reading or listing quotes, and spooling them, take one more round trip; its effect was not measured. While one
replica has no vote, these calls need both others: if the primary then dies, quotes are refused, whereas they used to continue.
