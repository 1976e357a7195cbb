"""A payment's signed receipt does not change with the release."""

import msgspec

from lattice_exchange.exchange.settlement.issued_documents import build_receipt
from lattice_exchange.ledger.types import Payment


def test_receipt_of_an_earlier_release_keeps_its_bytes():
    stored_fields = {
        "payment_id": "p",
        "quote_id": "q",
        "buyer_id": "b",
        "amount_cents": 0,
        "lines": [],
        "status": "settled",
        "created_at": 0.0,
        "updated_at": 0.0,
        "expires_at": 0.0,
        "hold_sequence": 1,
        "receipt": {
            "journal_sequence": 2,
            "journal_hash": "h",
            "replica_count": 3,
            "quorum_size": 2,
        },
    }

    assert msgspec.json.encode(build_receipt(msgspec.convert(stored_fields, Payment))) == (
        b'{"format_version":1,"payment_id":"p","quote_id":"q","buyer_id":"b","status":"settled",'
        b'"amount_cents":0,"lines":[],"journal_sequence":2,"journal_hash":"h","replica_count":3}'
    )
