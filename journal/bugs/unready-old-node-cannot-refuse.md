# Each refusal of an unready 0.4.0 node became `outcome_unknown`

**Found by** an independent model tester of [the attempt IDs](proxy-imitates-refusal.md).

**How it showed.** With a real 0.4.0 exchange, and a proxy that answered `/ready` with HTTP 503, `insufficient_funds` and nine other refusals ended in `outcome_unknown` after all retries.

**Cause.** The SDK read the release only from `/ready`, which fails while a node lacks workers or disk space.

**Fix.** It then asks `/health`.

**Test.** `test_release_of_a_node_that_is_not_ready_decides_a_refusal`.

**Cost.** One more request in that case. Behind a proxy that forwards neither path, a refusal of 0.4.0 still gives `outcome_unknown`.
