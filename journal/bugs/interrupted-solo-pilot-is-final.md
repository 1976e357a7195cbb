# A short retirement or change of approvals truncated a paid solo pilot

**Found by** an independent model tester of the exchange.

**Symptom.** `retire` and `commit`, or `approve --purpose training` and back, during the first MLP pilot ended it after 4 to 7 of 16
rounds, at its full privacy cost. The price fell from 64,000 cents to about 40,000, and stayed there.

**Cause.** `retire` closed every session, and the exchange took `not_approved` for a final refusal. A truncated pilot with a
checkpoint counts as evidence, so none was due afterwards.

**Fix.** Both now suspend a solo pilot that has been charged, as `pause` does. A retired node keeps that session and refuses its rounds
as `paused`. The exchange repeats a round that was refused as `not_approved`, until the heartbeat suspends the pilot. In one run each,
the price was then 64,000 cents after either interruption, against 58,000 and 66,000 without one.

**Rejected.** Running a new pilot: it has only 40% of the first one's budget, and spends what the outcome audits need.

**Limit.** A lowered ceiling still ends the pilot, since its remaining rounds were admitted under the earlier ceiling. A clinic's node of
0.2.0 still closes the session when it retires.

**Tests.** `test_retirement_suspends_a_paid_solo_pilot_until_the_next_commit` and `test_paid_solo_pilot_continues_after_the_next_approval`.

**Cost.** A retired node keeps the latest noised update of such a pilot, like a paused one.
