"""Unverified, blocking access to the named objects of one directory or bucket."""

import uuid
from abc import ABC, abstractmethod
from contextlib import suppress

from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class ObjectBackend(ABC):
    """The objects at `location`. Its methods block, and raise `OSError` or `LatticeError`."""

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
    def replace_object(self, name: str, content: bytes) -> None:
        """Write the object `name` atomically and durably, even if it exists."""

    @abstractmethod
    def remove_objects(self, path: str) -> None:
        """Durably remove the object `path` and all objects under `path/`, if there are any."""

    @abstractmethod
    def list_children(self, directory_name: str) -> list[str]:
        """Return the last path component of each object and directory in `directory_name`."""

    @abstractmethod
    def list_names(self, prefix: str) -> list[str]:
        """Return the name of each object that starts with `prefix`, in any order."""

    @abstractmethod
    def measure_disk(self) -> tuple[int, int] | None:
        """Return the total and the available bytes, or None if there is no known limit."""


def require_conditional_writes(backend: ObjectBackend) -> None:
    """Raise `invalid_request` if `create_object` overwrites an object, as some S3 servers do."""
    name = f"probes/{uuid.uuid4().hex}"
    backend.create_object(name, b"first")
    is_overwritten = backend.create_object(name, b"second") or backend.find_object(name) != b"first"
    with suppress(LatticeError):  # An archive's credentials need not allow deletion.
        backend.remove_objects(name)
    if is_overwritten:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{backend.location} ignores If-None-Match, so concurrent writers would overwrite "
            "each other's objects; use a bucket that supports conditional writes",
        )
