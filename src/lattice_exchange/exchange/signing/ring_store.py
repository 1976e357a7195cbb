"""The key ring of one root key, in the store."""

from collections.abc import Sequence

import msgspec

from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRing
from lattice_exchange.protocol.signatures import SignedDocument, compute_key_id, decode_document
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.blobs import get_blob, put_blob

RING_PREFIX = "key-ring/"


class RingStore:
    """The list of accepted documents is stored apart, because it grows with the ledger."""

    def __init__(self, store: Store, root_public_key: bytes) -> None:
        self._store = store
        self._key = RING_PREFIX + compute_key_id(root_public_key)

    async def find_ring(self) -> KeyRing | None:
        """Return the certificates and revocations, with every acknowledged change."""
        document = await self._store.get_monotonic(self._key)
        return None if document is None else document.decode(KeyRing)

    async def extend_ring(self, key_ring: KeyRing, puts: Sequence[Put] = ()) -> KeyRing:
        """Add the entries of `key_ring`. If one is new, `puts` are written atomically with it."""
        while True:
            document = await self._store.get_document(self._key)
            stored = None if document is None else document.decode(KeyRing)
            merged = key_ring if stored is None else stored.merge_with(key_ring)
            if merged == stored or await self._store.write_documents(
                [Put(self._key, msgspec.msgpack.encode(merged)), *puts],
                expected_revisions={self._key: None if document is None else document.revision},
            ):
                return merged

    async def put_accepted_documents(self, signed: SignedDocument) -> None:
        """Replace the verified list of accepted documents."""
        await put_blob(self._store, self._key, msgspec.msgpack.encode(signed))

    async def find_accepted_documents(self, key_ring: KeyRing) -> SignedDocument | None:
        """Return the list of accepted documents, if it follows all revocations of `key_ring`."""
        if not key_ring.revocations or (blob := await get_blob(self._store, self._key)) is None:
            return None
        signed = decode_record(blob, SignedDocument)
        revoked_key_ids = decode_document(signed, AcceptedDocuments).revoked_key_ids
        return signed if key_ring.revocations.keys() <= set(revoked_key_ids) else None
