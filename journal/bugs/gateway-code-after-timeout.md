# A gateway's `not_found` after a timeout made a settled payment look refused

**Found by** an independent model tester of the clients' fixes.

**How it showed.** A gateway forwarded a payment, a deposit or a withdrawal, and answered HTTP 504. It answered the retry with its own
`{"code": "not_found"}` and HTTP 404, or `invalid_request` and 400. The SDK raised that refusal, although the funds had moved.

**Cause.** Both codes counted as proof that no attempt had applied.

**Fix.** After an attempt in doubt, they give `outcome_unknown` on the routes that move funds. A replaced first success is [another bug](proxy-imitates-refusal.md).

**Test.** `test_common_code_after_a_timeout_leaves_the_payment_in_doubt`.

**Cost.** A transfer to an unknown party whose first response is lost ends in `outcome_unknown`.
