"""Verifies a whole market: its ledger, its checksums and the references between its documents."""

import asyncio
from collections.abc import Mapping
from contextlib import closing, suppress

from lattice_exchange.exchange.parties.directory import LOG_PREFIX, Directory, LogEntry
from lattice_exchange.exchange.settlement.stored_references import ReferenceChecker
from lattice_exchange.ledger.journal_replay import VerificationReport
from lattice_exchange.ledger.verification import (
    add_damaged_documents,
    add_problems,
    verify_saved_stores,
    verify_store,
)
from lattice_exchange.store.archive.snapshot import SavedStores, describe_store
from lattice_exchange.store.base import DamagedStoreError, Store


async def verify_market(stores: Mapping[str, Store]) -> VerificationReport:
    """Verify `stores`, which may be in use. It omits the buyers of other stores."""
    assignments = await read_store_assignments(stores[""])
    store_names = {buyer_id: name for buyer_id, name in assignments.items() if name in stores}
    with closing(ReferenceChecker(store_names)) as references:
        report = await verify_store(stores[""], stores, references.add_document)
        if not report.problems:
            report = await asyncio.to_thread(add_problems, report, references.iterate_problems())
        if not report.problems:
            report = add_problems(report, await references.describe_damaged_blobs(stores))
    return report


def verify_saved_market(
    saved: SavedStores, ledger_report: VerificationReport | None = None
) -> VerificationReport:
    """Verify `saved`. With its `ledger_report`, the journal is not replayed again."""
    assignments, names = _read_saved_assignments(saved), saved.list_store_names()
    missing_stores = {name: key for key, name in assignments.items() if name not in names}
    with closing(ReferenceChecker(assignments)) as references:
        if ledger_report is None:
            report = verify_saved_stores(saved, references.add_document)
        else:
            report = add_damaged_documents(ledger_report, saved, references.add_document)
        template = "{} has no copy of {}, to which buyer {} is assigned"
        losses = (
            template.format(saved.location, describe_store(name), buyer_id)
            for name, buyer_id in missing_stores.items()
        )
        report = add_problems(report, losses)
        return report if report.problems else add_problems(report, references.iterate_problems())


async def read_store_assignments(store: Store) -> dict[str, str]:
    """Return the name of each party's store."""
    directory = Directory(store, operator_key_hash="")
    with suppress(DamagedStoreError):  # A verification reports it, and a backup salvages the rest.
        await directory.refresh_state()
    party_ids = (party.party_id for party in directory.list_parties())
    return {party_id: directory.get_store_name(party_id) or "" for party_id in party_ids}


def _read_saved_assignments(saved: SavedStores) -> dict[str, str]:
    assignments = {}
    for document in saved.iterate_documents("", LOG_PREFIX):
        with suppress(ValueError):  # The verification reports a row that is damaged.
            if not document.is_damaged and (record := document.decode(LogEntry).record):
                assignments[record.party.party_id] = record.store_name or ""
    return assignments
