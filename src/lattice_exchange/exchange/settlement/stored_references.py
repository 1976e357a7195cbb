"""Finds deleted documents outside the ledger, through the documents that refer to them.

Each document is stored before, or together with, any that refers to it. One snapshot of an intact
store therefore has all of them.
"""

from collections.abc import AsyncIterable, Iterator

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market import evidence
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY
from lattice_exchange.exchange.parties import directory
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.exchange.tasks.task_store import build_request_key
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.backup import RESTORE_MARKER_KEY
from lattice_exchange.ledger.types import Listing, Payment, PaymentStatus
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.store.base import Document, Store
from lattice_exchange.store.blobs import MANIFEST_PREFIX, find_intact_blob, list_chunk_keys

# Nothing here refers to these, and they are most of a store.
_UNREFERENCED_PREFIXES = ("ledger/", "quote/")


async def describe_broken_references(store: Store) -> list[str]:
    """Describe each document or log entry that `store` lacks, and each blob that is damaged."""
    descriptions, blob_referrers = await _check_references(store.iterate_snapshot(""))
    return descriptions or [
        f"an intact value of {key}, which {referrer} needs"
        for key, referrer in sorted(blob_referrers.items())
        if await find_intact_blob(store, key.removeprefix(MANIFEST_PREFIX)) is None
    ]


async def describe_missing_documents(snapshot: AsyncIterable[Document]) -> list[str]:
    """Describe each document or log entry that the `snapshot` of one store lacks."""
    return (await _check_references(snapshot))[0]


async def _check_references(snapshot: AsyncIterable[Document]) -> tuple[list[str], dict[str, str]]:
    """Return what is missing, and a referrer of each permanent blob by its manifest's key."""
    stored: set[str] = set()
    referrers: dict[str, str] = {}
    chunk_keys: dict[str, list[str]] = {}
    listing_referrers: dict[str, str] = {}
    async for document in snapshot:
        try:
            stored.update(_iterate_contents(document))
            referrers.update(dict.fromkeys(_iterate_references(document), document.key))
            if document.key.startswith(MANIFEST_PREFIX) and document.expires_at is None:
                chunk_keys[document.key] = list_chunk_keys(document)
            elif document.key.startswith(keys.LISTING_PREFIX):
                name = _describe_commitment(document.decode(Listing).commitment_id)
                listing_referrers[name] = document.key
        except ValueError:  # A row of release 0.2.0 has no checksum to show its damage.
            return [f"a readable value of {document.key}"], {}
    if RESTORE_MARKER_KEY in stored:
        return ["the end of its restore; run the same `lattice ledger restore` again"], {}
    if SCHEMA_KEY in stored:  # A ledger can be used without a market.
        referrers |= listing_referrers
    blob_referrers = {key: referrers[key] for key in chunk_keys.keys() & referrers.keys()}
    for key in blob_referrers:
        referrers.update(dict.fromkeys(chunk_keys[key], key))
    missing_names = sorted(referrers.keys() - stored)
    return [f"{name}, which {referrers[name]} needs" for name in missing_names], blob_referrers


def _iterate_contents(document: Document) -> Iterator[str]:
    """Yield the names by which `_iterate_references` can refer to `document`."""
    if not document.key.startswith(_UNREFERENCED_PREFIXES):
        yield document.key
    if action := directory.describe_logged_action(document):
        is_log = document.key.startswith(directory.LOG_PREFIX)
        yield _describe_action(action, is_log=is_log)
    for entry in _decode_evidence_entries(document):
        if isinstance(
            entry, evidence.SketchEntry | evidence.CommitmentEntry | evidence.ReissueEntry
        ):
            yield _describe_commitment(entry.commitment_id)


def _iterate_references(document: Document) -> Iterator[str]:
    key = document.key
    prefix, _, name = key.rpartition("/")
    if f"{prefix}/" in (directory.LOG_PREFIX, evidence.LOG_PREFIX) and int(name) > 1:
        yield f"{prefix}/{int(name) - 1:0{len(name)}d}"
    if action := directory.describe_logged_action(document):
        yield _describe_action(action, is_log=not key.startswith(directory.LOG_PREFIX))
    elif key.startswith(evidence.LOG_PREFIX):
        yield from _iterate_evidence_references(document)
    elif key == SCHEMA_KEY:
        yield f"{MANIFEST_PREFIX}schema/reference/{document.decode(Schema).hash}"
    elif key.startswith("task/") and document.expires_at is None:
        yield MANIFEST_PREFIX + build_request_key(document.decode(Task))
    elif key.startswith(keys.PAYMENT_PREFIX):
        if document.decode(Payment).status is PaymentStatus.SETTLED:
            yield f"purchase/{name}"
    elif key.startswith("purchase/") and (purchase := document.decode(Purchase)).result:
        model_key, digest = f"purchased-model/{name}", purchase.model_sha256
        yield model_key if digest is None else f"{MANIFEST_PREFIX}{model_key}/{digest}"


def _iterate_evidence_references(document: Document) -> Iterator[str]:
    yield SCHEMA_KEY
    for entry in _decode_evidence_entries(document):
        if isinstance(entry, evidence.SketchEntry):
            for kind in ("manifest", "sketch"):
                yield f"{MANIFEST_PREFIX}evidence/{kind}/{entry.commitment_id}"
        elif isinstance(entry, evidence.CommitmentEntry):
            for item in entry.segments:
                if item.version_id != item.segment_id:
                    yield f"{MANIFEST_PREFIX}evidence/version/{item.segment_id}/{item.version_id}"
        elif isinstance(entry, evidence.PilotEntry):
            yield f"evidence/pilot/{entry.pilot_id}"


def _decode_evidence_entries(document: Document) -> list[evidence._Entry]:
    is_record = document.key.startswith(evidence.LOG_PREFIX)
    return document.decode(list[evidence._Entry]) if is_record else []


def _describe_action(action: str, *, is_log: bool) -> str:
    return f"the {'directory' if is_log else 'action'} log's entry of {action}"


def _describe_commitment(commitment_id: str) -> str:
    return f"the evidence log's entry of {commitment_id=}"
