# A repeated `publish-schema` conflicted on another processor

**Found by** an independent model tester of request histories.

**How it showed.** The same request got `idempotency_conflict` from a node with other BLAS kernels, with the advice to
publish a second schema.

**Cause.** The node fitted the transform again, and compared its bytes.

**Fix.** If the bytes differ, it compares the stored reference set and all other fields.

**Test.** `test_schema_request_can_be_repeated_on_another_processor`.

**Cost.** Such a repetition reads the reference set. Not timed.
