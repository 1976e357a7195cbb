"""Selects the newest copy of each store from a backup and the market's archive."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from lattice_exchange.ledger.recovery.history import (
    is_head_saved,
    is_loaded_state_saved,
    read_saved_head,
)
from lattice_exchange.objects.names import compute_digest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.markers import ArchiveMarker, build_marker_key
from lattice_exchange.store.archive.snapshot import (
    SavedStores,
    Snapshot,
    describe_store,
    find_saved_document,
)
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
    """Return each store from the source whose copy continues the other's.

    Raises:
        LatticeError: Each source has a part of some store's history that the other lacks.
    """
    sources = {}
    for name in sorted({"", *backup.list_store_names(), *archive.list_store_names()}):
        newest, *others = sort_copies([backup, archive], name)
        if not all(_is_continuation(newest, other, name) for other in others):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"the copies of {describe_store(name)} in {backup.location} and in the archive "
                f"{archive.location} have diverged, as after an --until or an accepted loss. "
                "To restore the archive, name no location",
            )
        sources[name] = newest
    is_single_source = all(source is sources[""] for source in sources.values())
    return sources[""] if is_single_source else CombinedStores(sources)


def sort_copies(sources: Sequence[SavedStores], name: str) -> list[SavedStores]:
    """Return those of `sources` that have the store `name`, with the newest copy first.

    A commit keeps the earlier state of a store that has failed, so its time only breaks a tie.
    """
    copies = [source for source in sources if name in source.list_store_names()]

    def compute_rank(source: SavedStores) -> tuple[bool, float]:
        others = (other for other in copies if other is not source)
        return all(_is_continuation(source, other, name) for other in others), source.archived_at

    return sorted(copies, key=compute_rank, reverse=True)


def _is_continuation(source: SavedStores, other: SavedStores, name: str) -> bool:
    """Return whether the history of the store `name` in `source` includes that in `other`."""
    if not name and not is_head_saved(source, read_saved_head(other)):
        return False
    if not isinstance(other, Snapshot):  # A backup file of release 0.3.0 writes no marker.
        return True

    def read_commit_number(saved: SavedStores) -> int | None:
        marker = find_saved_document(saved, name, build_marker_key(other.commit.archive_id, name))
        if marker is None:
            return 0
        return None if marker.is_damaged else marker.decode(ArchiveMarker).commit_number

    number, other_number = read_commit_number(source), read_commit_number(other)
    if number is None or other_number is None or number >= other_number:
        return True
    return is_loaded_state_saved(source, other, name)
