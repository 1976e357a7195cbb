"""Opens an archive in a directory, or under `s3://BUCKET/PREFIX`."""

from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DirectoryObjects


def open_archive(location: str | Path) -> ArchiveBackend:
    """Return the archive at `location`, which need not exist yet."""
    if (location := str(location)).startswith("s3://"):
        # Imported here because only an archive in a bucket needs the S3 library.
        from lattice_exchange.recovery.archive.bucket import BucketObjects

        return BucketObjects(location)
    if "://" in location:
        message = f"an archive is a directory or s3://BUCKET/PREFIX, got {location!r}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    if Path(location).is_file():
        message = f"{location} is a file, but an archive is a directory; use a new path"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    return DirectoryObjects(Path(location))
