# An upload to a full disk killed the node

**Found by** an independent model tester of the core.

**How it showed.** The upload was refused, and the node died with SIGSEGV at the next garbage collection.

**Cause.** The error's traceback kept a `memoryview` and a `PickleBuffer` of it in a reference cycle. CPython clears
such a view although it has exports.

**Fix.** A `PickleBuffer` wraps an array, which the collector does not traverse, also when arrays are pickled. A failed
write deletes its partial file at once.

**Test.** `test_failed_write_of_a_chunk_does_not_crash_the_process`.

**Cost.** None known. Not timed.
