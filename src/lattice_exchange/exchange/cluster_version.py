"""The version of the formats that all nodes write. docs/operating/upgrades.md describes an upgrade.

Version N begins with migration N. A release writes its new formats only from their version on, so
it serves beside the previous release until the operator finalizes the upgrade.
"""

import asyncio
from collections.abc import Mapping, Sequence

import msgspec

from lattice_exchange.protocol.api_operator import NodeStatus
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Put, Store

LATEST_CLUSTER_VERSION = 7
PROGRESS_KEY = "migration/progress"


class MigrationProgress(msgspec.Struct, frozen=True):
    """The number of the latest completed migration, and the version that the operator has set."""

    completed_count: int
    finalized_version: int = 0
    format_version: int = 1

    @property
    def cluster_version(self) -> int:
        """It is ahead of `completed_count` while earlier records are being converted."""
        return max(self.completed_count, self.finalized_version)


async def read_progress(store: Store) -> MigrationProgress | None:
    """Return the stored progress, or None if it is absent or damaged. It needs no primary."""
    try:
        document = await store.get_monotonic(PROGRESS_KEY)
    except DamagedStoreError:
        return None
    return None if document is None else document.decode(MigrationProgress)


def require_supported_version(cluster_version: int, latest_version: int) -> None:
    """Raise `unsupported_version` if a later release has finalized the store's upgrade."""
    if cluster_version > latest_version:
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"the store has {cluster_version=}, but this release supports only {latest_version}; "
            "use the release of lattice-exchange that migrated it",
        )


class ClusterVersion:
    """A node's view of the cluster version.

    Attributes:
        is_unsupported: Set once the version is beyond this release. The node must then stop.
    """

    def __init__(self, store: Store) -> None:
        self.progress = MigrationProgress(0)
        self.latest_version = LATEST_CLUSTER_VERSION
        self.is_unsupported = asyncio.Event()
        self._store = store

    @property
    def value(self) -> int:
        """Code that writes a new format compares this with the format's version."""
        return min(self.progress.cluster_version, self.latest_version)

    async def refresh_progress(self) -> None:
        """Follow the store. The version never decreases."""
        if (stored := await read_progress(self._store)) is not None:
            self.progress = MigrationProgress(
                max(self.progress.completed_count, stored.completed_count),
                max(self.progress.cluster_version, stored.cluster_version),
            )
        if self.progress.cluster_version > self.latest_version:
            self.is_unsupported.set()

    async def finalize_upgrade(
        self,
        nodes: Sequence[NodeStatus],
        puts: Sequence[Put],
        condition: Mapping[str, str | None] | None = None,
    ) -> None:
        """Raise the version to this release's, together with `puts`, if all `nodes` run it.

        It raises `version_conflict` unless the documents of `condition` have those revisions.
        """
        condition = condition or {}
        if other_ids := [x.node_id for x in nodes if x.latest_version != self.latest_version]:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{', '.join(other_ids)} last ran another release than the node that answered, "
                f"which supports cluster_version={self.latest_version}; upgrade every node, or "
                "ignore those that are offline",
            )
        while document := await self._store.get_document(PROGRESS_KEY):
            stored = document.decode(MigrationProgress)
            updated = MigrationProgress(stored.completed_count, self.latest_version)
            if stored.cluster_version >= self.latest_version or await self._store.write_documents(
                [Put(PROGRESS_KEY, msgspec.msgpack.encode(updated)), *puts],
                expected_revisions={PROGRESS_KEY: document.revision, **condition},
            ):
                break
            await self._store.require_revisions(condition)
        await self.refresh_progress()
