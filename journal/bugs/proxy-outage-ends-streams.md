# A proxy ended `events --follow`, and blocked every quote

**Found by** an independent model tester of the clients.

**How it showed.** The follower exited at a load balancer's 404 or maintenance page. No quote succeeded if a proxy relayed HTTP 101 and
closed.

**Cause.** A proxy's 4xx meant a wrong URL even after successful calls. Only a failed handshake made quotes use HTTP.

**Fix.** A URL that has worked is retried, and the follower also outlasts foreign codes. A stream that closes before its first message, or
is silent on three connections, gives way to HTTP if a probe succeeds.

**Test.** `test_follower_survives_the_answer_of_a_proxy` and `test_quote_uses_http_if_a_proxy_relays_only_the_handshake`.

**Cost.** None.
