"""What the node asks of its worker and gets back, beyond protocol messages and documents."""

import msgspec


class CommitJob(msgspec.Struct, frozen=True):
    """Commit to the records of `batch_ids`.

    Attributes:
        affordable_rho: The per-record sketch budget that all of these batches have left.
    """

    seller_id: str
    sequence_number: int
    batch_ids: tuple[int, ...]
    affordable_rho: float
    duplicate_allowance: float


class CommitResult(msgspec.Struct, frozen=True):
    """A commitment whose files are on disk, and the per-record cost of its two releases.

    Attributes:
        manifest_hash: None if no class has enough records.
        unit_counts: The noisy number of privacy units, by `batch_id`.
    """

    manifest_hash: str | None
    class_ids: tuple[int, ...]
    unit_counts: dict[int, int]
    count_rho: float
    moment_rho: float
