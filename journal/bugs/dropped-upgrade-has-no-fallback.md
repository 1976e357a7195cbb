# Quotes failed behind a proxy that drops WebSocket upgrades

**Found by.** The project's own records.

**Symptom.** Every quote was `unavailable`, while other calls worked.

**Cause.** Only an HTTP refusal of the upgrade selected the fallback.

**Fix.** After a closed or unanswered upgrade, the SDK probes the address on a new connection, and uses HTTP if it is
ready.

**Test.** `test_quote_uses_http_if_a_proxy_drops_the_websocket_upgrade` in `tests/client/test_slow_links.py`.

**Cost.** One more connection for each such upgrade. Behind a silent proxy, quotes wait 10 s whenever the stream is
retried, 30 s after the last try.
