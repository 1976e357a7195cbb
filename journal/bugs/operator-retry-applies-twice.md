# The SDK's retry applied an operator's change twice

**Found by** independent model testers of the clients and of the operator's tools.

**How it showed.** A reactivation whose response was late undid a later suspension. A lost response logged one change twice. Of two
overlapping `set-quota` commands, one reverted the other's confirmed limit.

**Cause.** A retry could not tell its own first attempt from another operator's change: both gave `version_conflict`. The SDK
then read the new version and sent the change again. `set-quota` also read the quota before the version that guarded it.

**Fix.** All attempts of a call have one `request_id` and one precondition. The directory's log entry stores a hash of the ID and the
body, so any node answers a repeat with the first result. An audit review stores its result and its log entry in the review's
own write. An admission's secrets are an HMAC of the request under the signing key, so a repeat returns them although the store
has only hashes. The SDK never repeats after `version_conflict`. So that independent changes still succeed, a request with an ID
conflicts only with a later change that gave one of its own fields another value.

**Test.** `tests/system/test_operator_retries.py` loses, repeats and delays each kind of change through a proxy. Two tests in
`tests/client/test_transport.py` had required the repeat under a new version, and now require an unchanged one.

**Cost.** Of two overlapping changes to one field, the later arrival fails and must be run again. Each node keeps the log entries
that have a request hash in memory. An exchange of release 0.2.0 ignores `request_id`, so a lost response there ends in an error.
Speed was not measured.
