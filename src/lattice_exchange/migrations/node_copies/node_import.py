"""Imports what nodes confirmed without the archive, from their `receipts/` directories."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from lattice_exchange.exchange.config import ExchangeConfig, find_node_config
from lattice_exchange.exchange.settlement.copy_files import has_node_copies, has_origin_proof
from lattice_exchange.exchange.settlement.receipt_copies import (
    get_receipt_directory,
    is_receipt_lost,
    read_receipt_copies,
)
from lattice_exchange.exchange.settlement.transfer_copies import (
    build_outcome_key,
    describe_transfer,
    find_lost_transfers,
    import_transfers,
    read_transfer_copies,
)
from lattice_exchange.exchange.signing.key_files import KeyFiles, load_derivation_secret
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.keys import PAYMENT_PREFIX
from lattice_exchange.ledger.types import EntryKind, JournalEntry, Payment
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.snapshot import SavedStore, find_saved_document
from lattice_exchange.recovery.receipt_import import (
    ImportResult,
    ReceiptImporter,
    find_lost_receipts,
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


def read_own_writes(config_file: Path) -> ConfirmedWrites:
    """Return the copies that the node of `config_file` has kept, if it is on this machine."""
    config = find_node_config(config_file)
    return ConfirmedWrites() if config is None else read_node_writes(config)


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


def select_unarchived_writes(archive: SavedStore, writes: ConfirmedWrites) -> ConfirmedWrites:
    """Return the payments and transfers of `writes` that `archive` lacks. It blocks."""

    def is_unarchived(receipt: Receipt) -> bool:
        document = find_saved_document(archive, PAYMENT_PREFIX + receipt.payment_id)
        return is_receipt_lost(receipt, None if document is None else document.decode(Payment))

    def is_transfer_saved(entry: JournalEntry) -> bool:
        document = find_saved_document(archive, build_outcome_key(entry))
        return document is not None and document.decode(Outcome).transfer is not None

    return ConfirmedWrites(
        receipts=list(filter(is_unarchived, writes.receipts)),
        transfers=[entry for entry in writes.transfers if not is_transfer_saved(entry)],
    )


async def describe_lost_writes(store: Store, writes: ConfirmedWrites) -> list[str]:
    """Describe each of `writes` that `store` lacks, and each unreadable one."""
    receipts = await find_lost_receipts(store, writes.receipts)
    transfers = await find_lost_transfers(store, writes.transfers)
    return [
        *(f"the store lacks payment {x.payment_id}, whose receipt this node has" for x in receipts),
        *(f"the store lacks {describe_transfer(x)}, which this node confirmed" for x in transfers),
        *writes.problems,
    ]


async def import_writes(
    store: Store, writes: ConfirmedWrites
) -> tuple[list[ImportResult], list[str]]:
    """Apply each of `writes` once. Return the receipts' results, and all other problems."""
    deposits = [entry for entry in writes.transfers if entry.kind is EntryKind.DEPOSIT]
    withdrawals = [entry for entry in writes.transfers if entry.kind is not EntryKind.DEPOSIT]
    problems = writes.problems + await import_transfers(store, deposits)
    importer = ReceiptImporter(store, writes.directories)
    results = await importer.import_receipts(writes.receipts)
    return results, problems + importer.problems + await import_transfers(store, withdrawals)
