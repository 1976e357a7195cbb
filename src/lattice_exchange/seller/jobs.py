"""What the node gets back from its worker, beyond protocol messages and documents."""

import msgspec

from lattice_exchange.seller.state.documents import SketchScope


class CommitResult(msgspec.Struct, frozen=True):
    """The outcome of counting the buffered records. The node has yet to pay for the counts.

    Attributes:
        unit_counts: See `Segment`.
        manifest_hash: Names the manifest on disk, or is None if the noisy counts are too small.
        covered_batch_ids: See `Segment`.
    """

    scope: SketchScope
    unit_counts: dict[int, int]
    manifest_hash: str | None = None
    class_ids: tuple[int, ...] = ()
    covered_batch_ids: tuple[int, ...] = ()
