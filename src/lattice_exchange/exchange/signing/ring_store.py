"""The key ring of one root key, in the store."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRing
from lattice_exchange.protocol.signatures import SignedDocument, compute_key_id, decode_document
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.blobs import MANIFEST_PREFIX, get_blob, put_blob

RING_PREFIX = "key-ring/"


class _CachedList(NamedTuple):
    manifest: bytes
    signed: SignedDocument
    revoked_key_ids: frozenset[str]


class RingStore:
    """The list of accepted documents is stored apart, because it grows with the ledger."""

    def __init__(self, store: Store, root_public_key: bytes) -> None:
        self._store = store
        self._key = RING_PREFIX + compute_key_id(root_public_key)
        self._endorsement_prefix = f"issued/{compute_key_id(root_public_key)}/Endorsement/"
        self._cached_list: _CachedList | None = None
        self._list_lock = asyncio.Lock()

    async def find_ring(self) -> KeyRing | None:
        """Return the certificates and revocations, with every acknowledged change."""
        document = await self._store.get_monotonic(self._key)
        return None if document is None else document.decode(KeyRing)

    async def extend_ring(
        self,
        key_ring: KeyRing,
        puts: Sequence[Put] = (),
        condition: Mapping[str, str | None] | None = None,
    ) -> KeyRing:
        """Add the entries of `key_ring`. If one is new, `puts` are written atomically with it.

        That write raises `version_conflict` unless the revisions of `condition` hold.
        """
        condition = condition or {}
        while True:
            document = await self._store.get_document(self._key)
            stored = None if document is None else document.decode(KeyRing)
            merged = key_ring if stored is None else stored.merge_with(key_ring)
            if merged == stored or await self._store.write_documents(
                [Put(self._key, msgspec.msgpack.encode(merged)), *puts],
                expected_revisions={
                    self._key: document.revision if document else None,
                    **condition,
                },
            ):
                return merged
            await self._store.require_revisions(condition)

    async def put_accepted_documents(
        self, signed: SignedDocument, condition: Mapping[str, str | None] | None = None
    ) -> None:
        """Replace the verified list of accepted documents, if the revisions of `condition` hold."""
        await put_blob(self._store, self._key, msgspec.msgpack.encode(signed), condition=condition)

    async def find_accepted_documents(self, key_ring: KeyRing) -> SignedDocument | None:
        """Return the list of accepted documents, if it follows all revocations of `key_ring`."""
        if not key_ring.revocations or (accepted := await self._read_list()) is None:
            return None
        return accepted.signed if key_ring.revocations.keys() <= accepted.revoked_key_ids else None

    async def put_endorsement(self, digest: bytes, signed: SignedDocument) -> None:
        """Store the signed `Endorsement` of `digest`."""
        await self._store.put_object(self._endorsement_prefix + digest.hex(), signed)

    async def find_endorsement(self, digest: bytes) -> SignedDocument | None:
        """Return the signed `Endorsement` of `digest`, or None."""
        return await self._store.get_object(self._endorsement_prefix + digest.hex(), SignedDocument)

    async def read_endorsements(self) -> dict[str, SignedDocument]:
        """Return `KeyRing.endorsements`."""
        return {
            document.key.removeprefix(self._endorsement_prefix): document.decode(SignedDocument)
            async for document in self._store.iterate_documents(self._endorsement_prefix)
        }

    async def _read_list(self) -> _CachedList | None:
        """Read and decode the blob only if its manifest has changed."""
        if (manifest := await self._store.get_document(MANIFEST_PREFIX + self._key)) is None:
            return None
        async with self._list_lock:
            if self._cached_list is None or self._cached_list.manifest != manifest.value:
                if (blob := await get_blob(self._store, self._key)) is None:
                    return None
                self._cached_list = await asyncio.to_thread(_decode_list, manifest.value, blob)
            return self._cached_list


def _decode_list(manifest: bytes, blob: bytes) -> _CachedList:
    signed = decode_record(blob, SignedDocument)
    revoked_key_ids = decode_document(signed, AcceptedDocuments).revoked_key_ids
    return _CachedList(manifest, signed, frozenset(revoked_key_ids))
