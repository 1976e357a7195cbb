"""An archive in an S3-compatible bucket."""

import secrets
from contextlib import suppress

from lattice_exchange.objects.backend import require_conditional_writes
from lattice_exchange.objects.base import ObjectUnavailableError
from lattice_exchange.objects.bucket import BucketBackend
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.objects import ArchiveBackend


class BucketObjects(BucketBackend, ArchiveBackend):
    """The archive under `s3://BUCKET/PREFIX`."""

    def require_safe_writes(self) -> None:
        require_conditional_writes(self)
        self.create_object(name := f"probes/{secrets.token_hex(16)}", b"")
        with suppress(ObjectUnavailableError):
            self.remove_objects(name)
        if self.has_object(name):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{self.location} refuses deletions, so it would keep the keys of deleted tasks; "
                "allow them under live/ and probes/",
            )
