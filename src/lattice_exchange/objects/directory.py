"""Objects as files in a directory."""

import errno
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from lattice_exchange.objects.backend import ObjectBackend
from lattice_exchange.objects.names import is_enclosed, is_valid_name
from lattice_exchange.protocol.files import sync_path

# Files are written here first. Each starts with its object's name, so that removal includes it.
_STAGING_NAME = ".staging"
_ABANDONMENT_SECONDS = 3600.0
_MAX_CACHED_DIRECTORY_COUNT = 4096
_ABSENCE_ERRORS = (FileNotFoundError, NotADirectoryError)


class DirectoryBackend(ObjectBackend):
    """Files that only their owner can read. Without `is_durable`, they are not synchronized."""

    def __init__(self, directory: Path, *, is_durable: bool = True) -> None:
        self._directory = directory.resolve()
        self._staging_directory = self._directory / _STAGING_NAME
        self._is_durable = is_durable
        self._synced_directories: set[Path] = set()
        self.location = str(self._directory)

    def find_object(self, name: str) -> bytes | None:
        with suppress(*_ABSENCE_ERRORS, IsADirectoryError):
            return (self._directory / name).read_bytes()
        return None

    def has_object(self, name: str) -> bool:
        with suppress(*_ABSENCE_ERRORS):
            os.stat(f"{self.location}/{name}")
            return True
        return False

    def create_object(self, name: str, content: bytes) -> bool:
        return self._write_file(name, content, os.link)  # A link never replaces a file.

    def replace_object(self, name: str, content: bytes) -> None:
        self._write_file(name, content, os.replace)

    def remove_objects(self, path: str) -> None:
        self.remove_staged_files(path)
        target = self._directory / path
        while os.path.lexists(target):
            try:
                if target.is_dir():
                    shutil.rmtree(target)
                else:
                    target.unlink()
            except OSError as error:  # Another writer may be creating or removing files.
                if error.errno not in {errno.ENOENT, errno.ENOTEMPTY}:
                    raise
        with suppress(*_ABSENCE_ERRORS):
            self._sync_path(target.parent)

    def remove_staged_files(
        self, path: str = "", min_age_seconds: float = _ABANDONMENT_SECONDS
    ) -> None:
        """Remove the unfinished files of `path` and under it, and those that a crash has left."""
        for child in self.list_children(_STAGING_NAME):
            file, name = self._staging_directory / child, child.partition("+")[0].replace("~", "/")
            with suppress(FileNotFoundError):
                if (
                    is_enclosed(name, {path})
                    or time.time() - file.stat().st_mtime > min_age_seconds
                ):
                    file.unlink()
                    self._sync_path(self._staging_directory)

    def list_children(self, directory_name: str) -> list[str]:
        with suppress(FileNotFoundError):
            return [x for x in os.listdir(self._directory / directory_name) if x != _STAGING_NAME]
        return []

    def list_names(self, prefix: str) -> list[str]:
        return list(self.iterate_names(prefix))

    def iterate_names(self, prefix: str, after: str = "") -> Iterator[str]:
        """Yield the names that start with `prefix` and sort after `after`, in ascending order."""
        directory_name, separator, stem = prefix.rpartition("/")
        children: list[str] = []
        with suppress(*_ABSENCE_ERRORS), os.scandir(self._directory / directory_name) as entries:
            children = sorted(
                directory_name + separator + entry.name + "/" * entry.is_dir()
                for entry in entries
                if entry.name.startswith(stem) and is_valid_name(entry.name)
            )
        for child in children:
            if not child.endswith("/"):
                if child > after:
                    yield child
            elif child > after or after.startswith(child):
                yield from self.iterate_names(child, after)

    def measure_disk(self) -> tuple[int, int]:
        directory = self._directory if self._directory.exists() else self._directory.parent
        usage = shutil.disk_usage(directory)
        return usage.total, usage.free

    def _write_file(self, name: str, content: bytes, publish: Callable[[str, Path], None]) -> bool:
        path = self._directory / name
        try:
            self._create_directory(path.parent)
            self._create_directory(self._staging_directory)
            descriptor, staged_file = tempfile.mkstemp(
                dir=self._staging_directory, prefix=name.replace("/", "~") + "+"
            )
            is_created = False
            try:
                with open(descriptor, "wb") as file:
                    file.write(content)
                self._sync_path(Path(staged_file))
                with suppress(FileExistsError):
                    publish(staged_file, path)
                    is_created = True
            finally:
                Path(staged_file).unlink(missing_ok=True)
            self._sync_path(path.parent)  # The creator of an existing file may not have done so.
        except OSError as error:
            error.filename = error.filename or str(path)  # A full disk's error names no file.
            raise
        return is_created

    def _create_directory(self, directory: Path) -> None:
        """Create `directory` durably. If another writer created it, it may not be durable yet."""
        if directory in self._synced_directories and directory.is_dir():
            return
        if directory != self._directory:
            self._create_directory(directory.parent)
        elif directory.is_dir():
            return  # Its parent need not be readable.
        directory.mkdir(mode=0o700, exist_ok=True)  # An absent parent may be an unmounted disk.
        self._sync_path(directory.parent)
        if len(self._synced_directories) >= _MAX_CACHED_DIRECTORY_COUNT:
            self._synced_directories.clear()
        self._synced_directories.add(directory)

    def _sync_path(self, path: Path) -> None:
        if self._is_durable:
            sync_path(path)
