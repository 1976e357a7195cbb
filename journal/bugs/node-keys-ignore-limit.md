# `/v1/operator/node-keys` ignored `limit` and `cursor`

**Found by** an independent model tester of the SDK.

**How it showed.** Any values, valid or not, returned the whole list.

**Cause.** The handler had no paging parameters.

**Fix.** It pages by node ID and key ID, 1,000 keys by default. Every SDK already follows its `next_cursor`.

**Test.** `test_node_keys_are_paged_by_node`.

**Cost.** The keys of one node are now ordered by key ID.
