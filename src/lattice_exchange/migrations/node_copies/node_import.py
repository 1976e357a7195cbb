"""Imports what nodes confirmed without the archive, from their `receipts/` directories."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.signing.key_files import KeyFiles, load_derivation_secret
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.ledger.types import EntryKind, JournalEntry
from lattice_exchange.migrations.node_copies.copy_files import has_node_copies, has_origin_proof
from lattice_exchange.migrations.node_copies.purchase_copies import CopyImporter
from lattice_exchange.migrations.node_copies.receipt_copies import (
    get_receipt_directory,
    read_receipt_copies,
)
from lattice_exchange.migrations.node_copies.transfer_copies import (
    import_transfers,
    read_transfer_copies,
)
from lattice_exchange.migrations.store.node_groups import open_groups
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.receipt_import import (
    ImportResult,
    iterate_receipts,
)
from lattice_exchange.store.base import Store


@dataclass
class ConfirmedWrites:
    """Verified proofs of payments and transfers.

    Attributes:
        directories: The nodes' directories, which also have the payments' purchases.
        problems: One for each file that is unreadable or that no key of the market has signed.
    """

    receipts: list[Receipt] = field(default_factory=list)
    transfers: list[JournalEntry] = field(default_factory=list)
    directories: list[Path] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)

    def add_node_directory(self, directory: Path, verifier: DocumentVerifier) -> None:
        """Read a directory that a node of this market has written. It blocks."""
        receipts, unverified_files = read_receipt_copies(directory, verifier)
        transfers, problems = read_transfer_copies(directory)
        self.receipts += receipts
        self.transfers += transfers
        self.directories.append(directory)
        self.problems += [
            f"{file} is no intact receipt of this market" for file in unverified_files
        ]
        self.problems += problems


def read_node_writes(config: ExchangeConfig) -> ConfirmedWrites:
    """Return the copies in the data directory of `config`. It blocks."""
    writes = ConfirmedWrites()
    if (directory := get_receipt_directory(config.data_directory)).exists():
        verifier = DocumentVerifier.read_files(KeyFiles.locate_files(config))
        writes.add_node_directory(directory, verifier)
    return writes


def read_given_writes(
    paths: Sequence[Path], config: ExchangeConfig, verifier: DocumentVerifier
) -> ConfirmedWrites:
    """Read the files and directories in `paths`, of which buyers may have sent some.

    Raises:
        LatticeError: A path that is not a node's directory has anything but valid receipts.
    """
    writes, secret = ConfirmedWrites(), load_derivation_secret(config)
    own_directory = get_receipt_directory(config.data_directory).resolve()
    for path in paths:
        if path.resolve() == own_directory or has_origin_proof(path, secret):
            writes.add_node_directory(path, verifier)
        elif has_node_copies(path):
            raise LatticeError(
                ErrorCode.INVALID_SIGNATURE,
                f"{path} has unsigned copies, and no proof that a node with the current derivation "
                "key wrote them; pass the --config of the node whose `receipts/` it is",
            )
        else:
            writes.receipts += iterate_receipts([path], verifier)
    return writes


async def import_writes(
    store: Store, writes: ConfirmedWrites, config: ExchangeConfig
) -> tuple[list[ImportResult], list[str]]:
    """Apply each of `writes` once. Return the receipts' results, and all other problems."""
    deposits = [entry for entry in writes.transfers if entry.kind is EntryKind.DEPOSIT]
    withdrawals = [entry for entry in writes.transfers if entry.kind is not EntryKind.DEPOSIT]
    problems = writes.problems + await import_transfers(store, deposits)
    results: list[ImportResult] = []
    if writes.receipts:
        async with open_groups(store, config) as groups:
            importer = CopyImporter(groups, writes.directories)
            results = await importer.import_receipts(writes.receipts)
        problems += importer.problems
    return results, problems + await import_transfers(store, withdrawals)
