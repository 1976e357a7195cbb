# The test of a lagging secondary let it catch up

**Found by** an intermittent failure of `test_lagging_secondary_hides_no_acknowledged_change`: a read that had to stay
unanswered returned the right value.

**Cause.** The test cut the secondary from the primary only. By design it then follows the other secondary, so after a few
seconds it no longer lagged. The product was right.

**Fix.** The test cuts it from both peers, and finally asserts that its disk still lacks the write. The other assertions are
unchanged, so any answer, old or new, fails the test.

**Cost.** None.
