"""Verifies stores that are in use, or their saved copy, in bounded memory."""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec

from lattice_exchange.ledger.journal_replay import (
    MAX_PROBLEM_COUNT,
    VerificationReport,
    verify_documents,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.scratch import copy_stores
from lattice_exchange.store.archive.snapshot import SavedStores, describe_store
from lattice_exchange.store.base import TRANSACTION_PREFIX, Document, Store

DocumentObserver = Callable[[str, Document], None]
"""Receives the name of a store, and each of its intact documents in key order."""


async def verify_store(
    store: Store,
    buyer_stores: Mapping[str, Store] | None = None,
    observe_document: DocumentObserver | None = None,
) -> VerificationReport:
    """Verify the ledger as of one instant, and every checksum. The stores may be in use."""
    async with copy_stores({"": store, **(buyer_stores or {})}) as snapshot:
        return await asyncio.to_thread(verify_saved_stores, snapshot, observe_document)


def verify_saved_stores(
    saved: SavedStores, observe_document: DocumentObserver | None = None
) -> VerificationReport:
    """Verify the ledger of `saved`, and the checksum that each document had in its store."""
    return add_damaged_documents(_verify_ledger(saved), saved, observe_document)


async def require_consistent_ledger(saved: SavedStores) -> VerificationReport:
    """Verify only the ledger of `saved`, and raise `invalid_file` at a problem."""
    report = await asyncio.to_thread(_verify_ledger, saved)
    if report.problems:
        message = f"{saved.location} is inconsistent: {report.problems[0]}"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    return report


def add_damaged_documents(
    report: VerificationReport, saved: SavedStores, observe_document: DocumentObserver | None = None
) -> VerificationReport:
    """Return `report` with a problem for each saved document that does not match its checksum."""

    def iterate_problems() -> Iterator[str]:
        for name in saved.list_store_names():
            for document in saved.iterate_documents(name):
                if document.is_damaged:
                    yield describe_damage(name, document.key)
                elif observe_document is not None:
                    observe_document(name, document)

    problems = itertools.chain(iterate_problems(), report.problems)
    return add_problems(msgspec.structs.replace(report, problems=[]), problems)


def add_problems(report: VerificationReport, problems: Iterable[str]) -> VerificationReport:
    """Return `report` with as many of `problems` as `MAX_PROBLEM_COUNT` allows."""
    all_problems = itertools.islice(itertools.chain(report.problems, problems), MAX_PROBLEM_COUNT)
    return msgspec.structs.replace(report, problems=list(all_problems))


def describe_damage(store_name: str, key: str) -> str:
    """Return the problem of a document that does not match its checksum."""
    return f"{describe_store(store_name)} has {key}, which does not match its checksum"


def _verify_ledger(saved: SavedStores) -> VerificationReport:
    return verify_documents(saved.iterate_documents("", TRANSACTION_PREFIX))
