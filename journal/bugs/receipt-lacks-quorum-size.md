# Receipts lacked `quorum_size`

**Found by.** An independent model tester of the clients.

**Symptom.** A signed receipt had only `replica_count`, contrary to the docs.

**Cause.** The wire type omitted the stored field.

**Fix.** New journal positions set `is_quorum_signed`, and only their receipts have the field. Receipts are signed on
each read, so those of earlier payments would otherwise change.

**Test.** `test_receipt_names_the_quorum_size` in `tests/system/test_client_contracts.py`.
`tests/exchange/test_receipts.py` checks an earlier receipt's bytes.

**Cost.** One stored field with a default. A node of 0.2.0 that still runs signs a new payment's receipt without the
field.
