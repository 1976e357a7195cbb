"""The part of a store's disk that uploads may use."""

# The rest of the disk serves the ledger, the logs, and writes that await a checkpoint.
MAX_REPLICA_RESERVE_BYTES = 2**30
MAX_SQLITE_RESERVE_BYTES = 2**26


def compute_spare_bytes(
    *, total_bytes: int, free_bytes: int, reusable_bytes: int, max_reserve_bytes: int
) -> int:
    """Return the bytes that a disk can take beyond its reserve. The result may be negative.

    Args:
        total_bytes: The file system's size, of which at most half is reserved.
        free_bytes: The file system's available space.
        reusable_bytes: Free pages in the database's files, which a purge does not shrink. Logs
            cannot use them, so they replace at most half of the reserve.
        max_reserve_bytes: The reserve of a large disk.
    """
    reserve_bytes = min(max_reserve_bytes, total_bytes // 2)
    return free_bytes + min(reusable_bytes, reserve_bytes // 2) - reserve_bytes
