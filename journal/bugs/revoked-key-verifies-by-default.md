# Verification accepted a revoked signing key by default

**Found by** a review of the design of key revocation.

**How it showed.** `verify_receipt(signed, public_key)` and `lattice buyer verify` accepted a receipt that was forged with a stolen node's key, after `revoke-key`.

**Cause.** The key ring was optional, and the root's public key says nothing about revocations.

**Fix.** The three functions require `key_ring`. The command fetches it from the exchange if it is given none, so the guides' commands work as before, and otherwise refuses.
A ring inside the saved file was rejected, because the forger writes that file.

**Test.** `test_revoked_key_is_not_accepted_by_default` and `test_command_verifies_nothing_without_the_revocations`.

**Cost.** A break: programs must pass a ring or `None`, and the command needs a ring, a connection or `--ignore-revocations`. A saved ring knows no later revocation.
