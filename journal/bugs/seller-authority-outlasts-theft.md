# The seller authority could not be replaced

**Found by** an independent model tester of keys and approvals.

**Symptom.** After every step for a stolen node, the thief could still connect as a clinic that was admitted and had not
joined.

**Cause.** No command replaced that authority, and a seller that has not joined is accepted with any certificate.

**Fix.** `replace-authority` replaces it too. A former one counts only for the key with which a seller has joined. Any
other seller needs a certificate that the current one or a root has signed directly, since a former one could issue
itself an intermediate.

**Tests.** `test_replaced_seller_authority_counts_only_for_sellers_that_have_joined`.

**Cost.** During the restarts, a new certificate works only at the restarted nodes.
