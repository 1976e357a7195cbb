"""Each release's delivered models become groups with the same digests, also after a crash."""

import hashlib
from unittest.mock import patch

import pytest

from lattice_exchange.exchange.settlement.model_objects import read_model
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.migrations.store import model_objects
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.objects.single import open_location
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import describe_broken_references
from testing.groups import STORAGE_KEY, collect_all_groups
from testing.stores import anyio_backend
from tests.ledger.test_damaged_documents import flip_stored_bit

__all__ = ["anyio_backend"]

pytestmark = pytest.mark.anyio

MODEL_PREFIX = "blob/purchased-model/"


@pytest.fixture
async def groups(paths):
    await migrate_store(store := await SqliteStore.open(paths.sqlite_store))
    yield GroupStore(store, await open_location(str(paths.root / "objects")), STORAGE_KEY)
    await store.close()


async def list_purchases(store):
    purchases = [x.decode(Purchase) for x in await store.scan_documents("purchase/")]
    return [purchase for purchase in purchases if purchase.result]


async def test_models_keep_their_digests_through_a_crash_and_damage(groups, paths):
    store = groups.store
    expected_digests = [purchase.model_sha256 for purchase in await list_purchases(store)]
    intact = (await store.scan_documents(MODEL_PREFIX))[-1]
    with (
        patch.object(model_objects, "list_chunk_keys", side_effect=KeyError),
        pytest.raises(KeyError),
    ):
        await model_objects.convert_models(groups)
    flip_stored_bit(paths.sqlite_store, intact.key)
    await model_objects.convert_models(groups)
    await store.import_documents({intact.key: intact})

    assert await model_objects.convert_models(groups)

    assert await describe_broken_references(store) == []
    await collect_all_groups(groups, store.read_time() + 1e9)
    files = [await read_model(groups, "", x.group_ids) for x in await list_purchases(store)]
    assert [hashlib.sha256(file).hexdigest() for file in files] == expected_digests != []
    assert len(await groups.objects.list_objects("keys/")) == len(files)
    assert await store.scan_documents(MODEL_PREFIX) == []
