"""A damaged document must not prevent an upgrade. A verification reports it."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

from lattice_exchange.protocol.errors import ErrorCode, suppress_error
from lattice_exchange.store.base import DamagedStoreError


@contextmanager
def suppress_damage() -> Iterator[None]:
    """A row of release 0.2.0 has no checksum, so its damage can also look like another version."""
    with suppress(DamagedStoreError, ValueError), suppress_error(ErrorCode.UNSUPPORTED_VERSION):
        yield
