"""A payment's signed receipt does not change with the release, and a node keeps its last one."""

import asyncio

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange.exchange.settlement.issued_documents import build_receipt
from lattice_exchange.exchange.settlement.receipt_copies import ReceiptCopies, read_receipt_copies
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.key_ring import KeyRing
from lattice_exchange.protocol.signatures import DocumentSigner


def test_copy_of_a_settlement_replaces_that_of_a_void(tmp_path):
    signer = DocumentSigner(Ed25519PrivateKey.generate())
    verifier = DocumentVerifier(signer.public_key, KeyRing({}, {}))
    copies, statuses = ReceiptCopies(str(tmp_path), verifier), []
    fields = dict.fromkeys(["payment_id", "quote_id", "buyer_id", "journal_hash"], "p")
    fields |= {"amount_cents": 0, "lines": [], "journal_sequence": 2, "replica_count": 1}

    for status in ("voided", "settled", "voided"):
        receipt = signer.sign_document(Receipt(**fields, status=status))
        asyncio.run(copies.save_receipt("p", receipt, updated_at=50.0))
        statuses += [copy.status for copy in read_receipt_copies(copies.directory, verifier)[0]]

    assert statuses == ["voided", "settled", "settled"]
    assert (copies.directory / "p.json").stat().st_mtime == 50.0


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
