"""Selection and settings of the store that an exchange node uses."""

import asyncio
from pathlib import Path

import msgspec

from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.objects.single import open_location
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.store.settings import MongoConfig, StoreSettings


class SqliteConfig(StoreSettings, frozen=True, tag="sqlite"):
    """One SQLite file, which several processes on one machine may share."""

    path: str
    timeout_seconds: float = 10.0


StoreConfig = SqliteConfig | MongoConfig


def load_store_config(path: Path) -> StoreConfig:
    """Read a TOML file of store settings, or the `store` table of an exchange node's file."""
    table = read_config_file(path, dict[str, object])
    try:
        config = msgspec.convert(table.get("store", table), StoreConfig)
    except msgspec.ValidationError as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"cannot read {path}: {error}") from error
    return resolve_store_path(path, config)


def resolve_store_path(config_file: Path, config: StoreConfig) -> StoreConfig:
    """Make the relative paths of a SQLite store relative to `config_file`."""
    if not isinstance(config, SqliteConfig):
        return config
    path = config_file.absolute().parent / config.path
    # Releases up to 0.2.0 used the working directory, and their ledger must not be left behind.
    if (earlier_path := Path(config.path).resolve()).exists() and earlier_path != path.resolve():
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"path={config.path!r} in {config_file} means {path}, but the working directory has "
            f"{earlier_path}; give the absolute path of the store",
        )
    location = config.object_location
    if location and "://" not in location:
        location = str(config_file.absolute().parent / location)
    return msgspec.structs.replace(config, path=str(path), object_location=location)


async def open_store(config: StoreConfig) -> Store:
    """Open the store of `config`. A replica set does not have to be reachable yet."""
    if isinstance(config, SqliteConfig):
        from lattice_exchange.store.sqlite import SqliteStore

        return await SqliteStore.open(config.path, config.timeout_seconds)
    # Imported here because PyMongo belongs to an optional extra.
    from lattice_exchange.store.mongodb_store.quorum import QuorumMongoStore
    from lattice_exchange.store.mongodb_store.store import MongoStore

    return MongoStore(config) if config.primary_only else QuorumMongoStore(config)


async def open_object_store(config: StoreConfig) -> ObjectStore:
    """Open the objects of the market whose records are in the store of `config`."""
    if config.object_location:
        return await open_location(config.object_location)
    if isinstance(config, SqliteConfig):
        return await open_location(f"{await asyncio.to_thread(Path(config.path).resolve)}.objects")
    from lattice_exchange.objects.replicated import ReplicatedObjectStore

    return ReplicatedObjectStore(config.list_object_addresses(), config.tls)
