"""Selects the newest copy of each store from a backup and the market's archive."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from lattice_exchange.ledger.recovery.history import is_head_saved, read_saved_head
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.markers import ArchiveMarker, build_marker_key
from lattice_exchange.store.archive.objects import compute_digest
from lattice_exchange.store.archive.snapshot import SavedStores, Snapshot, find_saved_document
from lattice_exchange.store.base import Document


@dataclass(frozen=True)
class CombinedStores:
    """The `SavedStores` that reads each store from its entry in `sources`."""

    sources: Mapping[str, SavedStores]

    @property
    def location(self) -> str:
        """The locations of all sources, starting with the ledger's."""
        names = self.list_store_names()
        return " and ".join(dict.fromkeys(self.sources[name].location for name in names))

    @property
    def digest(self) -> str:
        """Identifies the content."""
        digests = (f"{name} {self.sources[name].digest}" for name in self.list_store_names())
        return compute_digest("\n".join(digests).encode())

    @property
    def archived_at(self) -> float:
        """The time of the ledger's copy."""
        return self.sources[""].archived_at

    def list_store_names(self) -> list[str]:
        """Return the names of the stores in order."""
        return sorted(self.sources)

    def iterate_documents(self, store_name: str, prefix: str = "") -> Iterator[Document]:
        """Yield one store's documents under `prefix` in key order."""
        return self.sources.get(store_name, self.sources[""]).iterate_documents(store_name, prefix)


def get_source(saved: SavedStores, name: str) -> SavedStores:
    """Return the backup or archive from which `saved` reads the store `name`."""
    return saved.sources.get(name, saved) if isinstance(saved, CombinedStores) else saved


def select_newest_copies(backup: SavedStores, archive: Snapshot) -> SavedStores:
    """Return each store from the source that has its later state.

    Raises:
        LatticeError: Each source has a part of the ledger's history that the other lacks.
    """
    sources = {"": _select_ledger_source(backup, archive)}
    backup_names, archive_names = backup.list_store_names(), archive.list_store_names()
    for name in filter(None, {*backup_names, *archive_names}):
        if name in backup_names and name in archive_names:
            sources[name] = _select_buyer_store_source(backup, archive, name)
        else:
            sources[name] = backup if name in backup_names else archive
    is_single_source = all(source is sources[""] for source in sources.values())
    return sources[""] if is_single_source else CombinedStores(sources)


def _select_ledger_source(backup: SavedStores, archive: Snapshot) -> SavedStores:
    earlier, later = sorted((archive, backup), key=lambda source: source.archived_at)
    if is_head_saved(later, read_saved_head(earlier)):
        return later
    # A copy's time follows its read, so the copy with the later time can have been read first.
    if is_head_saved(earlier, read_saved_head(later)) and _compare_markers(later, earlier, "") <= 0:
        return earlier
    raise LatticeError(
        ErrorCode.INVALID_REQUEST,
        f"{backup.location} and the archive {archive.location} have diverged, as after an --until: "
        f"{later.location} is newer, but lacks journal entries of the other. To restore the "
        "archive, name no location",
    )


def _select_buyer_store_source(backup: SavedStores, archive: Snapshot, name: str) -> SavedStores:
    """A commit keeps the earlier state of a store that failed, so its time does not decide."""
    if difference := _compare_markers(archive, backup, name):
        return archive if difference > 0 else backup
    if _compare_markers(backup, archive, name) > 0:
        return backup
    return archive if archive.archived_at > backup.archived_at else backup


def _compare_markers(source: SavedStores, other: SavedStores, name: str) -> int:
    """Subtract the copy in `other` of the marker of `source` from the copy in `source`.

    The marker only increases, so the source with the greater one has read the store `name` later.
    """
    if not isinstance(source, Snapshot):  # A backup file of release 0.3.0 writes no marker.
        return 0

    def read_commit_number(saved: SavedStores) -> int:
        marker = find_saved_document(saved, name, build_marker_key(source.commit.archive_id, name))
        return 0 if not marker or marker.is_damaged else marker.decode(ArchiveMarker).commit_number

    return read_commit_number(source) - read_commit_number(other)
