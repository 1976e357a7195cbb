"""Signs with this node's key, verifies the other nodes' signatures, and follows the key ring."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

import msgspec
import structlog
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.key_ring import Endorsement, KeyRing
from lattice_exchange.protocol.signatures import (
    DocumentSigner,
    DocumentT,
    KeyCertificate,
    SignedDocument,
    compute_key_id,
    hash_payload,
    verify_certificate,
)
from lattice_exchange.store.base import Put, Store

_logger = structlog.get_logger()


class NodeSigner:
    """A node's view of the market's signing keys.

    Attributes:
        public_key: The market's root key.
        key_ring: As of the latest refresh, without its accepted documents.
        is_revoked: Set once the node's own key is revoked. The node must then stop.
    """

    def __init__(self, store: Store, files: KeyFiles) -> None:
        self.public_key = files.root_public_key
        self.ring_store = RingStore(store, self.public_key)
        self._file_verifier = DocumentVerifier.read_files(files)
        self.key_ring = self._file_verifier.key_ring
        self.is_revoked = asyncio.Event()
        self._files = files
        self._signer = files.load_signer()
        self._candidate_key = Ed25519PrivateKey.generate()
        self._is_published = False
        self._copied_ring: KeyRing | None = None
        self._file_lock = asyncio.Lock()

    @property
    def key_id(self) -> str:
        """Identifies the key that the node signs with."""
        return self._signer.key_id

    @property
    def verifier(self) -> DocumentVerifier:
        """Knows the former keys and `key_ring`, but no accepted documents."""
        return replace(self._file_verifier, key_ring=self.key_ring)

    def sign_document(self, document: msgspec.Struct) -> SignedDocument:
        """Sign `document`, or raise as `require_valid_key` does."""
        self.require_valid_key()
        return self._signer.sign_document(document)

    def require_valid_key(self) -> None:
        """Raise `unavailable` if the node's own key is revoked."""
        if self.key_id in self.key_ring.revocations:
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"the node's signing key {self.key_id} is revoked; its operator must run "
                "`lattice exchange init` for it again",
            )

    async def verify_signature(
        self, signed: SignedDocument, document_type: type[DocumentT]
    ) -> DocumentT:
        """Verify the untrusted `signed`, even if its key is revoked or its root is replaced."""
        if signed.certificate is None and signed.key_id not in self.key_ring.certificates:
            await self.refresh_ring()
        return self.verifier.verify_stored(signed, document_type)

    async def renew_signatures(
        self,
        stored: Sequence[SignedDocument],
        document_type: type[msgspec.Struct],
        *,
        has_key_ring: bool = False,
    ) -> list[SignedDocument]:
        """Return the store's documents, and sign those of a replaced root again.

        For a caller that `has_key_ring`, those that the ring accepts keep their signatures.
        """
        if not any(map(self._is_under_former_root, stored)):
            return list(stored)
        await self.refresh_ring()
        verifier = self.verifier
        if has_key_ring and (
            accepted_documents := await self.ring_store.find_accepted_documents(verifier.key_ring)
        ):
            verifier = replace(verifier, accepted_lists=(accepted_documents,))
        self.require_valid_key()
        signer = self._signer

        def renew_signature(signed: SignedDocument) -> SignedDocument:
            if self._is_under_former_root(signed) and not verifier.is_valid(signed, document_type):
                with suppress(LatticeError):  # An unknown key's document stays unverifiable.
                    verifier.verify_stored(signed, document_type)
                    return signer.sign_payload(document_type, signed.payload)
            return signed

        return await asyncio.to_thread(lambda: list(map(renew_signature, stored)))

    async def endorse_document(
        self, signed: SignedDocument, document_type: type[msgspec.Struct]
    ) -> None:
        """Add a document of a payment in the ledger to the key ring, if its key is no longer valid.

        A later revocation, of that key or of this node's, lists the document itself.
        """
        await self.refresh_ring()
        if signed.key_id in self.key_ring.revocations or self._is_under_former_root(signed):
            digest = hash_payload(document_type, signed.payload)
            await self.ring_store.put_endorsement(digest, self.sign_document(Endorsement(digest)))

    async def refresh_ring(self) -> None:
        """Make `key_ring` reflect every change that was acknowledged before this call."""
        if (stored := await self.ring_store.find_ring()) is not None:
            await self._adopt_ring(stored)

    async def synchronize_ring(self) -> None:
        """Refresh `key_ring`, and add to the store what only this node has."""
        stored = await self.ring_store.find_ring()
        await self._adopt_ring(stored or self.key_ring)
        # A store that has lost everything must stay empty for its restore.
        if stored != self.key_ring and (stored is not None or not self._is_published):
            await self.extend_ring(self.key_ring)
        self._is_published = True

    async def extend_ring(
        self,
        key_ring: KeyRing,
        puts: Sequence[Put] = (),
        condition: Mapping[str, str | None] | None = None,
    ) -> None:
        """Store the verified entries of `key_ring`, as `RingStore.extend_ring` does."""
        await self._adopt_ring(await self.ring_store.extend_ring(key_ring, puts, condition))

    def get_candidate_key(self) -> bytes:
        """Return the public key for the next rotation. Its private key is only in memory."""
        if self._signer.certificate is None:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                "the node signs with the root key; run `lattice exchange init` for it again",
            )
        return self._candidate_key.public_key().public_bytes_raw()

    async def activate_key(
        self,
        certificate: KeyCertificate,
        puts: Sequence[Put],
        condition: Mapping[str, str | None] | None = None,
    ) -> None:
        """Sign with the candidate key from now on, and destroy the previous key."""
        verify_certificate(certificate, self.public_key)
        if certificate.key_id == self.key_id:
            return
        private_key = self._candidate_key
        if certificate.public_key != self.get_candidate_key():
            message = "the certificate is not for this node's candidate key; repeat the rotation"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        await self.extend_ring(KeyRing({certificate.key_id: certificate}, {}), puts, condition)
        # An interrupted rotation leaves the candidate in the ring, where it looks retired.
        if certificate.key_id in self.key_ring.revocations:
            self._candidate_key = Ed25519PrivateKey.generate()
            message = f"the candidate key {certificate.key_id} is revoked; repeat the rotation"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        async with self._file_lock:
            try:  # No cancellation may separate the file from the key in use.
                self._files.replace_key(private_key, certificate)
            except OSError as error:
                message = f"the node cannot write its signing_key_file: {error.strerror}"
                raise LatticeError(ErrorCode.INVALID_REQUEST, message) from None
            self._signer = DocumentSigner(private_key, certificate)
            self._candidate_key = Ed25519PrivateKey.generate()

    def _is_under_former_root(self, signed: SignedDocument) -> bool:
        if (certificate := self.key_ring.attach_certificate(signed).certificate) is None:
            return signed.key_id != compute_key_id(self.public_key)
        try:
            verify_certificate(certificate, self.public_key)
        except LatticeError:
            return True
        return False

    async def _adopt_ring(self, key_ring: KeyRing) -> None:
        self.key_ring = self.key_ring.merge_with(key_ring)
        if self.key_ring != self._copied_ring:
            self._copied_ring = self.key_ring
            async with self._file_lock:
                try:
                    await asyncio.to_thread(self._files.extend_ring, self.key_ring)
                except (OSError, LatticeError) as error:
                    _logger.warning("key_ring_not_copied", error=str(error))
        if self.key_id in self.key_ring.revocations:
            self.is_revoked.set()
