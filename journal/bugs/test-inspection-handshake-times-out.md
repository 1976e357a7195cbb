# A test's inspection of a replica timed out on a busy machine

**Found by** a full test run beside other clusters. `test_client_that_reaches_one_secondary_confirms_nothing` failed in its
setup, before any fault, with a TLS handshake timeout.

**Cause.** The tests' own connection to a replica used the product's connection timeout of 1.5 s, without the product's retries.

**Fix.** That connection has the driver's default of 20 s. The product's clients and the tests' assertions are unchanged.

**Cost.** None.
