"""A node's own copy of the revocations, so that a restore of the store gives no access back."""

import asyncio
from functools import partial
from pathlib import Path

import msgspec
import structlog

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.parties.directory import Directory, LogEntry, build_action
from lattice_exchange.exchange.parties.party_access import PartyAccess
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Store

_logger = structlog.get_logger()


class _RevokedKeys(msgspec.Struct, frozen=True):
    key_hashes: frozenset[str]
    format_version: int = 1
    parties: dict[str, PartyAccess] = {}


class RevocationCopy:
    """The revoked API keys, the inactive parties, and the key of each seller that has joined.

    `directory` enforces the copy from the start, even if its log has lost that.
    """

    def __init__(self, data_directory: str, directory: Directory) -> None:
        self._path = Path(data_directory) / "revoked-api-keys.json"
        self._directory = directory
        self._saved = self._read_file()
        self._saved_version = 0
        self._file_lock = asyncio.Lock()
        directory.adopt_copy(self._saved.key_hashes, self._saved.parties)

    async def save_copy(self) -> None:
        """Return once the node's disk has all that the directory has applied.

        Raises:
            LatticeError: `outcome_unknown`, so that the client repeats its call at another node.
        """
        directory = self._directory
        async with self._file_lock:
            if (version := directory.version) == self._saved_version:
                return
            copy = _RevokedKeys(
                self._saved.key_hashes | directory.keys.logged_revocations,
                parties=directory.access.collect_restrictions(),
            )
            if copy != self._saved:
                write = asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(copy))
                try:
                    await write
                except OSError as error:
                    _logger.error("revocations_not_copied", error=str(error))
                    raise LatticeError(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the change has applied, but a restore could undo it, because the node "
                        f"cannot write {self._path.name}: {error.strerror}",
                    ) from None
            self._saved, self._saved_version = copy, version

    async def synchronize_revocations(self) -> None:
        """Refresh the directory, and add to the file and the log what only the other one has."""
        await self._directory.refresh_state()
        with suppress_error(ErrorCode.OUTCOME_UNKNOWN):
            await self.save_copy()
        await self.log_lost_revocations()

    async def log_lost_revocations(self) -> None:
        """Append to the directory's log what only the copy has."""
        directory = self._directory
        if self._list_revived_hashes():
            with suppress_error(ErrorCode.VERSION_CONFLICT):
                await directory.append_entry(self._build_entry)
        await asyncio.gather(*map(self._restore_access, directory.access.list_lost_party_ids()))

    async def _restore_access(self, party_id: str) -> None:
        with suppress_error(ErrorCode.VERSION_CONFLICT):
            directory = self._directory
            await directory.append_entry(partial(directory.build_restoration_entry, party_id))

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

    def _read_file(self) -> _RevokedKeys:
        try:
            return decode_record(self._path.read_bytes(), _RevokedKeys, msgspec.json.decode)
        except FileNotFoundError:
            pass
        except (OSError, ValueError, LatticeError) as error:  # The log replaces a damaged file.
            _logger.error("revocation_copy_unreadable", path=str(self._path), error=str(error))
        return _RevokedKeys(frozenset())


async def restore_revocations(store: Store, config_file: Path) -> None:
    """Log what the node of `config_file` has copied, before a node that missed it can serve."""
    if "data_directory" in read_config_file(config_file, dict[str, object]):
        config = load_config(config_file)
        directory = Directory(store, config.operator_key_hash)
        await directory.refresh_state()
        await RevocationCopy(config.data_directory, directory).log_lost_revocations()
