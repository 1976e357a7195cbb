"""Detects a restored data directory, without trusting the exchange.

A file outside the data directory holds what must never decrease. If the file is ahead of the
database, the database has been restored from a backup.
"""

from pathlib import Path

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState


class _SellerCheckpoint(msgspec.Struct, frozen=True):
    """The content of the file.

    Attributes:
        decision_count: That of `Settings`, which is ahead of the checkpoint's while offline.
    """

    checkpoint: Checkpoint
    decision_count: int
    format_version: int = 1


class CheckpointFile:
    """The node's `checkpoint_file`, shared by the node and the command line."""

    def __init__(self, config: SellerConfig, state: SellerState) -> None:
        default_path = f"{Path(config.data_directory).absolute()}.checkpoint.json"
        self._path = Path(config.checkpoint_file or default_path)
        self._state = state
        self._accountant = Accountant(state)

    def synchronize_state(self) -> None:
        """Adopt what the database has lost, then bring the file up to date.

        Raises:
            LatticeError: The file is invalid, or cannot be read or written.
        """
        try:
            with self._state.open_transaction():
                if (stored := self._read_content()) is not None:
                    self._adopt_content(stored)
            # The file holds only committed state. The transaction excludes other writers of it.
            with self._state.open_transaction():
                if (current := self._build_content()) != stored:
                    write_private_file(self._path, msgspec.json.encode(current))
        except (OSError, msgspec.DecodeError) as error:
            message = f"checkpoint_file {self._path}: {error}"
            raise LatticeError(ErrorCode.INVALID_FILE, message) from None

    def _read_content(self) -> _SellerCheckpoint | None:
        if not self._path.exists():
            return None
        return decode_record(self._path.read_bytes(), _SellerCheckpoint, msgspec.json.decode)

    def _build_content(self) -> _SellerCheckpoint:
        decision_count = self._state.get_settings().decision_count
        return _SellerCheckpoint(self._accountant.get_checkpoint(), decision_count)

    def _adopt_content(self, stored: _SellerCheckpoint) -> None:
        self._accountant.merge_checkpoint(stored.checkpoint)
        if stored.decision_count > self._state.get_settings().decision_count:
            self._accountant.pause_for_lost_decisions(stored.decision_count)
