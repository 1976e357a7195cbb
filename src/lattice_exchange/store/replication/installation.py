"""Finds `mongod`, installing the pinned version from conda-forge on first use."""

import asyncio
import os
import platform
import subprocess
from datetime import datetime
from pathlib import Path

from filelock import FileLock

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Supported until 2027-08-31. conda-forge's 8.0 costs more processor time, and can refuse to start
# on Linux 6.19 and later (SERVER-121912). See journal/mongodb-version.md.
MONGODB_VERSION = "7.0.34"
ACCEPTED_SERIES = ("7.0", "8.0")
MONGOD_PATH_VARIABLE = "LATTICE_MONGOD"

_ALTERNATIVES = f"set mongod_path or {MONGOD_PATH_VARIABLE}, or use the embedded store"


def locate_mongod(configured_path: str | None = None) -> Path:
    """Return a working server binary. Blocks, and must not be called on an event loop.

    The first of these applies: `configured_path`, the variable `LATTICE_MONGOD`, and an
    installation in the user's cache directory.
    """
    explicit_path = configured_path or os.environ.get(MONGOD_PATH_VARIABLE)
    binary = Path(explicit_path) if explicit_path else _install_once()
    _check_version(binary)
    return binary


def _install_once() -> Path:
    if (platform.system(), platform.machine()) != ("Linux", "x86_64"):
        raise LatticeError(
            ErrorCode.UNAVAILABLE, f"MongoDB is installed only on x86-64 Linux; {_ALTERNATIVES}"
        )
    try:
        return install_package("mongodb", MONGODB_VERSION) / "bin" / "mongod"
    except LatticeError as error:
        raise LatticeError(error.code, f"{error.message}; {_ALTERNATIVES}") from error


def install_package(name: str, version: str, exclude_newer: datetime | None = None) -> Path:
    """Install a conda-forge package in the user's cache directory once, and return its prefix.

    Args:
        exclude_newer: Later builds of the package and of its dependencies are ignored.
    """
    cache_root = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    cache_directory = cache_root / "lattice-exchange"
    cache_directory.mkdir(parents=True, exist_ok=True)
    prefix = cache_directory / f"{name}-{version}"
    completion_marker = prefix / ".installed"
    with FileLock(cache_directory / "install.lock"):
        if not completion_marker.exists():
            asyncio.run(_solve_and_install(f"{name} =={version}", prefix, exclude_newer))
            completion_marker.touch()
    return prefix


async def _solve_and_install(
    specification: str, prefix: Path, exclude_newer: datetime | None
) -> None:
    # Imported here because a running supervisor has no further use for its 40 MB library.
    import rattler

    try:
        records = await rattler.solve(
            ["conda-forge"],
            [specification],
            virtual_packages=rattler.VirtualPackage.detect(),
            exclude_newer=exclude_newer,
        )
        await rattler.install(records, prefix, show_progress=False)
    except Exception as error:  # rattler's exceptions have no common base class.
        message = f"cannot install {specification} from conda-forge ({error})"
        raise LatticeError(ErrorCode.UNAVAILABLE, message) from error


def _check_version(binary: Path) -> None:
    try:
        result = subprocess.run([binary, "--version"], capture_output=True, text=True, check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise LatticeError(ErrorCode.UNAVAILABLE, f"cannot run {binary}: {error}") from error
    first_line = result.stdout.partition("\n")[0]
    if not any(first_line.startswith(f"db version v{series}.") for series in ACCEPTED_SERIES):
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"{binary} reports {first_line!r}, expected MongoDB {' or '.join(ACCEPTED_SERIES)}",
        )
