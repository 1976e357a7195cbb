"""Lists the images in a directory, and finds the one that a cell of a label sheet names."""

import filecmp
import os
import unicodedata
from collections import defaultdict
from pathlib import Path

from pydicom.misc import is_dicom

# Unsupported image formats are listed too, so that they are reported instead of ignored.
_IMAGE_SUFFIXES = (
    *(".jpg", ".jpeg", ".jpe", ".jfif", ".png", ".dcm", ".dicom"),
    *(".avif", ".bmp", ".gif", ".heic", ".heif", ".tif", ".tiff", ".webp"),
)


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
        for file in self.files:
            for name in self._list_names(file):
                self._files_by_name[name.casefold()].append(file)

    def find_files(self, cell: str) -> list[str]:
        """Return the files whose path ends with `cell`, with or without their extension.

        `cell` may start with other parents of `root`, unless it is the path of a different file
        on this machine. Letter case is ignored.
        """
        parts = _split_path(cell)
        root_key = unicodedata.normalize("NFC", self._root_name).casefold()
        for start in [0, *(i for i, part in enumerate(parts[:-1]) if part.casefold() == root_key)]:
            name = "/".join(parts[start:])
            if files := self._files_by_name.get(name.casefold()):
                return [x for x in files if not (start and self._names_other_file(cell, x))]
        return []

    def _names_other_file(self, cell: str, file: str) -> bool:
        """Return whether `cell`, absolute or below a parent of `root`, differs from `file`."""
        parents = Path(os.path.abspath(self.root)).parents
        path = next(filter(os.path.isfile, (x / cell.replace("\\", "/") for x in parents)), None)
        try:
            return path is not None and not filecmp.cmp(path, self.root / file, shallow=False)
        except OSError:
            return True

    def _list_names(self, file: str) -> list[str]:
        parts = _split_path(f"{self._root_name}/{file}")
        names = ["/".join(parts[start:]) for start in range(len(parts))]
        has_suffix = file.lower().endswith(_IMAGE_SUFFIXES)
        return names + [name.rpartition(".")[0] for name in names if has_suffix]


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
