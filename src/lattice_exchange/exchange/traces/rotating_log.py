"""A log of bounded size on a node's disk."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path


class RotatingLog:
    """Lines in `path`, which replaces `path.1` once it has `max_file_bytes`. Its calls block."""

    def __init__(self, path: Path, max_file_bytes: int) -> None:
        self._path = path
        self._older_path = path.with_name(f"{path.name}.1")
        self._max_file_bytes = max_file_bytes

    def append_lines(self, lines: Sequence[bytes]) -> None:
        """Append `lines`, or raise `OSError`."""
        self._path.parent.mkdir(mode=0o700, exist_ok=True)
        with self._path.open("a+b") as file:
            # A full disk or a crash can have cut the last line off.
            is_cut_off = file.tell() > 0 and file.seek(-1, 2) >= 0 and file.read(1) != b"\n"
            file.write(b"\n" * is_cut_off + b"\n".join(lines) + b"\n")
            is_full = file.tell() >= self._max_file_bytes
        if is_full:
            self._path.replace(self._older_path)

    def find_lines(self, text: bytes) -> Iterator[bytes]:
        """Yield the lines that contain `text`, newest first."""
        for path in (self._path, self._older_path):
            with suppress(OSError):
                content = path.read_bytes()
                end = len(content)
                while (index := content.rfind(text, 0, end)) >= 0:
                    end = content.rfind(b"\n", 0, index) + 1
                    line_end = content.find(b"\n", index)
                    yield content[end : None if line_end < 0 else line_end]
