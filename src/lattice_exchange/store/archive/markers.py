"""The documents that an archiver writes to the stores that it follows."""

import msgspec

MARKER_PREFIX = "archive/"
NODES_ARCHIVE_KEY = f"{MARKER_PREFIX}nodes-archive"
NODE_LOCATION_KEY = "archiver/node-location"
PROGRESS_KEY = "archiver/progress"


class ArchiveMarker(msgspec.Struct, frozen=True):
    """Written after commit `commit_number`, and itself archived by a later commit.

    A store whose marker is older than the archived one has therefore lost archived changes.

    Attributes:
        market_id: See `StoreIdentity`. Release 0.4.0 wrote none.
    """

    commit_number: int
    format_version: int = 1
    market_id: str | None = None


class NodesArchive(msgspec.Struct, frozen=True):
    """The archive on which nodes confirm writes. Unlike the progress, a restore loads it.

    Attributes:
        locations: Its location, with and without the resolution of symbolic links.
    """

    archive_id: str
    locations: list[str]
    format_version: int = 1


class NodeLocation(msgspec.Struct, frozen=True):
    """The `archive` of the node that started last, for an archiver that reads a `store.toml`."""

    location: str | None
    format_version: int = 1


class StoreProgress(msgspec.Struct, frozen=True):
    """What the archive has of one store.

    Attributes:
        journal_sequence: The archive has this entry, and all that the store acknowledged before it.
        complete_at: The archive has all that the store acknowledged before this time.
    """

    journal_sequence: int
    complete_at: float


class ArchiveProgress(msgspec.Struct, frozen=True):
    """The heartbeat of `lattice ledger archive`.

    Attributes:
        store_name: The name in the archive of the store that holds this document.
        store_names: All stores that the archiver has read since it started.
        journal_sequence: The minimum over `stores`, as is `complete_at`.
        node_location: The nodes' name of `location`, which can be a symbolic link to it.
        stores: By store name. Release 0.4.0 wrote neither this nor `node_location`.
    """

    location: str
    store_name: str
    store_names: list[str]
    journal_sequence: int
    complete_at: float
    format_version: int = 1
    node_location: str | None = None
    stores: dict[str, StoreProgress] = {}

    def get_store_progress(self) -> dict[str, StoreProgress]:
        """Return the progress of each of `store_names`."""
        minimum = StoreProgress(self.journal_sequence, self.complete_at)
        return {name: self.stores.get(name, minimum) for name in self.store_names}


def build_marker_key(archive_id: str, store_name: str) -> str:
    """Return the key of one archive's marker. Two names can refer to the same store."""
    return f"{MARKER_PREFIX}{archive_id}/{store_name}"


def parse_marker_key(key: str) -> tuple[str, str] | None:
    """Return the arguments of `build_marker_key`, or None if `key` is not a marker's."""
    archive_id, separator, store_name = key.removeprefix(MARKER_PREFIX).partition("/")
    return (archive_id, store_name) if separator and key.startswith(MARKER_PREFIX) else None
