# Each `key-ring` request decoded the whole list on the event loop

**Found by** reading the code of the key ring.

**Symptom.** Not observed: the list has up to 48 bytes a payment, and none above a hundred payments was built.

**Cause.** The node read and decoded the list for each request, to compare its revoked keys with the ring's.

**Fix.** It decodes the list in a thread, and keeps it until the blob's manifest changes. The response is still encoded
on the event loop.

**Tests.** `test_accepted_documents_are_decoded_once_and_off_the_event_loop`.

**Cost.** The list stays in the node's memory. Not timed.
