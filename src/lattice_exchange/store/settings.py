"""The settings of the replicated store, and those that both engines have."""

import msgspec

from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.protocol.network.tls import TlsFiles

STORE_CONFIG_FORMAT_VERSION = 1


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
    """

    addresses: tuple[str, ...]
    tls: TlsFiles
    timeout_seconds: float = 8.0
    primary_only: bool = False
