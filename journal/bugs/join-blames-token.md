# `join` blamed a valid token, and changed what it should not

**Found by** independent model testers of networks and of the clients.

**Symptom.** Behind a proxy that inspects TLS, a valid token was "unknown, used or revoked". Another seller's token
rebound a listed node, whose next erasure then ended its segment. A failed `join` replaced `ca.pem`.

**Cause.** The proxy drops the client certificate, so the greeting after the join was refused with the same code as a
bad token. The seller's ID was never compared, and the authority was copied before the first connection.

**Fix.** That refusal has its own message. Another seller's certificate is refused if the directory has segments, and
the authority is stored with the certificate.

**Tests.** `tests/exchange/market/test_joining.py`.

**Cost.** The other seller's token is used up, because only the exchange's reply names its seller.
