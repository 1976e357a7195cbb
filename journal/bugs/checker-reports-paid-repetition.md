# The full fault run reported two repetitions that were correct

**Found by** a full fault run with seed 101.

**How it showed.** It reported two answers for one round of two outcome audits, and an undocumented `invalid_request` for the creation of a named key.

**Cause.** The harness was wrong in both cases. The seller's disk had been restored to a state before those audits, so it opened them again. Its checkpoint shows both charged a second time, in full.
The key's creation had timed out after it succeeded, and the harness repeated it without the `request_id` that the SDK sends.

**Fix.** A second answer is allowed only after a restore of that seller's disk, and only if its checkpoint has since gained a charge for every session that has answered. The charges are counted in one batch, since their sum over two batches hid an unpaid session. A mixture or a table test still counts as a charge. The harness sends a `request_id`.

**Test.** `test_round_has_a_second_answer_only_if_a_restored_disk_has_paid_again`. The `request_id` is exercised only by a full run.

**Runs.** With `--seconds 120`, seeds 101, 102 and 103 paid no forger for a pilot. Seed 102 also began before this fix, and reported only the key. Seed 103 reported nothing.
An earlier run of seed 101 for 300 s shared three cores with other work. Nine in ten of its calls timed out, and the harness gave up waiting for healthy replicas, so it has no verdict.
