"""Indexes the transfers of releases up to 0.3.0 by the normalized spelling of their keys."""

from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.store.base import RowChanges, Store

# Release 0.3.0 indexed the exact spelling, and earlier ones had no index.
_OWNER_PREFIX = "ledger/transfer-owner/"
_BATCH_KEY_COUNT = 200


@dataclass(frozen=True)
class _IndexSpellings:
    idempotency_keys: list[str]

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> set[str]:
        owner_keys = {_OWNER_PREFIX + key for key in self.idempotency_keys}
        return {*owner_keys, *map(keys.build_transfer_spelling_key, self.idempotency_keys)}

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        changes = RowChanges()
        for idempotency_key in dict.fromkeys(self.idempotency_keys):
            if rows[spelling_key := keys.build_transfer_spelling_key(idempotency_key)] is None:
                changes.inserts.setdefault(spelling_key, msgspec.msgpack.encode(idempotency_key))
            if rows[owner_key := _OWNER_PREFIX + idempotency_key] is not None:
                changes.deletes.append(owner_key)
        return changes


async def index_transfer_spellings(store: Store) -> None:
    """Cover every stored transfer, refused ones included. Outcomes keep their exact keys."""
    async for idempotency_keys in _iterate_key_batches(store):
        await store.run_transaction(_IndexSpellings(idempotency_keys))


async def _iterate_key_batches(store: Store) -> AsyncIterator[list[str]]:
    prefix, last_key = keys.TRANSFER_OUTCOME_PREFIX, None
    while outcomes := await store.scan_documents(prefix, after=last_key, limit=_BATCH_KEY_COUNT):
        yield [outcome.key.removeprefix(prefix).partition("/")[2] for outcome in outcomes]
        last_key = outcomes[-1].key
