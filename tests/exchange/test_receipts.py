"""A payment's signed receipt does not change with the release."""

from types import SimpleNamespace

import msgspec

from lattice_exchange.exchange.http.payment_routes import describe_payment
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
    signer = SimpleNamespace(sign_document=msgspec.json.encode)

    assert describe_payment(msgspec.convert(stored_fields, Payment), signer).receipt == (
        b'{"format_version":1,"payment_id":"p","quote_id":"q","buyer_id":"b","status":"settled",'
        b'"amount_cents":0,"lines":[],"journal_sequence":2,"journal_hash":"h","replica_count":3}'
    )
