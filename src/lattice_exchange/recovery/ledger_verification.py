"""Verifies a store that is in use, or its saved copy, in bounded memory."""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Iterator

import msgspec

from lattice_exchange.ledger.journal_replay import (
    MAX_PROBLEM_COUNT,
    VerificationReport,
    verify_documents,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.scratch import copy_store
from lattice_exchange.recovery.archive.snapshot import SavedStore
from lattice_exchange.store.base import TRANSACTION_PREFIX, Document, Store

DocumentObserver = Callable[[Document], None]
"""Receives each intact document of a store in key order."""


async def verify_store(
    store: Store,
    observe_document: DocumentObserver | None = None,
) -> VerificationReport:
    """Verify the ledger as of one instant, and every checksum. The store may be in use."""
    async with copy_store(store) as snapshot:
        return await asyncio.to_thread(verify_saved_store, snapshot, observe_document)


def verify_saved_store(
    saved: SavedStore, observe_document: DocumentObserver | None = None
) -> VerificationReport:
    """Verify the ledger of `saved`, and the checksum that each document had in its store."""
    return add_damaged_documents(_verify_ledger(saved), saved, observe_document)


async def require_consistent_ledger(saved: SavedStore) -> VerificationReport:
    """Verify only the ledger of `saved`, and raise `invalid_file` at a problem."""
    report = await asyncio.to_thread(_verify_ledger, saved)
    if report.problems:
        message = f"{saved.location} is inconsistent: {report.problems[0]}"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    return report


def add_damaged_documents(
    report: VerificationReport, saved: SavedStore, observe_document: DocumentObserver | None = None
) -> VerificationReport:
    """Return `report` with a problem for each saved document that does not match its checksum."""

    def iterate_problems() -> Iterator[str]:
        for document in saved.iterate_documents():
            if document.is_damaged:
                yield f"the store has {document.key}, which does not match its checksum"
            elif observe_document is not None:
                observe_document(document)

    problems = itertools.chain(iterate_problems(), report.problems)
    return add_problems(msgspec.structs.replace(report, problems=[]), problems)


def add_problems(report: VerificationReport, problems: Iterable[str]) -> VerificationReport:
    """Return `report` with as many of `problems` as `MAX_PROBLEM_COUNT` allows."""
    all_problems = itertools.islice(itertools.chain(report.problems, problems), MAX_PROBLEM_COUNT)
    return msgspec.structs.replace(report, problems=list(all_problems))


def _verify_ledger(saved: SavedStore) -> VerificationReport:
    return verify_documents(saved.iterate_documents(TRANSACTION_PREFIX))
