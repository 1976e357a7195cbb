"""Lists the images in a directory, and finds the one that a cell of a label sheet names."""

import filecmp
import os
import unicodedata
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from pydicom.misc import is_dicom

# Unsupported image formats are listed too, so that they are reported instead of ignored.
_IMAGE_SUFFIXES = (
    *(".jpg", ".jpeg", ".jpe", ".jfif", ".png", ".dcm", ".dicom"),
    *(".avif", ".bmp", ".gif", ".heic", ".heif", ".tif", ".tiff", ".webp"),
)
# File servers and Windows keep deleted files and former versions in these directories.
_DELETED_DIRECTORY_NAMES = ("#recycle", "@recycle", "$recycle.bin", "#snapshot")


class ImageDirectory:
    """The images under `root`, without hidden files and directories.

    Attributes:
        files: Their sorted paths relative to `root`, with forward slashes.
    """

    def __init__(self, root: Path) -> None:
        self.root = root
        self.files = _list_image_files(root)
        self._root_name = Path(os.path.abspath(root)).name
        self._files_by_name: dict[str, list[str]] = defaultdict(list)
        self._entries_by_directory: dict[Path, dict[str, list[Path]]] = {}
        for file in self.files:
            for name in self._list_names(file):
                self._files_by_name[name.casefold()].append(file)

    def find_files(self, cell: str) -> list[str]:
        """Return the files whose path ends with `cell`, with or without their extension.

        `cell` may start with other parents of `root`, unless it is the path of a different file
        on this machine. Letter case only decides between files that differ in nothing else.
        """
        parts = _split_path(cell)
        root_key = unicodedata.normalize("NFC", self._root_name).casefold()
        for start in [0, *(i for i, part in enumerate(parts[:-1]) if part.casefold() == root_key)]:
            name = "/".join(parts[start:])
            if files := self._files_by_name.get(name.casefold()):
                files = [x for x in files if not (start and self._names_other_file(cell, x))]
                return self._remove_case_twins(name, files)
        return []

    def is_whole_path(self, cell: str, file: str) -> bool:
        """Return whether `cell`, which matches `file`, omits none of its directories."""
        return len(_split_path(cell)) >= len(_split_path(file))

    def _remove_case_twins(self, name: str, files: list[str]) -> list[str]:
        if len(files) < 2:
            return files
        exact_files = [file for file in files if name in self._list_names(file)]
        exact_keys = set(map(str.casefold, exact_files))
        return [file for file in files if file in exact_files or file.casefold() not in exact_keys]

    def _names_other_file(self, cell: str, file: str) -> bool:
        """Return whether `cell`, absolute or below a parent of `root`, differs from `file`."""
        parents = Path(os.path.abspath(self.root)).parents
        paths = next(filter(None, (self._resolve_cell(x, cell) for x in parents)), [])
        try:
            return bool(paths) and not any(
                filecmp.cmp(path, self.root / file, shallow=False) for path in paths
            )
        except OSError:
            return True

    def _resolve_cell(self, parent: Path, cell: str) -> list[Path]:
        """Return the files that `cell` names below `parent`, in any spelling of `find_files`."""
        if os.path.isfile(path := parent / cell.replace("\\", "/")):
            return [path]
        paths = [Path(path.anchor) if cell.startswith(("/", "\\")) else parent]
        for part in _split_path(cell):
            paths = [
                entry
                for directory in paths
                for entry in self._index_entries(directory).get(part.casefold(), [directory / part])
                if os.path.exists(entry)
            ]
        return list(filter(os.path.isfile, paths))

    def _index_entries(self, directory: Path) -> dict[str, list[Path]]:
        if directory not in self._entries_by_directory:
            entries = self._entries_by_directory[directory] = defaultdict(list)
            with suppress(OSError):
                for path in directory.iterdir():
                    for name in _add_stems([unicodedata.normalize("NFC", path.name)]):
                        entries[name.casefold()].append(path)
        return self._entries_by_directory[directory]

    def _list_names(self, file: str) -> list[str]:
        """Return the ends of the path of `file`. Those of a deleted file show that it is."""
        parts = _split_path(f"{self._root_name}/{file}")
        deleted_indices = (
            i for i, part in enumerate(parts) if i and part.casefold() in _DELETED_DIRECTORY_NAMES
        )
        last_start = next(deleted_indices, len(parts) - 1)
        return _add_stems(["/".join(parts[start:]) for start in range(last_start + 1)])


def has_directory(cell: str) -> bool:
    """Return whether `cell` is a path, and not only a file name."""
    return len(_split_path(cell)) > 1


def _add_stems(names: list[str]) -> list[str]:
    return names + [x.rpartition(".")[0] for x in names if x.lower().endswith(_IMAGE_SUFFIXES)]


def _split_path(text: str) -> list[str]:
    parts = unicodedata.normalize("NFC", text).replace("\\", "/").split("/")
    return [part for part in parts if part not in ("", ".")]


def _list_image_files(root: Path) -> list[str]:
    def raise_error(error: OSError) -> None:
        raise error

    files = []
    for parent, directory_names, file_names in os.walk(root, onerror=raise_error, followlinks=True):
        real_parent = Path(parent).resolve()
        directory_names[:] = [
            name
            for name in directory_names
            if not (
                name.startswith(".") or real_parent.is_relative_to(Path(parent, name).resolve())
            )
        ]
        prefix = "".join(f"{part}/" for part in Path(parent).relative_to(root).parts)
        files += [prefix + name for name in file_names if _is_image(parent, name)]
    return sorted(files)


def _is_image(parent: str, name: str) -> bool:
    if name.startswith(".") or name == "DICOMDIR":
        return False
    if name.lower().endswith(_IMAGE_SUFFIXES):
        return True
    try:  # DICOM files often have no extension.
        return Path(parent, name).is_file() and is_dicom(Path(parent, name))
    except OSError:
        return True  # It is reported as unreadable or unlisted.
