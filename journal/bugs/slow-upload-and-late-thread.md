# A slow upload never completed, and a late thread crashed

**Found by.** An independent model tester of the clients, and one who worked from public bug reports.

**Symptom.** An upload of over 150 s always failed. A thread that outlived the main one got `RuntimeError` for a
host name.

**Cause.** `timeout_seconds` covered sending the body. Names were resolved in asyncio's default executor, which
Python closes before it joins other threads.

**Fix.** Each chunk of an upload restarts the timeout. The client's loop runs such calls in daemon threads. A slow
upload can still be sent twice if it delays the client's own probes.

**Test.** `tests/client/test_slow_links.py`.

**Cost.** A thread is started for each name resolution.
