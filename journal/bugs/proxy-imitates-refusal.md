# A proxy's response with a code of the exchange was reported as a refusal

**Found by** an independent model tester of the clients' fixes.

**How it showed.** A proxy forwarded a payment, and replaced its success with `{"code": "forbidden"}` and HTTP 403. The SDK raised that, although the buyer was charged.

**Cause.** A refusal had no evidence of its origin.

**Fix.** Each attempt of a payment or an operator's change sends a random `Lattice-Attempt-Id`, and the exchange's error repeats it. It is in the body, so that a proxy
that drops unknown headers turns no refusal into a doubt: without the request's header the field is empty. If the field is absent, the SDK reads the node's release from `/ready`.
An earlier one cannot give the evidence, so the SDK repeats the request, which returns the first result, and believes two equal refusals.
A signature was rejected: a proxy that sets out to forge the field has the API key too.

**Test.** `tests/client/test_proxy_faults.py`: `test_proxy_with_a_code_and_status_of_the_exchange_cannot_refuse`, the two tests before it, and two new `FAULTS`.

**Cost.** An optional header and an optional field, which earlier releases ignore. A refusal by an exchange of 0.4.0 takes two more requests, and
[up to two reads](proxy-imitates-earlier-refusal.md). Not timed.
