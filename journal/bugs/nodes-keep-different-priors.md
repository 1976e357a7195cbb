# After a delisting, nodes gave different estimates

**Found by** an independent model tester of request histories. 0.4.0 has it too.

**How it showed.** Five sellers were listed, the prior's sample had four, and one of those retired. After 75 s, 5 of 6 requests still differed between nodes. On 0.4.0, one request cost 160.00 at one node and 130.00 at the others.

**Cause.** The first node tested the market's growth against the stored sample, and then stored and used that sample without the ended segment. The second node found enough growth against the smaller sample, and stored another one.

**Fix.** Growth is measured from the sample without ended segments, so every node keeps the first one's choice.

**Test.** `test_nodes_agree_on_the_prior_if_a_withdrawal_makes_its_sample_too_small`.

**Cost.** None: the second node already made this choice. A node of 0.4.0 that chooses first can still differ, until the next change or its upgrade.
