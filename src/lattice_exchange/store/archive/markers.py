"""The documents that an archiver writes to the stores that it follows."""

import msgspec

MARKER_PREFIX = "archive/"
PROGRESS_KEY = "archiver/progress"


class ArchiveMarker(msgspec.Struct, frozen=True):
    """Written after commit `commit_number`, and itself archived by a later commit.

    A store whose marker is older than the archived one has therefore lost archived changes.
    """

    commit_number: int
    format_version: int = 1


class ArchiveProgress(msgspec.Struct, frozen=True):
    """The heartbeat of `lattice ledger archive`.

    Attributes:
        store_name: The name in the archive of the store that holds this document.
        store_names: All stores that the archiver follows.
        journal_sequence: The archive has this entry, and all that any store acknowledged before it.
        complete_at: The archive has all that any store acknowledged before this time.
    """

    location: str
    store_name: str
    store_names: list[str]
    journal_sequence: int
    complete_at: float
    format_version: int = 1


def build_marker_key(archive_id: str, store_name: str) -> str:
    """Return the key of one archive's marker. Two names can refer to the same store."""
    return f"{MARKER_PREFIX}{archive_id}/{store_name}"
