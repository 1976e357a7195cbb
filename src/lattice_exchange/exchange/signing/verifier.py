"""Verification of signed documents under every current and former key of the market."""

from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Self

import msgspec

from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.key_ring import KeyRing, verify_unrevoked
from lattice_exchange.protocol.signatures import (
    DocumentT,
    KeyCertificate,
    SignedDocument,
    verify_document,
)
from lattice_exchange.store.base import Store


@dataclass(frozen=True)
class DocumentVerifier:
    """A revoked or former key may be stolen, so its signature alone proves only integrity.

    Attributes:
        key_ring: The certificates and revocations of `root_public_key`.
        former_root_keys: The public keys of the replaced roots.
        former_certificates: The certificates that this node has seen under those roots.
        accepted_lists: Each known `AcceptedDocuments`. Only those of `root_public_key` count.
    """

    root_public_key: bytes
    key_ring: KeyRing
    former_root_keys: tuple[bytes, ...] = ()
    former_certificates: tuple[KeyCertificate, ...] = ()
    accepted_lists: tuple[SignedDocument, ...] = ()

    @classmethod
    def read_files(cls, files: KeyFiles) -> Self:
        """Return a verifier with what the node's disk knows."""
        return cls(
            files.root_public_key,
            files.read_ring(),
            files.read_former_root_keys(),
            files.read_former_certificates(),
        )

    @classmethod
    async def load_keys(
        cls, store: Store, files: KeyFiles, saved_ring: KeyRing | None = None
    ) -> Self:
        """Return a verifier with all that `store`, the node's disk and `saved_ring` know."""
        verifier, ring_store = cls.read_files(files), RingStore(store, files.root_public_key)
        key_ring = verifier.key_ring
        for other in filter(None, (await ring_store.find_ring(), saved_ring)):
            key_ring = key_ring.merge_with(other)
        accepted_lists = (
            await ring_store.find_accepted_documents(key_ring),
            saved_ring.accepted_documents if saved_ring else None,
        )
        return replace(
            verifier, key_ring=key_ring, accepted_lists=tuple(filter(None, accepted_lists))
        )

    def verify_untrusted(self, signed: SignedDocument, document_type: type[DocumentT]) -> DocumentT:
        """Accept a valid key of the current root, or a document in one of `accepted_lists`.

        Raises:
            LatticeError: `invalid_signature`.
        """
        for accepted_documents in self.accepted_lists:
            key_ring = msgspec.structs.replace(self.key_ring, accepted_documents=accepted_documents)
            with suppress(LatticeError):
                return verify_unrevoked(signed, document_type, self.root_public_key, key_ring)
        return verify_unrevoked(signed, document_type, self.root_public_key, self.key_ring)

    def verify_stored(self, signed: SignedDocument, document_type: type[DocumentT]) -> DocumentT:
        """Accept any key that the market has had, for a document from its own store or disk.

        Raises:
            LatticeError: `invalid_signature`.
        """
        attached = self.key_ring.attach_certificate(signed)
        try:
            return verify_document(attached, document_type, self.root_public_key)
        except LatticeError:
            for certificate in self.former_certificates:
                if certificate.key_id == signed.key_id:
                    uncertified = msgspec.structs.replace(signed, certificate=None)
                    return verify_document(uncertified, document_type, certificate.public_key)
            for root_key in self.former_root_keys:
                with suppress(LatticeError):
                    return verify_document(signed, document_type, root_key)
            raise

    def is_valid(self, signed: SignedDocument, document_type: type[msgspec.Struct]) -> bool:
        """Return whether `verify_untrusted` accepts `signed`."""
        try:
            self.verify_untrusted(signed, document_type)
        except LatticeError:
            return False
        return True
