"""Ed25519 signatures over the transmitted bytes of quotes and receipts."""

import hashlib
import hmac
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

DocumentT = TypeVar("DocumentT", bound=msgspec.Struct)


class SignedDocument(msgspec.Struct, frozen=True):
    """A JSON document and the exchange's signature.

    Attributes:
        payload: The document as JSON text. Verification uses these bytes, never a re-encoding.
        signature: Ed25519 signature of `lattice-exchange/v1/<type name>`, a newline and `payload`.
        key_id: Identifies the public key, see `compute_key_id`.
    """

    payload: str
    signature: bytes
    key_id: str


class DocumentSigner:
    """Signs documents with the key that all exchange nodes share."""

    def __init__(self, private_key: Ed25519PrivateKey) -> None:
        self._private_key = private_key
        self.public_key = private_key.public_key().public_bytes_raw()
        self.key_id = compute_key_id(self.public_key)

    def sign_document(self, document: msgspec.Struct) -> SignedDocument:
        """Encode `document` as JSON and sign it under its type name."""
        payload = msgspec.json.encode(document).decode()
        signature = self._private_key.sign(_build_message(type(document), payload))
        return SignedDocument(payload=payload, signature=signature, key_id=self.key_id)

    def derive_secret(self, purpose: str, *parts: str) -> bytes:
        """Return 32 bytes that are equal on all nodes, and unpredictable without the key."""
        message = msgspec.json.encode([purpose, *parts])
        return hmac.digest(self._private_key.private_bytes_raw(), message, "sha256")


def compute_key_id(public_key: bytes) -> str:
    """Return the first 16 hexadecimal digits of the SHA-256 digest of the raw `public_key`."""
    return hashlib.sha256(public_key).hexdigest()[:16]


def generate_signing_key_pem() -> bytes:
    """Return a new Ed25519 private key in unencrypted PKCS #8 PEM format."""
    return Ed25519PrivateKey.generate().private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def load_signer(key_file: Path) -> DocumentSigner:
    """Read the PEM private key in `key_file`."""
    private_key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
    if not isinstance(private_key, Ed25519PrivateKey):
        raise LatticeError(ErrorCode.INVALID_FILE, f"{key_file} is not an Ed25519 private key")
    return DocumentSigner(private_key)


def verify_document(
    signed: SignedDocument, document_type: type[DocumentT], public_key: bytes
) -> DocumentT:
    """Verify the untrusted `signed` against the raw `public_key`, offline, and decode it.

    Raises:
        LatticeError: `invalid_signature` if the key did not sign this payload as `document_type`.
    """
    try:
        message = _build_message(document_type, signed.payload)
        Ed25519PublicKey.from_public_bytes(public_key).verify(signed.signature, message)
    except (InvalidSignature, ValueError):
        raise LatticeError(
            ErrorCode.INVALID_SIGNATURE,
            f"the {document_type.__name__} is not signed by key {compute_key_id(public_key)}",
        ) from None
    return decode_document(signed, document_type)


def decode_document(signed: SignedDocument, document_type: type[DocumentT]) -> DocumentT:
    """Decode `signed` without verification. Use only for documents from a trusted source."""
    return decode_record(signed.payload, document_type, msgspec.json.decode)


def _build_message(document_type: type[msgspec.Struct], payload: str) -> bytes:
    return f"lattice-exchange/v1/{document_type.__name__}\n{payload}".encode()
