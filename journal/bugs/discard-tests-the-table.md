# Discarding a batch interrupted quotes and spent privacy

**Found by** an independent model tester of the clinic's commands.

**How it showed.** A quote 3 s after `discard-batch` omitted the clinic as `commitment_changing`, although no new commitment was due.

**Cause.** The command counted as a change of the released rows. A clinic with patients then withholds its commitment until it has tested its pilots' table, which costs rho 0.0058 or more for each new test.
It also repeated the test of its stored counts. Both tests are noisy, so either could have replaced the commitment.

**Fix.** A batch that follows every committed one is discarded without those tests: no release has read it, and it pays for no committed row. That depends only on the clinic's commands. A restore that loses the discard still pauses the node.

**Test.** `test_discarded_batch_neither_interrupts_quotes_nor_costs_privacy`. On a cluster, 89 of 89 quotes in the 10 s after a discard had the same commitment, and the budget was unchanged.

**Cost.** None. No format changes.
