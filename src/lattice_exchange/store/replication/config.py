"""The configuration file of one replica."""

from pathlib import Path
from typing import Annotated

import msgspec

from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.store.mongodb_store.client import REPLICA_COUNT
from lattice_exchange.store.settings import compute_object_port, format_address

REPLICA_CONFIG_FORMAT_VERSION = 1

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class ReplicaEndpoint(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Where the exchange nodes and the other replicas reach one replica."""

    host: Annotated[str, msgspec.Meta(min_length=1)]
    database_port: Port
    supervisor_port: Port
    object_port: Port | None = None

    @property
    def database_address(self) -> str:
        """The `host:port` of `mongod`."""
        return format_address(self.host, self.database_port)

    @property
    def object_address(self) -> str:
        """The `host:port` of the object server."""
        return format_address(self.host, self.get_object_port())

    def get_object_port(self) -> int:
        """Return `object_port`, or its default."""
        return self.object_port or compute_object_port(self.database_port)

    def list_ports(self) -> list[int]:
        """Return every port that the replica listens on."""
        return [self.database_port, self.supervisor_port, self.get_object_port()]


class ReplicaConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Settings of one supervisor. Relative paths start at the directory of the file.

    Attributes:
        index: This replica's position in `endpoints`, which is the same list on all three.
        bind_host: The address to listen on, by default this replica's `host`.
        mongod_path: An existing server binary. By default the pinned one is installed.
        min_free_megabytes: With less free disk space, the server is not started.
        exclusion_delay_seconds: How long a peer may be silent before it loses its vote.
        snapshot_window_seconds: The history that the server keeps for other tools' snapshot reads.
        object_directory: The object server's files, by default `objects` in `data_directory`.
        scrub_megabytes_per_second: The rate at which the object server verifies its files.
    """

    index: Annotated[int, msgspec.Meta(ge=0, lt=REPLICA_COUNT)]
    endpoints: tuple[ReplicaEndpoint, ReplicaEndpoint, ReplicaEndpoint]
    data_directory: str
    tls: TlsFiles
    bind_host: str | None = None
    mongod_path: str | None = None
    cache_gigabytes: Annotated[float, msgspec.Meta(ge=0.25)] = 0.5
    oplog_megabytes: Annotated[int, msgspec.Meta(ge=1)] = 990
    min_free_megabytes: int = 256
    exclusion_delay_seconds: float = 30.0
    snapshot_window_seconds: int = 5
    object_directory: str | None = None
    scrub_megabytes_per_second: Annotated[float, msgspec.Meta(gt=0)] = 8.0
    format_version: int = REPLICA_CONFIG_FORMAT_VERSION

    @property
    def endpoint(self) -> ReplicaEndpoint:
        """This replica's own endpoint."""
        return self.endpoints[self.index]


def load_replica_config(path: Path) -> ReplicaConfig:
    """Read a TOML file and make its paths absolute."""
    config = read_config_file(path, ReplicaConfig)
    directory = path.absolute().parent
    return msgspec.structs.replace(
        config,
        data_directory=str(directory / config.data_directory),
        tls=TlsFiles(*[str(directory / name) for name in msgspec.structs.astuple(config.tls)]),
        mongod_path=config.mongod_path and str(directory / config.mongod_path),
        object_directory=config.object_directory and str(directory / config.object_directory),
    )
