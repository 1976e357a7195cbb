# Retiring nodes by the guide lost confirmed tasks

**Found by** an independent model tester of the core.

**How it showed.** `lattice_degraded_chunks` stayed 0 for 20 s after a holder had stopped, so the operator retired the
other holder too.

**Cause.** The gauge was the result of the latest repair pass, and a pass started only when a holder's announcement
expired. It was also 0 before the first pass.

**Fix.** Each scrape probes the live holders, which reply with a token of their process. The latest pass's count is
reported only if all answer, and no token or announcement has changed since that pass began. Otherwise all of the node's
chunks count, including those written since. Checking every chunk in the scrape was rejected on paper: its time grows
with the directory.

**Test.** `test_metric_is_positive_as_soon_as_the_other_holder_has_stopped`,
`test_metric_is_positive_after_a_restart_that_is_not_yet_announced`, `test_metric_is_positive_before_the_first_pass`.

**Cost.** One small call to each holder for each scrape and pass. A silent holder delays a scrape by up to 2 s. The
metric overstates while it is in doubt. The query has a new field, which a node of 0.4.0 ignores, so such a node's quick
restart shows only with its announcement. Not timed.
