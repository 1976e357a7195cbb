"""A node loads another node's networks only if the exchange signed them for that key."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.tasks.network_store import NetworkStore
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, save_object
from lattice_exchange.protocol.key_ring import KeyRevocation, KeyRing
from lattice_exchange.store.base import MAX_VALUE_BYTES
from lattice_exchange.store.blobs import get_blob, put_blob
from lattice_exchange.store.config import SqliteConfig, open_store


@pytest.mark.parametrize("change", [None, "content", "task", "signer", "revocation"])
def test_only_an_unaltered_file_is_fetched(tmp_path, change):
    directory = CacheDirectory(tmp_path / "cache")
    source, destination = directory.allocate_file("task"), directory.allocate_file("task")
    save_object(b"original" + bytes(MAX_VALUE_BYTES), source)
    keys, other_keys = (MarketKeys.load_or_create(tmp_path / name) for name in ("own", "other"))

    def create_signer(store, market_keys, node_id):
        market_keys.issue_signing_key(key_file := tmp_path / node_id / "signing.key", node_id)
        return NodeSigner(store, KeyFiles(key_file, market_keys.root_signer.public_key))

    async def publish_and_fetch():
        store = await open_store(SqliteConfig(str(tmp_path / "store.db")))
        get_store = AsyncMock(return_value=store)
        signer = create_signer(store, keys, "reader")
        other_signer = create_signer(store, other_keys if change == "signer" else keys, "publisher")
        publisher = NetworkStore(get_store, other_signer, 60, store.read_time)
        await publisher.publish_file("buyer", "second" if change == "task" else "first", source)
        if change == "revocation":
            revocation = keys.root_signer.sign_document(KeyRevocation(other_signer.key_id))
            await other_signer.extend_ring(KeyRing({}, {other_signer.key_id: revocation}))
        (document,) = await store.scan_documents("blob/")
        content = b"modified" if change == "content" else b"original"
        key = document.key.removeprefix("blob/")
        blob = await get_blob(store, key)
        await put_blob(store, key.replace("second", "first"), blob.replace(b"original", content))
        is_fetched = await NetworkStore(get_store, signer, 60, store.read_time).fetch_file(
            "buyer", "first", destination
        )
        await store.close()
        return is_fetched

    assert asyncio.run(publish_and_fetch()) == (change is None)
    assert Path(destination).exists() == (change is None)
