"""Ed25519 signatures over the transmitted bytes of quotes, receipts and provenance statements.

A node signs with its own key. The market's root key, which stays offline, certifies that key.
"""

import functools
import hashlib
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.later_releases import decode_open_json

DocumentT = TypeVar("DocumentT", bound=msgspec.Struct)

_DOCUMENT_DIGEST_BYTES = 16


class KeyCertificate(msgspec.Struct, frozen=True):
    """The root key's statement that the raw `public_key` signs for the market.

    Attributes:
        signature: Of `lattice-exchange/v1/KeyCertificate`, `node_id` and `public_key` in
            hexadecimal, joined by newlines.
    """

    node_id: str
    public_key: bytes
    signature: bytes

    @property
    def key_id(self) -> str:
        """Identifies `public_key`."""
        return compute_key_id(self.public_key)


class SignedDocument(msgspec.Struct, frozen=True, omit_defaults=True):
    """A JSON document and the exchange's signature.

    Attributes:
        payload: The document as JSON text. Verification uses these bytes, never a re-encoding.
        signature: Ed25519 signature of `lattice-exchange/v1/<type name>`, a newline and `payload`.
        key_id: Identifies the key that signed, see `compute_key_id`.
        certificate: Of that key. Absent if it is the root key.
    """

    payload: str
    signature: bytes
    key_id: str
    certificate: KeyCertificate | None = None


class DocumentSigner:
    """Signs with a node's key and its `certificate`, or with the root key."""

    def __init__(
        self, private_key: Ed25519PrivateKey, certificate: KeyCertificate | None = None
    ) -> None:
        self._private_key = private_key
        self.certificate = certificate
        self.public_key = private_key.public_key().public_bytes_raw()
        self.key_id = compute_key_id(self.public_key)

    def sign_document(self, document: msgspec.Struct) -> SignedDocument:
        """Encode `document` as JSON and sign it under its type name."""
        return self.sign_payload(type(document), encode_payload(document))

    def sign_payload(self, document_type: type[msgspec.Struct], payload: str) -> SignedDocument:
        """Sign the JSON text `payload` under the name of `document_type`."""
        signature = self._private_key.sign(_build_message(document_type, payload))
        return SignedDocument(payload, signature, self.key_id, self.certificate)

    def certify_key(self, node_id: str, public_key: bytes) -> KeyCertificate:
        """Return a certificate for a node's key. Only those of the root key are accepted."""
        message = _build_certificate_message(node_id, public_key)
        return KeyCertificate(node_id, public_key, self._private_key.sign(message))


def compute_key_id(public_key: bytes) -> str:
    """Return the first 16 hexadecimal digits of the SHA-256 digest of the raw `public_key`."""
    return hashlib.sha256(public_key).hexdigest()[:16]


def encode_payload(document: msgspec.Struct) -> str:
    """Return the text that a signature of `document` covers."""
    return msgspec.json.encode(document).decode()


def hash_payload(document_type: type[msgspec.Struct], payload: str) -> bytes:
    """Return a digest that identifies a document, whichever key has signed it."""
    return hashlib.sha256(_build_message(document_type, payload)).digest()[:_DOCUMENT_DIGEST_BYTES]


def write_key_file(key_file: Path, private_key: Ed25519PrivateKey) -> None:
    """Write `private_key` in unencrypted PKCS #8 PEM format."""
    content = private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_private_file(key_file, content)


def read_key_file(key_file: Path) -> Ed25519PrivateKey:
    """Read the PEM private key in `key_file`."""
    try:
        private_key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
    except (TypeError, ValueError):
        private_key = None
    if not isinstance(private_key, Ed25519PrivateKey):
        raise LatticeError(ErrorCode.INVALID_FILE, f"{key_file} is not an Ed25519 private key")
    return private_key


def load_signer(key_file: Path) -> DocumentSigner:
    """Return a signer for the root key in `key_file`."""
    return DocumentSigner(read_key_file(key_file))


def verify_document(
    signed: SignedDocument, document_type: type[DocumentT], public_key: bytes
) -> DocumentT:
    """Verify the untrusted `signed` against the raw root `public_key`, offline, and decode it.

    It knows no revocation. `key_ring.verify_unrevoked` does.

    Raises:
        LatticeError: `invalid_signature` unless the root, or a key that it has certified, signed
            this payload as `document_type`.
    """
    try:
        certificate = signed.certificate
        key = _load_key(certificate, bytes(public_key))
        key.verify(signed.signature, _build_message(document_type, signed.payload))
        # A revocation names the key by this field.
        if signed.key_id != (certificate.key_id if certificate else compute_key_id(public_key)):
            raise InvalidSignature
    except (InvalidSignature, ValueError):
        raise _build_signature_error(document_type, public_key) from None
    return decode_document(signed, document_type)


def verify_root_document(
    signed: SignedDocument, document_type: type[DocumentT], public_key: bytes
) -> DocumentT:
    """Like `verify_document`, but accept only a signature of the root key itself."""
    uncertified = msgspec.structs.replace(signed, certificate=None)
    return verify_document(uncertified, document_type, public_key)


def verify_certificate(certificate: KeyCertificate, public_key: bytes) -> None:
    """Raise `invalid_signature` unless the root `public_key` has signed `certificate`."""
    try:
        _load_key(certificate, bytes(public_key))
    except (InvalidSignature, ValueError):
        raise _build_signature_error(KeyCertificate, public_key) from None


def decode_document(signed: SignedDocument, document_type: type[DocumentT]) -> DocumentT:
    """Decode `signed` without verification. Use only for documents from a trusted source."""
    return decode_open_json(signed.payload, document_type)


@functools.lru_cache(maxsize=1024)
def _load_key(certificate: KeyCertificate | None, root_public_key: bytes) -> Ed25519PublicKey:
    root_key = Ed25519PublicKey.from_public_bytes(root_public_key)
    if certificate is None:
        return root_key
    message = _build_certificate_message(certificate.node_id, certificate.public_key)
    root_key.verify(certificate.signature, message)
    return Ed25519PublicKey.from_public_bytes(certificate.public_key)


def _build_signature_error(document_type: type[msgspec.Struct], public_key: bytes) -> LatticeError:
    return LatticeError(
        ErrorCode.INVALID_SIGNATURE,
        f"the {document_type.__name__} is not signed by key {compute_key_id(public_key)}",
    )


def _build_certificate_message(node_id: str, public_key: bytes) -> bytes:
    return _build_message(KeyCertificate, f"{node_id}\n{public_key.hex()}")


def _build_message(document_type: type[msgspec.Struct], payload: str) -> bytes:
    return f"lattice-exchange/v1/{document_type.__name__}\n{payload}".encode(errors="surrogatepass")
