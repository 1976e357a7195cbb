"""Builds the documents by which an archiver tells the nodes what their archive has."""

from contextlib import suppress

import msgspec

from lattice_exchange.recovery.identity import find_nodes_archive
from lattice_exchange.store.archive_locations import is_same_location
from lattice_exchange.store.archive_markers import (
    NODE_LOCATION_KEY,
    NODES_ARCHIVE_KEY,
    PROGRESS_KEY,
    ArchiveProgress,
    NodeLocation,
    NodesArchive,
)
from lattice_exchange.store.base import DamagedStoreError, Put, Store


class ProgressPublisher:
    """Nodes confirm writes on the progress, so only the archiver of their archive publishes it.

    `configured_location` is the `archive` in the archiver's configuration, if that has one.
    """

    def __init__(self, archive_id: str, location: str, configured_location: str | None) -> None:
        self._archive_id = archive_id
        self._location = location
        self._configured_location = configured_location
        # The nodes' name of this archive, or None if they wait for another one.
        self._node_location: str | None = None
        self._recorded_archive: NodesArchive | None = None

    @property
    def is_publishing(self) -> bool:
        """Whether the last `refresh_node_location` found that the nodes wait for this archive."""
        return self._node_location is not None

    async def refresh_node_location(self, store: Store) -> None:
        """Find out from `store` whether the nodes wait for this archive."""
        self._recorded_archive = recorded = await find_nodes_archive(store)
        location = self._configured_location
        if location is None and recorded is not None:
            location = recorded.locations[0]
        if self._configured_location is None:
            with suppress(DamagedStoreError):
                if declared := await store.get_object(NODE_LOCATION_KEY, NodeLocation):
                    location = declared.location
        location = location or self._location
        self._node_location = location if is_same_location(location, self._location) else None

    def build_puts(self, journal_sequence: int, complete_at: float) -> list[Put]:
        """Return what to write to the store, in one transaction with its marker."""
        if self._node_location is None:
            return []
        progress = ArchiveProgress(
            self._location, journal_sequence, complete_at, node_location=self._node_location
        )
        puts = [Put(PROGRESS_KEY, msgspec.msgpack.encode(progress))]
        archive = NodesArchive(self._archive_id, [self._node_location, self._location])
        if archive != self._recorded_archive:
            puts.append(Put(NODES_ARCHIVE_KEY, msgspec.msgpack.encode(archive)))
            self._recorded_archive = archive
        return puts
