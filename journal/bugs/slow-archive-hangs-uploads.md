# A slow bucket hung every upload

**Found by** an independent model reviewer of the archive.

**How it showed.** With 0.7 s a request to the bucket, `create_task` never returned. A large sale stayed `held` in the same way.

**Cause.** A chunk's write waited until the archive's lag was below 1.3 s. The lag of an idle archiver on that bucket never is.

**Fix.** A write waits only until the archive has what preceded the call by 1.3 s. A backlog still paces the writes, and no wait exceeds 3.7 s.

**Test.** `test_large_write_proceeds_beside_a_constant_lag`.

**Cost.** Under a backlog, writes resume slightly earlier than before (not timed).
