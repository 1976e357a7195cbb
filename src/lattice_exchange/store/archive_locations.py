"""The location of an archive: a directory, or `s3://BUCKET/PREFIX`."""

from pathlib import Path

from lattice_exchange.protocol.config_files import read_config_file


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
