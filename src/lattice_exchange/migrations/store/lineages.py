"""Removes what releases 0.2.0 and 0.3.0 stored about lineages outside the ledger."""

from contextlib import suppress
from typing import Any

import msgspec

from lattice_exchange.store.base import Store

_OBSOLETE_PREFIXES = (
    "joined-lineages/",
    "lineage-alias/",
    "migration/lineages",
    "task-lineage/",
    "training-sets/",
)
_BATCH_KEY_COUNT = 200


async def delete_lineage_documents(store: Store) -> None:
    """Delete the index of training sets, and the option `ignore_purchases` of stored requests."""
    # Only an export yields damaged documents, which must not prevent an upgrade.
    keys = [
        x.key
        for prefix in _OBSOLETE_PREFIXES
        async for x in store.iterate_exported_documents(prefix)
    ]
    for start in range(0, len(keys), _BATCH_KEY_COUNT):
        await store.write_documents(deletes=keys[start : start + _BATCH_KEY_COUNT])
    for key in [
        x.key async for x in store.iterate_exported_documents("valuation/job/") if not x.is_damaged
    ]:
        with suppress(msgspec.DecodeError):
            await _convert_job(store, key)


async def _convert_job(store: Store, key: str) -> None:
    if (document := await store.get_document(key)) is None:
        return
    record = document.decode(dict[str, Any])
    if (record["request"]["quote"] or {}).pop("ignore_purchases", None) is not None:
        value = msgspec.msgpack.encode(record)
        await store.compare_and_swap(key, document.revision, value, expires_at=document.expires_at)
