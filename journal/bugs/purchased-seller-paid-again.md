# An unchanged, purchased seller was paid again

**Found by** independent model testers of quotes and of recorded histories.

**Symptom.** A clinic was paid twice for one commitment: after another clinic's append, after two concurrent purchases,
and through two open quotes that overlapped.

**Cause.** Pricing inferred new evidence from a gain. Once all purchased sellers together beat the owned model by a
point, all were for sale again. An outdated quote's refund took the same share from each line.

**Fix.** A purchased seller is for sale only if it lists a segment or pilot that the buyer does not own, and that alone
adds a point. An outdated quote is priced again by the code that prices a new one (`pricing/repricing.py`).

The result differs from a new quote's in two cases, because a signed quote binds. No amount rises. And if the new price
omits a line that the quoted model needs, that line is sold for the missing gain. Refusing these would not work, since
neither is known until the earlier delivery ends, which may be after the settlement.

**Tests.** `test_append_is_sold_by_its_seller_alone`, `test_outdated_quote_pays_each_seller_what_a_new_quote_would`.
`test_quotes_that_ignore_each_other_cost_together_only_their_joint_gain` expected the raw margin, to 600 cents, and then
failed with 23,000 for 24,000. A new quote's price is rounded and net of the optimism, so it now expects that price exactly.

**Cost.** An append that adds less than a point is no longer included at no charge. The fault checker cannot compute an
outdated quote's new price, so it bounds that refund closely only from below.
