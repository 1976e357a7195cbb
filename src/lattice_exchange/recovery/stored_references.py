"""Finds deleted documents outside the ledger, through the documents that refer to them.

Each document is stored before, or together with, any that refers to it. One snapshot of an intact
store therefore has all of them.
"""

from collections.abc import Iterator, Mapping

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market import evidence, mixture_store
from lattice_exchange.exchange.market.schema_files import build_chunk_key
from lattice_exchange.exchange.market.schemas import (
    LATER_SCHEMA_PREFIX,
    SCHEMA_KEY,
    build_schema_key,
)
from lattice_exchange.exchange.parties import directory
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.exchange.tasks.task_deletion import DELETION_PREFIX
from lattice_exchange.exchange.tasks.task_store import LOST_PREFIX, TASK_PREFIX
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import Listing, Payment, PaymentStatus
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION, decode_schema_version
from lattice_exchange.recovery import plaintext_layout
from lattice_exchange.recovery.sold_documents import list_sold_keys
from lattice_exchange.store.base import TRANSACTION_PREFIX, Document, Store
from lattice_exchange.store.blobs import (
    CHUNK_PREFIX,
    MANIFEST_PREFIX,
    find_intact_blob,
    list_chunk_keys,
)
from lattice_exchange.store.external_sort import ExternalSorter
from lattice_exchange.store.groups.records import Referrer, build_record_key
from lattice_exchange.store.key_families import KeyFamily, list_prefixes

# Nothing here refers to these, and they are most of a store.
_UNREFERENCED_PREFIXES = ("ledger/", "quote/")
_REFERRING_LEDGER_PREFIXES = (keys.PAYMENT_PREFIX, keys.LISTING_PREFIX)
_SOLD_PREFIXES = list_prefixes(KeyFamily.SOLD)


class ReferenceChecker:
    """Takes the documents of one consistent state of the store, and groups them on disk."""

    def __init__(self) -> None:
        self._records = ExternalSorter()
        self._chunk_records = ExternalSorter()
        self._blob_referrers = ExternalSorter()
        self._has_schema = False
        # It makes the references meaningless.
        self._unreadable_key: str | None = None

    def add_document(self, document: Document) -> None:
        """Record what `document` is, and what it refers to."""
        key = document.key
        if key.startswith(TRANSACTION_PREFIX) and not key.startswith(_REFERRING_LEDGER_PREFIXES):
            return
        try:
            for name in _iterate_contents(document):
                self._records.add_record(name, "stored")
            for name in _iterate_references(document):
                self._records.add_record(name, "referrer", key.encode())
            if key.startswith(MANIFEST_PREFIX) and document.expires_at is None:
                chunk_keys = " ".join(list_chunk_keys(document))
                self._records.add_record(key, "chunks", chunk_keys.encode())
            elif key.startswith(_SOLD_PREFIXES) and document.expires_at is None:
                self._records.add_record(_describe_copy(key), "stored")
            elif key.startswith(CHUNK_PREFIX):
                self._chunk_records.add_record(key, "stored")
            elif key.startswith(keys.PAYMENT_PREFIX):
                self._add_payment(document.decode(Payment))
            elif key.startswith(keys.LISTING_PREFIX):
                name = _describe_commitment(document.decode(Listing).commitment_id)
                self._records.add_record(name, "listing", key.encode())
        except ValueError:  # A row without a checksum does not show its damage otherwise.
            self._unreadable_key = self._unreadable_key or key
        self._has_schema |= key == SCHEMA_KEY

    def iterate_problems(self) -> Iterator[str]:
        """Describe each missing document or log entry, once all documents have been added."""
        if self._unreadable_key is not None:
            yield f"the store lacks a readable value of {self._unreadable_key}"
            return
        for sorter in (self._records, self._chunk_records):
            for name, records in sorter.iterate_groups():
                yield from self._check_name(name, dict(records))

    async def describe_damaged_blobs(self, store: Store) -> list[str]:
        """Compare each referenced permanent blob with its hash, after `iterate_problems`."""
        return [
            _describe_loss(f"an intact value of {key}", referrer)
            for key, ((_, referrer),) in self._blob_referrers.iterate_groups()
            if await find_intact_blob(store, key.removeprefix(MANIFEST_PREFIX)) is None
        ]

    def close(self) -> None:
        """Delete the temporary files."""
        for sorter in (self._records, self._chunk_records, self._blob_referrers):
            sorter.close()

    def _add_payment(self, payment: Payment) -> None:
        if payment.status is not PaymentStatus.SETTLED or payment.is_purchase_lost:
            return
        referrer = f"payment {payment.payment_id}".encode()
        self._records.add_record(f"purchase/{payment.payment_id}", "referrer", referrer)
        for name in map(_describe_copy, list_sold_keys(payment)):
            self._records.add_record(name, "referrer", referrer)

    def _check_name(self, name: str, values: Mapping[str, bytes]) -> Iterator[str]:
        # A ledger can be used without a market, which has a schema.
        if not (referrer := values.get("referrer") or (self._has_schema and values.get("listing"))):
            return
        if "stored" not in values:
            yield _describe_loss(name, referrer)
        elif "chunks" in values:
            self._blob_referrers.add_record(name, "referrer", referrer)
            for key in values["chunks"].decode().split():
                self._chunk_records.add_record(key, "referrer", name.encode())


