# Small requests filled or stalled a node

**Found by.** An independent model tester of access control.

**Symptom.** Without a key, 40 sign-in forms of 1 MB left 812 MiB in a node. A seller's form of 32 MiB stalled it
for 20 s. A gzip file of 8 KB made a worker allocate 2 GiB.

**Cause.** Litestar parses any number of URL-encoded fields on the event loop, and caches the last 1,024 results. It
caches queries and cookies in the same way. The upload route checked the role after parsing, and the row limit after
loading the whole table.

**Fix.** The console parses forms itself, with limits on bytes and fields, after the role check. Public forms may
have 4 KiB. The query and cookie caches are cleared after a large header. Uploads are checked after each block,
against the row limit and, in the console, `max_upload_bytes`.

An independent model tester of this fix filled 2 GiB with long labels, so text now counts against the limit too.

**Test.** `tests/exchange/node/test_request_bounds.py`.

**Cost.** The console refuses compressed files that decode to more than `max_upload_bytes`, as the API would. The
node uses three of Litestar's private functions.
