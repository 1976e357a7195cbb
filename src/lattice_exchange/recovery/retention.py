"""Keeps the quotes and tasks of a recovered store until lost payments can be imported."""

from contextlib import suppress
from functools import partial

from lattice_exchange.store.base import Document, Put, Store
from lattice_exchange.store.blobs import MANIFEST_PREFIX, list_chunk_keys
from lattice_exchange.store.key_families import KeyFamily, list_prefixes
from lattice_exchange.store.retries import retry_store_call

IMPORT_PERIOD_SECONDS = 7 * 86_400

_REQUEST_PREFIX = f"{MANIFEST_PREFIX}task/"
_BATCH_BYTES = 4 * 1024 * 1024
_BATCH_SIZE = 500


async def postpone_purges(store: Store) -> None:
    """Keep each unsold quote and task for at least `IMPORT_PERIOD_SECONDS`.

    A payment that `store` has lost may have bought any of them. Their validity does not change.
    """
    for prefix in (*list_prefixes(KeyFamily.SOLD), _REQUEST_PREFIX):
        await _extend_prefix(store, prefix)


async def _extend_prefix(store: Store, prefix: str) -> None:
    after = None
    while page := await retry_store_call(partial(store.export_documents, prefix=prefix), after):
        purge_at = store.read_time() + IMPORT_PERIOD_SECONDS
        documents = [x for x in page if (x.expires_at or purge_at) < purge_at and not x.is_damaged]
        for manifest in documents if prefix == _REQUEST_PREFIX else ():
            with suppress(ValueError):  # A damaged row of release 0.2.0 has no checksum.
                for key in list_chunk_keys(manifest):
                    await _extend_prefix(store, key)
        if await _write_expiries(store, documents, purge_at):
            after = page[-1].key


async def _write_expiries(store: Store, documents: list[Document], purge_at: float) -> bool:
    """Return False if one of `documents` has changed since its read."""

    async def write_batch(batch: list[Document]) -> str | None:
        puts = [Put(document.key, document.value, purge_at) for document in batch]
        revisions = {document.key: document.revision for document in batch}
        return await store.write_documents(puts, expected_revisions=revisions)

    start = byte_count = 0
    for end, document in enumerate(documents, 1):
        byte_count += len(document.value)
        if byte_count >= _BATCH_BYTES or end in (start + _BATCH_SIZE, len(documents)):
            if not await retry_store_call(write_batch, documents[start:end]):
                return False
            start, byte_count = end, 0
    return True
