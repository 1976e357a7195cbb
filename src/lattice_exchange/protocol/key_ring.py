"""The statements of a market's root key about its nodes' keys.

The thief of a key can write any time into a document. So a revocation names no time: the root lists
the documents of the payments that the ledger has, and a revoked key is accepted for those alone.
"""

import functools
import json
from pathlib import Path

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.signatures import (
    DocumentT,
    KeyCertificate,
    SignedDocument,
    decode_document,
    hash_payload,
    verify_document,
    verify_root_document,
)


class KeyRevocation(msgspec.Struct, frozen=True):
    """The payload of the root key's statement that `key_id` signs no more."""

    key_id: str
    format_version: int = 1


class AcceptedDocuments(msgspec.Struct, frozen=True):
    """The payload of the root key's list of the documents that outlast a revocation.

    Attributes:
        revoked_key_ids: The keys that were revoked before the list was read from the ledger.
        digests: The concatenated `hash_payload` of each paid quote, receipt and provenance.
    """

    revoked_key_ids: list[str]
    digests: bytes
    format_version: int = 1


class Endorsement(msgspec.Struct, frozen=True):
    """The payload of a node's statement that a revoked key's quote is the one that it has sold.

    Attributes:
        digest: The quote's `hash_payload`.
    """

    digest: bytes
    format_version: int = 1


class KeyRing(msgspec.Struct, frozen=True):
    """Every certified key and every revocation. Entries are only ever added.

    Attributes:
        certificates: By key ID.
        revocations: A signed `KeyRevocation` by key ID.
        accepted_documents: A signed `AcceptedDocuments`, once a key is revoked.
        endorsements: A signed `Endorsement` by its digest in hexadecimal, for each quote that may
            have been paid after the root signed that list.
    """

    certificates: dict[str, KeyCertificate]
    revocations: dict[str, SignedDocument]
    accepted_documents: SignedDocument | None = None
    format_version: int = 1
    endorsements: dict[str, SignedDocument] = {}

    def merge_with(self, other: "KeyRing") -> "KeyRing":
        """Return the certificates and revocations of both rings."""
        return KeyRing(other.certificates | self.certificates, other.revocations | self.revocations)

    def attach_certificate(self, signed: SignedDocument) -> SignedDocument:
        """Return `signed` with its key's certificate, which a client may have left out."""
        certificate = signed.certificate or self.certificates.get(signed.key_id)
        return msgspec.structs.replace(signed, certificate=certificate)


def read_key_ring(path: str | Path) -> KeyRing:
    """Read the JSON that `lattice buyer key-ring` prints."""
    try:
        content = Path(path).read_bytes()
        # A redirection in PowerShell writes UTF-16.
        text = content.decode(json.detect_encoding(content))
        return decode_record(text, KeyRing, msgspec.json.decode)
    except (OSError, ValueError) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is no key ring: {error}") from None


def verify_unrevoked(
    signed: SignedDocument,
    document_type: type[DocumentT],
    public_key: bytes,
    key_ring: KeyRing | None,
) -> DocumentT:
    """Like `verify_document`, but with the revocations and the accepted documents of `key_ring`."""
    key_ring = key_ring or KeyRing({}, {})
    try:
        require_unrevoked(signed, document_type, key_ring)
        return verify_document(key_ring.attach_certificate(signed), document_type, public_key)
    except LatticeError:
        if not _is_accepted(hash_payload(document_type, signed.payload), public_key, key_ring):
            raise
    return decode_document(signed, document_type)


def require_unrevoked(
    signed: SignedDocument, document_type: type[msgspec.Struct], key_ring: KeyRing
) -> None:
    """Raise `invalid_signature` if `key_ring` revokes the key of `signed`."""
    if signed.key_id in key_ring.revocations:
        raise LatticeError(
            ErrorCode.INVALID_SIGNATURE,
            f"the {document_type.__name__} is signed by the revoked key {signed.key_id}, and is "
            "not among the documents that the market issued before the revocation",
        )


def _is_accepted(digest: bytes, public_key: bytes, key_ring: KeyRing) -> bool:
    accepted_documents = key_ring.accepted_documents
    if accepted_documents and digest in _verify_digests(accepted_documents, bytes(public_key)):
        return True
    endorsement = key_ring.endorsements.get(digest.hex())
    if endorsement is None or endorsement.key_id in key_ring.revocations:
        return False
    return verify_document(endorsement, Endorsement, public_key).digest == digest


@functools.lru_cache(maxsize=1)
def _verify_digests(accepted_documents: SignedDocument, public_key: bytes) -> bytes:
    return verify_root_document(accepted_documents, AcceptedDocuments, public_key).digests
