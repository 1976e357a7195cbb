# A seller that stalled its audit was called `no_gain`

**Found by.** A model, as an unconfirmed lead. It was reproduced with a real node and a scripted seller, in one process.

**Symptom.** While a seller's outcome pilot was unanswered, a `complete` quote could state `no_gain` for a seller that is sold a
few seconds later. With a real seller process stopped by SIGSTOP, a quote named it `unresponsive`, but also said "No seller adds gain".

**Cause.** [Its pilots are withheld](unfinished-outcome-audits.md), so only its sketch was valued.

**Fix.** If a quote would state `no_gain` for such a seller, the seller is omitted as `audit_overdue`, and the others are valued again.
Between the pilot's end and the rebuild of its profile, the reason is `evidence_pending`. A partial quote says "No available seller".
I rejected omitting the seller from every quote, because a sketch that has an offer can still be bought.

**Test.** `test_seller_that_stalls_its_audit_is_not_called_gainless` and `test_quote_text_states_why_nothing_is_sold`.

**Cost.** Such a quote takes two valuations. A ranking still shows the sketch's offer alone.

## A search was `complete` without it

**Found by** an independent model tester of this fix, on a cluster.

**Symptom.** A search of the whole market sold a worse seller, 28.5 points for 29.0, and named no omission. A quote that named the
better seller was refused with `audit_overdue`.

**Cause.** The fix read only `no_gain`. A search that sells anything calls the others `not_selected`, and one of the whole market does not name them.

**Fix.** A stalled seller is omitted unless it is sold, or is named with a reason that needs no pilot, such as `over_budget`. This repeats
if the second valuation drops another one.

**Test.** `test_search_names_a_stalled_seller_that_it_does_not_sell`.

**Cost.** While any seller stalls an audit, searches that include it are `partial`, as with an offline seller, and take two valuations.
