# The clients broke small documented contracts

**Found by.** Independent model testers of the clients and of histories.

**Symptom.** `settlement_paused` advised a retry that could not succeed. Repeating a voided payment gave
`not_found`. SIGTERM gave a plain 500. Keys were limited to 128 characters, `public-key` lacked `--json`, three raw
exceptions left the SDK, and `buyer verify` accepted an edited readable price.

**Cause.** The code had the wrong error class. Paying by ID first read the quote, which only a settlement retains.
Uvicorn answers a cancelled request itself. `verify` ignored the unsigned fields.

**Fix.** Each is corrected where it arose. A node closes the connections of unfinished requests before Uvicorn
cancels them. Receipts still lack `quorum_size`: they are signed anew at each read, so a new field would change the
receipts of earlier payments.

**Test.** `tests/system/test_client_contracts.py`.

**Cost.** `settlement_paused` has another exception class. Paying an unknown quote ID reads the buyer's payments
once.

**Remainder,** found by an independent model tester of the clients' fixes. `buyer verify` refused an unedited quote that the command
line of 0.2.0 had saved from a newer exchange, because its lines lack `pilot_ids`. A nested record may now lack a field, as the
outer one could. Test: `test_saved_line_may_lack_a_newer_field_but_not_differ`.
