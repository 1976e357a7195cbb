# A restore revived a used join token and a replaced clinic key

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a restore to a time before a join, the token admitted a second holder and locked the clinic out.
After one to a time before the admission, a clinic's stolen key connected once the clinic was admitted again.

**Cause.** Only the store knew which key a seller had joined with.

**Fix.** Each node's copy of the revocations has that key and the token's use. The later state wins, except that the
first use of one token does. A seller that the store has lost keeps its key when it is admitted anew.

**Tests.** `test_only_the_latest_seller_key_connects_and_no_used_token_works`,
`test_first_use_of_a_token_prevails_over_one_at_a_node_without_the_copy`.

**Cost.** Each join rewrites the copy, which has about 300 bytes for each seller. Not timed.
