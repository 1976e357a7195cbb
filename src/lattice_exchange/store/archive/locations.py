"""The location of an archive: a directory, or `s3://BUCKET/PREFIX`."""

from pathlib import Path

from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.objects import DirectoryObjects, ObjectStore


def resolve_location(location: str, base_directory: Path) -> str:
    """Make a `location` that is a relative path absolute."""
    return location if "://" in location else str(base_directory.absolute() / location)


def is_same_location(first: str, second: str) -> bool:
    """Return whether `first` and `second` name one archive on this machine."""
    if first == second or "://" in first or "://" in second:
        return first.rstrip("/") == second.rstrip("/")
    return Path(first).resolve() == Path(second).resolve()


def load_archive_location(config_file: Path) -> str | None:
    """Read the `archive` of an exchange node's file. A file of store settings has none."""
    location = read_config_file(config_file, dict[str, object]).get("archive")
    return resolve_location(str(location), config_file.parent) if location else None


def open_objects(location: str | Path) -> ObjectStore:
    """Return the objects at `location`, which need not exist yet."""
    if (location := str(location)).startswith("s3://"):
        # Imported here because only an archive in a bucket needs the S3 library.
        from lattice_exchange.store.archive.bucket import BucketObjects

        return BucketObjects(location)
    if "://" in location:
        message = f"an archive is a directory or s3://BUCKET/PREFIX, got {location!r}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    if Path(location).is_file():
        message = f"{location} is a file, but an archive is a directory; use a new path"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    return DirectoryObjects(Path(location))