def _describe_loss(name: str, referrer: bytes) -> str:
    return f"the store lacks {name}, which {referrer.decode()} needs"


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
    elif key.startswith(mixture_store.KEY_PREFIX):
        if content_hash := document.decode(mixture_store.MixtureRecord).content_hash:
            yield MANIFEST_PREFIX + mixture_store.KEY_PREFIX + content_hash
    elif key == SCHEMA_KEY or key.startswith(LATER_SCHEMA_PREFIX):
        schema = document.decode(Schema)
        if schema.version > FIRST_SCHEMA_VERSION:
            yield build_schema_key(schema.version - 1)
        yield f"{MANIFEST_PREFIX}schema/reference/{schema.hash}"
        for file in schema.files:
            yield from map(build_chunk_key, file.chunk_hashes)
    elif key.startswith(TASK_PREFIX) and document.expires_at is None:
        yield from _iterate_task_references(document)
    elif key.startswith("purchase/") and (purchase := document.decode(Purchase)).result:
        model_key, digest = f"purchased-model/{name}", purchase.model_sha256
        plaintext_key = model_key if digest is None else f"{MANIFEST_PREFIX}{model_key}/{digest}"
        yield from [*map(build_record_key, purchase.group_ids)] or [plaintext_key]


def _iterate_task_references(document: Document) -> Iterator[str]:
    if group_ids := document.decode(Referrer).group_ids:
        yield from map(build_record_key, group_ids)
    else:
        task = document.decode(plaintext_layout.PlaintextTask)
        yield MANIFEST_PREFIX + task.request_key
        for chunk_hash in task.chunk_hashes:
            yield _describe_copy(plaintext_layout.build_chunk_key(task.buyer_id, chunk_hash))


def _iterate_evidence_references(document: Document) -> Iterator[str]:
    yield SCHEMA_KEY
    for entry in _decode_evidence_entries(document):
        if isinstance(entry, evidence.SketchEntry):
            yield build_schema_key(decode_schema_version(entry.schema_version))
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


def _describe_copy(key: str) -> str:
    """A recorded loss or deletion stands for its document, and a chunk's location for the chunk."""
    for prefix, replacement in (
        (plaintext_layout.LOCATION_PREFIX, plaintext_layout.TASK_CHUNK_PREFIX),
        (DELETION_PREFIX, TASK_PREFIX),
    ):
        if key.startswith(prefix):
            key = replacement + key.removeprefix(prefix)
    return f"a permanent copy of {key.removeprefix(LOST_PREFIX)}"


def _describe_action(action: str, *, is_log: bool) -> str:
    return f"the {'directory' if is_log else 'action'} log's entry of {action}"


def _describe_commitment(commitment_id: str) -> str:
    return f"the evidence log's entry of {commitment_id=}"
