"""Restores a whole market: its records, its sold groups, and then its unsold groups.

Invariants:
    1. No node starts before the records are loaded and converted, and the sold groups are back.
    2. The same call resumes after a crash at any point, also once nodes serve.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from lattice_exchange.exchange.parties.revocation_copy import restore_revocations
from lattice_exchange.ledger.journal_replay import VerificationReport
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.groups import ArchivedGroups
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.snapshot import SavedStore, Snapshot
from lattice_exchange.recovery.group_restore import GroupRestorer
from lattice_exchange.recovery.ledger_verification import add_problems
from lattice_exchange.recovery.market_verification import verify_saved_market
from lattice_exchange.recovery.restore import restore_store
from lattice_exchange.recovery.restore_marker import UNFINISHED_OBJECTS_KEY, UNFINISHED_RESTORE_KEY
from lattice_exchange.recovery.retention import postpone_purges
from lattice_exchange.store.archive_locations import is_same_location, load_archive_location
from lattice_exchange.store.base import Store
from lattice_exchange.store.retries import retry_store_call


@dataclass(frozen=True)
class MarketRestore:
    """Restores into the `store` and the `objects` of `config_file`.

    Attributes:
        sources: The backups and archives whose groups it copies, besides the configured archive.
        report_progress: Receives a sentence for the operator.
    """

    config_file: Path
    store: Store
    objects: ObjectStore
    sources: Sequence[SavedStore]
    report_progress: Callable[[str], object]

    async def restore_market(
        self, saved: SavedStore, request_id: str, migrate_store: Callable[[], Awaitable[object]]
    ) -> VerificationReport:
        """Load `saved` into the empty store, or resume the call that had `request_id`."""
        store, restorer = self.store, await self._create_restorer(verifies_objects=False)

        async def finish_restore(report: VerificationReport) -> VerificationReport:
            problems = await restorer.restore_sold_groups()
            await migrate_store()
            await restore_revocations(store, self.config_file)
            await postpone_purges(store)
            report = await asyncio.to_thread(verify_saved_market, saved, ledger_report=report)
            await store.put_document(UNFINISHED_OBJECTS_KEY, request_id.encode())
            return add_problems(report, problems)

        markers = await store.get_many([UNFINISHED_RESTORE_KEY, UNFINISHED_OBJECTS_KEY])
        if {x.key: x.value for x in markers.values()} == {
            UNFINISHED_OBJECTS_KEY: request_id.encode()
        }:
            report = await asyncio.to_thread(verify_saved_market, saved)
            report = add_problems(report, await restorer.restore_sold_groups())
        else:
            report = await restore_store(store, saved, finish_restore)
        self.report_progress("the records and the sold objects are back, so the nodes can start")
        await self._restore_unsold_groups(restorer)
        await retry_store_call(store.delete_document, UNFINISHED_OBJECTS_KEY)
        return report

    async def restore_objects(self) -> list[str]:
        """Replace the lost and damaged objects, and describe each sold group that stays lost."""
        restorer = await self._create_restorer(verifies_objects=True)
        problems = await restorer.restore_sold_groups()
        await self._restore_unsold_groups(restorer)
        return problems

    async def _create_restorer(self, *, verifies_objects: bool) -> GroupRestorer:
        """Groups have no history, so even an ignored archive adds its copies and its erasures."""
        sources = [ArchivedGroups(x.backend) for x in self.sources if isinstance(x, Snapshot)]
        location = load_archive_location(self.config_file)
        if location and not any(is_same_location(location, x.location) for x in sources):
            try:
                await (archived := ArchivedGroups(open_archive(location))).list_group_ids()
                sources.append(archived)
            except LatticeError as error:
                self.report_progress(
                    f"warning: the archive's erasures are unknown: {error.message}"
                )
        return GroupRestorer(self.store, self.objects, sources, verifies_objects=verifies_objects)

    async def _restore_unsold_groups(self, restorer: GroupRestorer) -> None:
        if lost_count := await restorer.restore_unsold_groups():
            self.report_progress(
                f"warning: no source has {lost_count} unsold uploads; their buyers must repeat them"
            )
