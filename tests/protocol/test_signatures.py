"""Signed documents verify offline, and only as the type and bytes that were signed."""

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import DocumentSigner, SignedDocument, verify_document


class Offer(msgspec.Struct):
    price_cents: int


class Refund(msgspec.Struct):
    price_cents: int


SIGNER = DocumentSigner(Ed25519PrivateKey.generate())
SIGNED = SIGNER.sign_document(Offer(price_cents=100))


def test_document_verifies_after_a_json_round_trip():
    received = msgspec.json.decode(msgspec.json.encode(SIGNED), type=SignedDocument)

    assert verify_document(received, Offer, SIGNER.public_key) == Offer(price_cents=100)


@pytest.mark.parametrize(
    ("changes", "document_type", "public_key"),
    [
        ({"payload": '{"price_cents":1}'}, Offer, SIGNER.public_key),
        ({"payload": '{"price_cents": 100}'}, Offer, SIGNER.public_key),
        ({"payload": "\ud800"}, Offer, SIGNER.public_key),
        ({"signature": b""}, Offer, SIGNER.public_key),
        ({}, Refund, SIGNER.public_key),
        ({}, Offer, DocumentSigner(Ed25519PrivateKey.generate()).public_key),
    ],
    ids=["value", "whitespace", "surrogate", "empty-signature", "other-type", "other-key"],
)
def test_altered_document_is_refused(changes, document_type, public_key):
    with pytest.raises(LatticeError) as error:
        verify_document(msgspec.structs.replace(SIGNED, **changes), document_type, public_key)

    assert error.value.code is ErrorCode.INVALID_SIGNATURE
