# A slow upload was sent twice

**Found by.** An independent model tester of the clients.

**Symptom.** An upload that filled the uplink was repeated at a second node.

**Cause.** It delayed its node's probes, so the node looked slow or failed.

**Fix.** An upload is not hedged while its chunks are being written.

**Test.** `test_upload_that_delays_the_probes_is_sent_once` in `tests/client/test_slow_links.py`.

**Cost.** If a node goes silent after an upload has started, failover waits 3 to 20 s from the last chunk.
