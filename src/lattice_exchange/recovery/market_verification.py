"""Verifies a whole market: its ledger, its checksums and the references between its documents."""

import asyncio
from contextlib import closing

from lattice_exchange.ledger.journal_replay import VerificationReport
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.recovery.archive.snapshot import SavedStore
from lattice_exchange.recovery.group_verification import verify_stored_groups
from lattice_exchange.recovery.ledger_verification import (
    add_damaged_documents,
    add_problems,
    verify_saved_store,
    verify_store,
)
from lattice_exchange.recovery.stored_references import ReferenceChecker
from lattice_exchange.store.base import Store


async def verify_market(store: Store, objects: ObjectStore) -> VerificationReport:
    """Verify `store` and `objects`, which may be in use."""
    with closing(ReferenceChecker()) as references:
        report = await verify_store(store, references.add_document)
        if not report.problems:
            report = await asyncio.to_thread(add_problems, report, references.iterate_problems())
        if not report.problems:
            report = add_problems(report, await references.describe_damaged_blobs(store))
    return add_problems(report, await verify_stored_groups(store, objects))


def verify_saved_market(
    saved: SavedStore, ledger_report: VerificationReport | None = None
) -> VerificationReport:
    """Verify `saved`. With its `ledger_report`, the journal is not replayed again."""
    with closing(ReferenceChecker()) as references:
        if ledger_report is None:
            report = verify_saved_store(saved, references.add_document)
        else:
            report = add_damaged_documents(ledger_report, saved, references.add_document)
        return report if report.problems else add_problems(report, references.iterate_problems())
