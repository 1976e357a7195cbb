"""The entry points. They load no numerical library unless there is something to convert."""

import sqlite3
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.config import SellerConfig, load_config, write_config
from lattice_exchange.seller.state.database import FORMAT_VERSION, SellerState
from lattice_exchange.seller.state.locks import get_writer_lock, is_node_running

_EARLIER_VERSIONS = (1, 2, 3, 4)
_VERSIONS_WITH_PLAIN_FILES = (1, 2, 3)


def load_migrated_config(config_file: Path) -> SellerConfig:
    """Return a node's configuration, after converting it and its data directory.

    A seller that an earlier `lattice cluster up` created keeps reading plain files.
    """
    config = load_config(config_file)
    directory = Path(config.data_directory)
    is_local = config.initial_data_file and (config_file.parent / "../../cluster.json").exists()
    if (
        is_local
        and _read_format_version(directory) in _VERSIONS_WITH_PLAIN_FILES
        and not is_node_running(directory)
    ):
        write_config(config_file, config := replace(config, uses_feature_hashes=True))
    migrate_data_directory(directory)
    return config


def migrate_data_directory(directory: Path) -> None:
    """Convert `directory` if an earlier release wrote it. After a crash, it starts again.

    Raises:
        LatticeError: A node of that release is using it.
    """
    metadata_file = directory / "records" / "metadata.bin"
    if _read_format_version(directory) in _EARLIER_VERSIONS:
        from lattice_exchange.migrations.seller.conversion import convert_state

        with get_writer_lock(directory):
            if (version := _read_format_version(directory)) in _EARLIER_VERSIONS:
                if is_node_running(directory):
                    raise LatticeError(
                        ErrorCode.UNSUPPORTED_VERSION,
                        f"a node of an earlier release is using {directory}; stop it first",
                    )
                with closing(SellerState(directory, version)) as state:
                    convert_state(state, version, metadata_file)
    if metadata_file.exists() and _read_format_version(directory) == FORMAT_VERSION:
        metadata_file.unlink(missing_ok=True)


def _read_format_version(directory: Path) -> int:
    if not (path := directory / "state.sqlite").exists():
        return 0
    with closing(sqlite3.connect(path, timeout=60)) as database:
        return int(database.execute("PRAGMA user_version").fetchone()[0])
