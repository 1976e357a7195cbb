"""Selection and settings of the store that an exchange node uses."""

from pathlib import Path

import msgspec

from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.protocol.tls import TlsFiles
from lattice_exchange.store.base import Store

STORE_CONFIG_FORMAT_VERSION = 1


class _StoreSettings(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="kind"
):
    format_version: int = STORE_CONFIG_FORMAT_VERSION

    def __post_init__(self) -> None:
        require_format_version(
            "the store's configuration", self.format_version, STORE_CONFIG_FORMAT_VERSION
        )


class SqliteConfig(_StoreSettings, frozen=True, tag="sqlite"):
    """One SQLite file, which several processes on one machine may share."""

    path: str
    timeout_seconds: float = 10.0


class MongoConfig(_StoreSettings, frozen=True, tag="mongodb"):
    """A replica set of three supervised MongoDB servers.

    Attributes:
        addresses: `host:port` of every replica.
        tls: The replica set's authority, and the client certificate that it issued.
        timeout_seconds: Deadline of one operation, including retries across an election.
        primary_only: Whether quotes read and write through the primary, as payments do. It keeps
            new quotes off the secondaries, and is off because quotes then wait for each
            election. Turn it on, on all nodes together, only if both secondaries are much further
            away than the primary. journal/quotes-without-primary.md has the comparison.
    """

    addresses: tuple[str, ...]
    tls: TlsFiles
    timeout_seconds: float = 8.0
    primary_only: bool = False


StoreConfig = SqliteConfig | MongoConfig


def load_store_config(path: Path) -> StoreConfig:
    """Read a TOML file of store settings, or the `store` table of an exchange node's file."""
    table = read_config_file(path, dict[str, object])
    return _convert_tables(path, {"store": table.get("store", table)})["store"]


def load_buyer_store_configs(path: Path) -> dict[str, StoreConfig]:
    """Read the `buyer_stores` of an exchange node's file. A file of store settings has none."""
    return _convert_tables(path, read_config_file(path, dict[str, object]).get("buyer_stores", {}))


def load_store_configs(path: Path) -> dict[str, StoreConfig]:
    """Read the buyer stores by name, and the ledger's store under an empty name."""
    return {"": load_store_config(path), **load_buyer_store_configs(path)}


def _convert_tables(path: Path, tables: object) -> dict[str, StoreConfig]:
    try:
        configs = msgspec.convert(tables, dict[str, StoreConfig])
    except msgspec.ValidationError as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"cannot read {path}: {error}") from error
    return {name: resolve_store_path(path, config) for name, config in configs.items()}


def resolve_store_path(config_file: Path, config: StoreConfig) -> StoreConfig:
    """Make a relative SQLite `path` relative to `config_file`."""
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
    return msgspec.structs.replace(config, path=str(path))


async def open_store(config: StoreConfig) -> Store:
    """Open the store of `config`. A replica set does not have to be reachable yet."""
    if isinstance(config, SqliteConfig):
        from lattice_exchange.store.sqlite import SqliteStore

        return await SqliteStore.open(config.path, config.timeout_seconds)
    # Imported here because PyMongo belongs to an optional extra.
    from lattice_exchange.store.mongodb import MongoStore
    from lattice_exchange.store.mongodb_quorum import QuorumMongoStore

    return MongoStore(config) if config.primary_only else QuorumMongoStore(config)
