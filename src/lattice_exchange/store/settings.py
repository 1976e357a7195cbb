"""The settings of the replicated store, and those that both engines have."""

import msgspec

from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.protocol.network.tls import TlsFiles

STORE_CONFIG_FORMAT_VERSION = 1

_OBJECT_PORT_OFFSET = 1000
_MAX_PORT = 65535


class StoreSettings(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="kind"
):
    """The base of each engine's settings, whose `kind` selects the engine.

    Attributes:
        object_location: `s3://BUCKET/PREFIX` for the market's objects, or with SQLite a directory.
            By default they are beside the SQLite file, or on the replicas' object servers.
    """

    format_version: int = STORE_CONFIG_FORMAT_VERSION
    object_location: str = ""

    def __post_init__(self) -> None:
        require_format_version(
            "the store's configuration", self.format_version, STORE_CONFIG_FORMAT_VERSION
        )


class MongoConfig(StoreSettings, frozen=True, tag="mongodb"):
    """A replica set of three supervised MongoDB servers.

    Attributes:
        addresses: `host:port` of every replica.
        tls: The replica set's authority, and the client certificate that it issued.
        timeout_seconds: Deadline of one operation, including retries across an election.
        primary_only: Whether quotes read and write through the primary, as payments do. It keeps
            new quotes off the secondaries, and is off because quotes then wait for each
            election. Turn it on, on all nodes together, only if both secondaries are much further
            away than the primary. journal/quotes-without-primary.md has the comparison.
        object_addresses: `host:port` of every replica's object server, in the order of
            `addresses`. By default each is on the `compute_object_port` of its replica.
    """

    addresses: tuple[str, ...]
    tls: TlsFiles
    timeout_seconds: float = 8.0
    primary_only: bool = False
    object_addresses: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.object_location and not self.object_location.startswith("s3://"):
            raise ValueError(
                f"with replicas, object_location must be s3://BUCKET/PREFIX, got "
                f"{self.object_location!r}; a directory is each replica's object_directory"
            )

    def list_object_addresses(self) -> tuple[str, ...]:
        """Return `object_addresses`, or their defaults."""
        return self.object_addresses or tuple(
            f"{host}:{compute_object_port(int(port))}"
            for host, _, port in (address.rpartition(":") for address in self.addresses)
        )


def format_address(host: str, port: int | None) -> str:
    """Return `host:port`, with brackets around an IPv6 address."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def compute_object_port(database_port: int) -> int:
    """Return the default port of the object server beside the database on `database_port`."""
    port = database_port + _OBJECT_PORT_OFFSET
    return port if port <= _MAX_PORT else database_port - _OBJECT_PORT_OFFSET
