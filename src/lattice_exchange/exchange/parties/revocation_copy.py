"""A node's own copy of the revoked API keys, so that a restore of the store revives none."""

import asyncio
from pathlib import Path

import msgspec
import structlog

from lattice_exchange.exchange.parties.directory import Directory, LogEntry, build_action
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record

_logger = structlog.get_logger()


class _RevokedKeys(msgspec.Struct, frozen=True):
    key_hashes: frozenset[str]
    format_version: int = 1


class RevocationCopy:
    """`directory` refuses the copied keys from the start, even if its log has lost that."""

    def __init__(self, data_directory: str, directory: Directory) -> None:
        self._path = Path(data_directory) / "revoked-api-keys.json"
        self._directory = directory
        self._saved_hashes = directory.keys.copied_revocations = self._read_hashes()

    async def synchronize_revocations(self) -> None:
        """Refresh the directory, and add to the file and the log what only the other one has."""
        directory = self._directory
        await directory.refresh_state()
        if not directory.keys.logged_revocations <= self._saved_hashes:
            key_hashes = self._saved_hashes | directory.keys.logged_revocations
            content = msgspec.json.encode(_RevokedKeys(key_hashes))
            try:
                await asyncio.to_thread(write_private_file, self._path, content)
                self._saved_hashes = key_hashes
            except OSError as error:
                _logger.error("revocations_not_copied", error=str(error))
        if self._list_revived_hashes():
            with suppress_error(ErrorCode.VERSION_CONFLICT):
                await directory.append_entry(self._build_entry)

    def _list_revived_hashes(self) -> list[str]:
        """Unknown keys are omitted, because an empty store must stay empty for its restore."""
        keys = self._directory.keys
        lost_hashes = keys.copied_revocations - keys.logged_revocations
        return sorted(filter(self._directory.has_key_hash, lost_hashes))

    def _build_entry(self) -> LogEntry:
        if not (key_hashes := self._list_revived_hashes()):
            raise LatticeError(ErrorCode.VERSION_CONFLICT, "the log has all copied revocations")
        now = self._directory.read_time()
        action = build_action(now, "restore_revocations", "market", None, key_count=len(key_hashes))
        return LogEntry(action, revoked_key_hashes=tuple(key_hashes))

    def _read_hashes(self) -> frozenset[str]:
        try:
            content = self._path.read_bytes()
            return decode_record(content, _RevokedKeys, msgspec.json.decode).key_hashes
        except FileNotFoundError:
            pass
        except (OSError, ValueError, LatticeError) as error:  # The log replaces a damaged file.
            _logger.error("revocation_copy_unreadable", path=str(self._path), error=str(error))
        return frozenset()
