"""The files of one replica."""

import fcntl
import os
import shutil
import time
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path, write_private_file
from lattice_exchange.store.replication.messages import ReplicationError

_LOCK_TIMEOUT_SECONDS = 10.0
_MAX_LOG_BYTES = 32 * 1024 * 1024
# Covers the cause of a crash and the stack traces after it.
_LOG_TAIL_BYTES = 512 * 1024


class DataDirectory:
    """Holds `db/`, the previous `db/` after a resynchronization, and the server's log."""

    def __init__(self, path: Path, min_free_megabytes: int) -> None:
        self.path = path
        self.database_path = path / "db"
        self.log_path = path / "mongod.log"
        self._quarantine_path = path / "db.quarantined"
        self._revocation_path = path / "revoked-config-version"
        self._min_free_bytes = min_free_megabytes * 1024 * 1024

    def acquire_lock(self) -> int:
        """Lock the directory and return the descriptor.

        The server inherits it, so holding the lock proves that no earlier server is running.
        """
        self.path.mkdir(parents=True, exist_ok=True, mode=0o700)
        descriptor = os.open(self.path, os.O_RDONLY)
        deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(0.05)
            else:
                return descriptor
        os.close(descriptor)
        raise LatticeError(ErrorCode.UNAVAILABLE, f"another replica is using {self.path}")

    def create_database_directory(self) -> None:
        """Create `db/` if necessary, so that it survives a power loss."""
        self.database_path.mkdir(exist_ok=True, mode=0o700)
        sync_path(self.path)
        sync_path(self.path.parent)

    def is_empty(self) -> bool:
        """Return whether there are no database files."""
        return not (self.database_path.exists() and any(self.database_path.iterdir()))

    def is_full(self) -> bool:
        """Return whether the file system has less than `min_free_megabytes` available."""
        return shutil.disk_usage(self.path).free < self._min_free_bytes

    def require_free_space(self) -> None:
        """Raise `ReplicationError` if the disk is full."""
        if self.is_full():
            raise ReplicationError(f"{self.path} has under {self._min_free_bytes} bytes free")

    def quarantine_database(self) -> None:
        """Move the database aside, replacing the previous quarantine."""
        if not self.is_empty():
            shutil.rmtree(self._quarantine_path, ignore_errors=True)
            self.database_path.rename(self._quarantine_path)

    def discard_quarantine_if_full(self) -> None:
        """Reclaim the space of the previous database. Call this only while a primary exists."""
        if self.is_full():
            shutil.rmtree(self._quarantine_path, ignore_errors=True)

    def revoke_exclusion(self, config_version: int) -> None:
        """Durably record that the exclusion in this configuration no longer proves anything."""
        write_private_file(self._revocation_path, str(config_version).encode())

    def is_exclusion_revoked(self, config_version: int) -> bool:
        """Return whether `revoke_exclusion` covers `config_version`. A damaged record does."""
        if not self._revocation_path.exists():
            return False
        content = self._revocation_path.read_bytes()
        return not content.isdigit() or config_version <= int(content)

    def read_log_tail(self, start_offset: int) -> bytes:
        """Return the end of what the server has logged since the log had `start_offset` bytes."""
        if not self.log_path.exists():
            return b""
        size = self.log_path.stat().st_size
        with self.log_path.open("rb") as log_file:
            log_file.seek(max(size - _LOG_TAIL_BYTES, start_offset if start_offset <= size else 0))
            return log_file.read()

    def rotate_log(self) -> None:
        """Bound the size of the log, which the server has open for appending."""
        if self.log_path.exists() and self.log_path.stat().st_size > _MAX_LOG_BYTES:
            shutil.copyfile(self.log_path, self.log_path.with_suffix(".log.1"))
            os.truncate(self.log_path, 0)
