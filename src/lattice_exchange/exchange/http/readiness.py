"""What a node needs in order to serve a new task and its quotes."""

import os
from pathlib import Path

from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.config import SqliteConfig

# Room for the cache files of a few ordinary tasks.
MIN_FREE_BYTES = 16 * 2**20
MIN_FREE_INODE_COUNT = 64
# The probes of a busy node rely on its requests' reads, and so add none.
_MAX_READ_AGE_SECONDS = 0.1


async def require_readiness(services: ApiServices) -> None:
    """Raise `unavailable`, naming what the node lacks."""
    await services.directory.require_majority(_MAX_READ_AGE_SECONDS)
    services.clock()
    services.workers.require_readiness()
    require_writable_disk("data_directory", Path(services.config.data_directory))
    if isinstance(services.config.store, SqliteConfig):
        require_writable_disk("store.path", Path(services.config.store.path))
    if await services.schemas.find_schema():
        services.selector.require_readiness()
    if any(cache.has_lost_files for cache in services.market_caches.list_caches()):
        raise LatticeError(ErrorCode.UNAVAILABLE, "the node is rebuilding lost cache files")


def require_writable_disk(setting_name: str, path: Path) -> None:
    """Raise `unavailable` unless `path` can take new data. It does not wait for the disk."""
    # The node creates a deleted cache directory again.
    existing_path = next(filter(os.path.exists, [path, *path.absolute().parents]))
    status = os.statvfs(existing_path)
    if not os.access(existing_path, os.W_OK):
        problem = "is not writable"
    elif status.f_bavail * status.f_frsize < MIN_FREE_BYTES:
        problem = f"has less than {MIN_FREE_BYTES // 2**20} MiB of free disk space"
    elif status.f_files and status.f_favail < MIN_FREE_INODE_COUNT:  # Btrfs reports no inodes.
        problem = f"has fewer than {MIN_FREE_INODE_COUNT} free inodes"
    else:
        return
    raise LatticeError(ErrorCode.UNAVAILABLE, f"the node's {setting_name} {problem}")
