"""The documents that an archiver writes to the store that it follows."""

import msgspec

MARKER_PREFIX = "archive/"
NODES_ARCHIVE_KEY = f"{MARKER_PREFIX}nodes-archive"
NODE_LOCATION_KEY = "archiver/node-location"
PROGRESS_KEY = "archiver/progress"


class ArchiveMarker(msgspec.Struct, frozen=True):
    """Written after commit `commit_number`, and itself archived by a later commit.

    A store whose marker is older than the archived one has therefore lost archived changes.
    """

    commit_number: int
    format_version: int = 1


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


class ArchiveProgress(msgspec.Struct, frozen=True):
    """The heartbeat of the archiver.

    Attributes:
        journal_sequence: The archive has this entry, and all that the store acknowledged before it.
        complete_at: The archive has all that the store acknowledged before this time.
        node_location: The nodes' name of `location`, which can be a symbolic link to it.
    """

    location: str
    journal_sequence: int
    complete_at: float
    format_version: int = 1
    node_location: str | None = None


def build_marker_key(archive_id: str) -> str:
    """Return the key of one archive's marker."""
    return f"{MARKER_PREFIX}{archive_id}/"


def parse_marker_key(key: str) -> str | None:
    """Return the argument of `build_marker_key`, or None if `key` is not a marker's."""
    is_marker = key.startswith(MARKER_PREFIX) and key.endswith("/")
    return key[len(MARKER_PREFIX) : -1] if is_marker else None
