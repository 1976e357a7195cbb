"""Selection and settings of the store that an exchange node uses."""

import msgspec

from lattice_exchange.store.base import Store


class SqliteConfig(msgspec.Struct, frozen=True, tag="sqlite", tag_field="kind"):
    """One SQLite file, which several processes on one machine may share."""

    path: str
    timeout_seconds: float = 10.0


class MongoConfig(msgspec.Struct, frozen=True, tag="mongodb", tag_field="kind"):
    """A replica set of three supervised MongoDB servers.

    Attributes:
        addresses: `host:port` of every replica.
        ca_file: The certificate authority of the replica set.
        certificate_file: The client certificate and its private key, in one PEM file.
        timeout_seconds: Deadline of one operation, including retries across an election.
    """

    addresses: tuple[str, ...]
    ca_file: str
    certificate_file: str
    timeout_seconds: float = 8.0


StoreConfig = SqliteConfig | MongoConfig


async def open_store(config: StoreConfig) -> Store:
    """Open the store of `config`. A replica set does not have to be reachable yet."""
    if isinstance(config, SqliteConfig):
        from lattice_exchange.store.sqlite import SqliteStore

        return await SqliteStore.open(config.path, config.timeout_seconds)
    # Imported here because PyMongo belongs to an optional extra.
    from lattice_exchange.store.mongodb import MongoStore

    return MongoStore(config)
