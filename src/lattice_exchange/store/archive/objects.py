"""Immutable named objects, in a directory or an S3-compatible bucket."""

import hashlib
import itertools
import os
import tempfile
from abc import ABC, abstractmethod
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path


class DamagedArchiveError(LatticeError):
    """An object that the archive needs is absent, or differs from what was written."""

    def __init__(self, location: str, cause: str) -> None:
        super().__init__(ErrorCode.INVALID_FILE, f"the archive {location} is damaged: {cause}")
        self.cause = cause


class ObjectStore(ABC):
    """The objects at `location`. Its methods block."""

    location: str

    @abstractmethod
    def find_object(self, name: str) -> bytes | None:
        """Return the content of the object `name`, or None."""

    @abstractmethod
    def has_object(self, name: str) -> bool:
        """Return whether the object `name` exists."""

    @abstractmethod
    def create_object(self, name: str, content: bytes) -> bool:
        """Create the object `name` atomically and durably. Return False if it already exists."""

    @abstractmethod
    def list_children(self, directory_name: str) -> list[str]:
        """Return the last path component of each object and directory in `directory_name`."""

    def put_content(self, content: bytes) -> str:
        """Store `content` under its SHA-256 digest unless it is stored, and return the digest.

        No object is overwritten, so a damaged one is followed by a numbered copy.
        """
        digest = compute_digest(content)
        for copy_index in itertools.count():
            stored = self.find_object(name := _build_content_name(digest, copy_index))
            if stored is None:
                stored = content if self.create_object(name, content) else self.find_object(name)
            if stored == content:
                break
            if stored is None:
                message = f"{self.location} refuses to create {name}, and does not have it"
                raise LatticeError(ErrorCode.UNAVAILABLE, message)
        return digest

    def get_content(self, digest: str) -> bytes:
        """Return what `put_content` stored under `digest`, or raise `DamagedArchiveError`."""
        cause = "is missing"
        for copy_index in itertools.count():
            if (content := self.find_object(_build_content_name(digest, copy_index))) is not None:
                if compute_digest(content) == digest:
                    return content
                cause = "does not match its hash"
            elif copy_index > 0:
                break
        raise DamagedArchiveError(self.location, f"{_build_content_name(digest, 0)} {cause}")


class DirectoryObjects(ObjectStore):
    """Files that only their owner can read. Without `is_durable`, they are not synchronized."""

    def __init__(self, directory: Path, *, is_durable: bool = True) -> None:
        self._directory = directory.resolve()
        self._is_durable = is_durable
        self.location = str(self._directory)

    def find_object(self, name: str) -> bytes | None:
        try:
            return (self._directory / name).read_bytes()
        except FileNotFoundError:
            return None

    def has_object(self, name: str) -> bool:
        return (self._directory / name).exists()

    def create_object(self, name: str, content: bytes) -> bool:
        path = self._directory / name
        try:
            return self._create_file(path, content)
        except OSError as error:
            error.filename = error.filename or str(path)  # A full disk's error names no file.
            raise

    def list_children(self, directory_name: str) -> list[str]:
        try:
            return os.listdir(self._directory / directory_name)
        except FileNotFoundError:
            return []

    def _create_file(self, path: Path, content: bytes) -> bool:
        self._create_directory(path.parent)
        with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".") as file:
            file.write(content)
            file.flush()
            self._sync_path(Path(file.name))
            try:
                os.link(file.name, path)  # Unlike a rename, it never replaces a file.
            except FileExistsError:
                return False
        self._sync_path(path.parent)
        return True

    def _create_directory(self, directory: Path) -> None:
        if not directory.is_dir():
            if directory != self._directory:  # An absent parent may be an unmounted disk.
                self._create_directory(directory.parent)
            directory.mkdir(mode=0o700, exist_ok=True)
            self._sync_path(directory.parent)

    def _sync_path(self, path: Path) -> None:
        if self._is_durable:
            sync_path(path)


def compute_digest(content: bytes) -> str:
    """Return the hexadecimal SHA-256 digest of `content`."""
    return hashlib.sha256(content).hexdigest()


def _build_content_name(digest: str, copy_index: int) -> str:
    return f"objects/{digest[:2]}/{digest}" + (f".{copy_index}" if copy_index else "")
