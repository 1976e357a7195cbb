# A replica's database port accepted TLS 1.2

**Found by.** An independent model tester of the privacy and security promises.

**Symptom.** A client with the nodes' certificate negotiated TLS 1.2, although every link is documented to use 1.3.

**Cause.** `mongod` allows 1.2 by default.

**Fix.** The supervisor disables the earlier versions.

**Test.** `test_replica_refuses_tls_before_version_1_3`.

**Cost.** None.
