# Three cursors were wrong

**Found by** an independent model tester of the clients.

**How it showed.** `/v1/credits` ignored `limit`. An empty `cursor` gave no tasks or quotes. A redelivered audit event had another cursor.

**Cause.** That route had no paging. An empty cursor was the lowest key. An audit's cursor kept the reader's journal position, which an
empty page advances.

**Fix.** Credits are paged, by 1,000 unless told otherwise. An empty cursor is the start. An audit's cursor has the journal entry that the
audit follows, unless the reader is already past it. The operator's list of node keys is still one page.

**Test.** `tests/exchange/test_list_paging.py` and `test_audit_event_has_one_cursor_whatever_was_read_before`.

**Cost.** One more read for a page with audits. Not timed.
