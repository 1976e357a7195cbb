"""The files of each segment, and the destruction of those that could rebuild an erased row.

With the other rows, a row follows exactly from its version's blinding key and commitments, or from
the sketch and its noise. A table hash confirms a guess.
"""

import os
from pathlib import Path

from lattice_exchange.protocol.files import sync_path
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Segment

_DIRECTORY_NAME = "commitments"
_OVERWRITE_BLOCK_BYTES = 2**20


class SegmentFiles:
    """The paths of one segment's files.

    Attributes:
        row_indices: The record store's index of each table row.
        enrollment_opening: The first blinding key and the sketch noise, until the answer is stored.
    """

    def __init__(self, state: SellerState, sequence_number: int) -> None:
        self.directory = state.directory / _DIRECTORY_NAME / str(sequence_number)
        self.manifest = self.directory / "manifest.bin"
        self.answer = self.directory / "answer.bin"
        self.row_indices = self.directory / "row_indices.bin"
        self.enrollment_opening = self.directory / "opening.bin"

    def get_version_path(self, version_number: int) -> Path:
        """Return the path of a `SegmentVersion`."""
        return self.directory / f"version-{version_number}.bin"

    def get_opening_path(self, version_number: int) -> Path:
        """Return the path of a version's `SegmentOpening`."""
        return self.directory / f"opening-{version_number}.bin"

    def get_update_path(self, version_number: int) -> Path:
        """Return the path of the update that creates a version."""
        return self.directory / f"update-{version_number}.bin"

    def list_needed_paths(self, segment: Segment) -> set[Path]:
        """Return every file that the live `segment` needs."""
        if segment.segment_id is None:
            transient_paths = {self.enrollment_opening}
        else:
            # Updates hold no secret, and an exchange that is restored from a backup needs them.
            transient_paths = set(map(self.get_update_path, range(1, segment.version_number + 1)))
        return transient_paths | {
            *(self.manifest, self.answer, self.row_indices),
            self.get_version_path(segment.version_number),
            self.get_opening_path(segment.version_number),
        }


def destroy_unused_files(state: SellerState) -> None:
    """Destroy every file in the segments' directory that no live segment needs.

    It scans the directory, so it finds what a crash has left. The caller holds the writer lock.
    """
    needed_paths = set()
    for segment in state.get_all(Segment):
        if segment.state != "ended":
            files = SegmentFiles(state, segment.sequence_number)
            needed_paths |= {files.directory, *files.list_needed_paths(segment)}
    for path in sorted((state.directory / _DIRECTORY_NAME).rglob("*"), reverse=True):
        if path in needed_paths:
            continue
        if path.is_dir():
            path.rmdir()
        else:
            destroy_tail(path, 0)
            path.unlink()
        sync_path(path.parent)


def has_earlier_index(state: SellerState) -> bool:
    """Return whether the record store has a replaced index, which a crash or a restore has left."""
    generation = state.get_store_version().generation
    suffixes = (
        path.name.removeprefix("index-") for path in state.directory.glob("records/index-*")
    )
    return any(suffix.isdecimal() and int(suffix) < generation for suffix in suffixes)


def destroy_tail(path: Path, size_bytes: int) -> None:
    """Durably overwrite what `path` holds past `size_bytes`, and give the file that size."""
    with path.open("r+b") as file:
        stop_offset = file.seek(0, os.SEEK_END)
        file.seek(size_bytes)
        for offset in range(size_bytes, stop_offset, _OVERWRITE_BLOCK_BYTES):
            file.write(bytes(min(_OVERWRITE_BLOCK_BYTES, stop_offset - offset)))
        file.flush()
        os.fsync(file.fileno())
        file.truncate(size_bytes)
