"""Fixtures that run an asynchronous test against each store engine."""

import msgspec
import pytest

from lattice_exchange.store.config import SqliteConfig, open_store
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    REPLICA_SET_NAME,
    create_client,
)
from testing.replica_set import run_replica_set

# No test of the contract depends on the speed of the machine.
STORE_TIMEOUT_SECONDS = 120.0


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture(scope="module")
def replica_set(tmp_path_factory):
    with run_replica_set(tmp_path_factory.mktemp("replicas")) as running_set:
        yield running_set


@pytest.fixture(params=["sqlite", "mongodb"])
def store_config(request, tmp_path):
    if request.param == "sqlite":
        return SqliteConfig(str(tmp_path / "store.sqlite3"), STORE_TIMEOUT_SECONDS)
    config = request.getfixturevalue("replica_set").store_config
    return msgspec.structs.replace(config, timeout_seconds=STORE_TIMEOUT_SECONDS)


@pytest.fixture
async def store(store_config):
    """An empty store."""
    if not isinstance(store_config, SqliteConfig):
        client = create_client(
            store_config.addresses, store_config.tls, replicaSet=REPLICA_SET_NAME
        )
        async with client:
            await client[DATABASE_NAME][COLLECTION_NAME].delete_many({})
    opened_store = await open_store(store_config)
    yield opened_store
    await opened_store.close()


@pytest.fixture
async def other_store(store, store_config):
    """A second client of `store`, as another exchange node would have."""
    opened_store = await open_store(store_config)
    yield opened_store
    await opened_store.close()
