# A shutdown logged a traceback for each unfinished request

**Found by** independent model testers of fault histories. The latest counted 737 in six shutdowns.

**How it showed.** "Exception in ASGI application", ending in "timeout graceful shutdown exceeded". A node that was stopped beside paused replicas logged 198.

**Cause.** Uvicorn cancels the requests that remain after its timeout, and then logs its own `CancelledError` as the application's failure.

**Fix.** The server ends such a request normally. Its connection was already closed without an answer, and one line still has their count. The same stop logged none.

**Test.** `test_shutdown_cancels_a_request_without_a_traceback`.

**Cost.** None.
