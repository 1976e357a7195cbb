"""The content-addressed objects of an archive."""

import itertools

from lattice_exchange.objects.backend import ObjectBackend
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.names import compute_digest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class DamagedArchiveError(LatticeError):
    """An object that the archive needs is absent, or differs from what was written."""

    def __init__(self, location: str, cause: str) -> None:
        super().__init__(ErrorCode.INVALID_FILE, f"the archive {location} is damaged: {cause}")
        self.cause = cause


class ArchiveBackend(ObjectBackend):
    """A backend that also stores content under its digest."""

    def require_safe_writes(self) -> None:
        """Raise `invalid_request` unless the backend can hold an archive. A directory can."""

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


class DirectoryObjects(DirectoryBackend, ArchiveBackend):
    """An archive in a directory."""


def _build_content_name(digest: str, copy_index: int) -> str:
    return f"objects/{digest[:2]}/{digest}" + (f".{copy_index}" if copy_index else "")
