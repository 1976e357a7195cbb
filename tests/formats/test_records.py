"""Every record and file that a release wrote is read without loss."""

import asyncio
import contextlib
import hashlib
import secrets
import sqlite3

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.client import (
    load_estimator,
    read_key_ring,
    verify_provenance,
    verify_quote,
    verify_receipt,
)
from lattice_exchange.exchange.enrollment.enrollment import Enrollment
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.ledger.types import Listing
from lattice_exchange.migrations.seller import conversion, format_1_documents, format_4
from lattice_exchange.migrations.seller.directory import migrate_data_directory
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint, Heartbeat
from lattice_exchange.protocol.gateway.training_messages import MixtureAnswer
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.text.explanations import describe_no_sale
from lattice_exchange.seller.state import documents
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.segment_files import SegmentFiles
from lattice_exchange.store.blobs import get_blob
from lattice_exchange.store.sqlite import SqliteStore
from testing.cli import call_lattice, run_lattice_json
from tests.formats.fixture import (
    EARLY_RELEASES,
    LATER_RELEASES,
    SELLER_ID,
    assert_fields_preserved,
    select_releases,
)
from tests.formats.record_types import BLOB_TYPES, DOCUMENT_TYPES, get_record_type

# They described lineages, which credit has replaced.
REMOVED_FIELDS = {
    *("lineage_id", "builds_on", "ignore_purchases", "purchased_sellers"),
    *("earlier_payment_ids", "known_payment_ids", "delivered_payment_ids"),
    *("free_alternative.payment_id", "result.job_id", "result.label_groups"),
}
# A job that ends its workers is no longer retried, and a hold has the market's time.
REMOVED_FIELDS |= {"crash_count", "clock_lag_seconds"}
# The request of a task names its chunks.
REMOVED_FIELDS |= {"chunk_hashes"}
# They identified buyer stores.
REMOVED_FIELDS |= {"record.store_name", "market_id"}
# Every gateway decodes a revision.
REMOVED_FIELDS |= {"is_supported"}


def omit_removed_fields(stored, prefix=""):
    if not isinstance(stored, dict):
        return stored
    return {
        name: omit_removed_fields(value, f"{name}.")
        for name, value in stored.items()
        if f"{prefix}{name}" not in REMOVED_FIELDS
    }


def assert_record_preserved(encoded, record_type, location):
    record = decode_record(encoded, record_type)
    stored, current = map(msgspec.msgpack.decode, (encoded, msgspec.msgpack.encode(record)))
    assert_fields_preserved(omit_removed_fields(stored), current, location)


def read_sqlite_store(paths, *, is_migrated=True):
    """Return the documents, and the content of the blobs, by key."""

    async def read_store():
        store = await SqliteStore.open(paths.sqlite_store)
        if is_migrated:
            await migrate_store(store)
        stored = {document.key: document async for document in store.iterate_documents("")}
        blob_keys = [key for key in stored if key.startswith("blob/")]
        contents = {key: await get_blob(store, key.removeprefix("blob/")) for key in blob_keys}
        await store.close()
        return stored, contents

    return asyncio.run(read_store())


def test_every_record_of_the_exchange_decodes_without_loss(paths):
    stored, contents = read_sqlite_store(paths)

    for key, document in stored.items():
        if key == "upload-budget":  # It only paced the writes of chunks.
            continue
        if key.startswith("blob-chunk/task/"):
            assert key.endswith(hashlib.sha256(document.value).hexdigest())
        elif (record_type := get_record_type(DOCUMENT_TYPES, key)) is None:
            assert document.value == b""
        elif record_type is bytes:
            assert len(document.value) == 16
        else:
            assert_record_preserved(document.value, record_type, key)
    for key, content in contents.items():
        if (record_type := get_record_type(BLOB_TYPES, key)) is not None:
            assert_record_preserved(content, record_type, key)
    assert len(stored) > len(DOCUMENT_TYPES)


def test_backup_verifies_and_holds_the_same_records(paths, expectations):
    saved_values = {x.key: x.value for x in paths.iterate_backup_documents()}

    report = run_lattice_json("ledger", "verify-backup", paths.backup)

    assert (report["journal_hash"], report["problems"]) == (expectations.journal_hash, [])
    stored, _ = read_sqlite_store(paths, is_migrated=False)
    stored_values = {key: document.value for key, document in stored.items()}
    if "archiver/recovery-id" in stored_values:
        # From release 0.5.0, the restore that wrote this store adds its ID and the loaded state's.
        (state_key,) = [key for key in stored_values if key.startswith("archive/state-")]
        del stored_values["archiver/recovery-id"], stored_values[state_key]
        stored_values.pop("archiver/recent-recovery", None)
    assert saved_values == stored_values


@select_releases(LATER_RELEASES)
def test_continuous_archive_verifies(paths, expectations):
    report = run_lattice_json("ledger", "verify-backup", paths.state / "archive")

    assert (report["journal_hash"], report["problems"]) == (expectations.journal_hash, [])


def test_backup_restores_and_continues_as_an_archive(paths, expectations, tmp_path):
    (config_file := tmp_path / "restored.toml").write_text('kind = "sqlite"\npath = "restored"')
    archive = tmp_path / "archive"

    for arguments in [("restore", paths.backup), ("backup", "--output", archive), ("verify",)]:
        process = call_lattice("ledger", *arguments, "--config", config_file)
        assert (process.returncode, expectations.journal_hash in process.stdout) == (0, True)


@select_releases(EARLY_RELEASES)
@pytest.mark.parametrize("damage", [lambda x: x[:-40], lambda x: x.replace(b"b0000", b"b0001")])
def test_damaged_backup_is_refused(paths, damage):
    paths.backup.write_bytes(damage(paths.backup.read_bytes()))

    assert "invalid_file" in call_lattice("ledger", "verify-backup", paths.backup, "--json").stderr


def test_every_record_of_the_seller_decodes_without_loss(paths, expectations):
    with contextlib.closing(sqlite3.connect(paths.seller_data / "state.sqlite")) as database:
        rows = database.execute("SELECT kind, value FROM documents").fetchall()
        rows += database.execute("SELECT 'SentMessage', value FROM sent_messages").fetchall()
    record_types = vars(documents) | {
        "Batch": format_4.Batch,
        "Checkpoint": Checkpoint,
        "Commitment": format_1_documents.Commitment,
        "Settings": format_4.Settings,
        "StoreVersion": conversion.StoreVersion,
        "Heartbeat": Heartbeat,
        "MixtureAnswer": MixtureAnswer,
    }

    for kind, value in rows:
        assert_record_preserved(value, record_types[kind], kind)

    kinds = {"Segment" if kind == "Commitment" else kind for kind, _ in rows}
    assert {"Batch", "Segment", "SentMessage", "TrainingSession"} <= kinds
    spent_budget = run_lattice_json("seller", "budget", "--config", paths.seller_config)
    for entry in (*expectations.spent_budget, *spent_budget):
        entry["pilot_rho"] += entry.pop("sketch_rho")  # Format 2 divides these shares differently.
    for entry in spent_budget:  # Format 5 reserves part of the training share.
        entry["training_rho"] += entry["reserve_rho"]
    assert_fields_preserved(expectations.spent_budget, spent_budget, "budget", tolerance=1e-9)


def test_enrollment_proof_verifies_and_gives_the_stored_sketch(paths):
    stored, contents = read_sqlite_store(paths)
    enrollment = stored[f"enrollment/{SELLER_ID}"].decode(Enrollment)
    migrate_data_directory(paths.seller_data)
    with contextlib.closing(SellerState(paths.seller_data)) as state:
        answer = SegmentFiles(state, enrollment.sequence_number).answer.read_bytes()
    manifest = decode_manifest(contents[f"blob/evidence/manifest/{enrollment.commitment_id}"])

    sketch = verify_enrollment(manifest, enrollment.seed, answer, random_bytes=secrets.token_bytes)

    encoded_sketch = contents[f"blob/evidence/sketch/{enrollment.commitment_id}"]
    assert sketch == decode_record(encoded_sketch, Sketch)


def test_listing_is_one_segment_with_its_id_sketch_and_pilots(paths):
    stored, contents = read_sqlite_store(paths)
    segment_id = stored[f"enrollment/{SELLER_ID}"].decode(Enrollment).commitment_id
    commitment_id = stored[f"ledger/listing/{SELLER_ID}"].decode(Listing).commitment_id

    async def read_evidence():
        store = await SqliteStore.open(paths.sqlite_store)
        evidence = EvidenceStore(store)
        versions, sketch = (
            await evidence.get_versions(commitment_id),
            await evidence.get_sketch(commitment_id),
        )
        await store.close()
        return versions, sketch, evidence.get_solo_pilot_ids(commitment_id)

    (version,), sketch, pilot_ids = asyncio.run(read_evidence())

    assert version.version_id == segment_id != commitment_id
    assert version.commitments in contents[f"blob/evidence/manifest/{segment_id}"]
    assert sketch.segments == (
        decode_record(contents[f"blob/evidence/sketch/{segment_id}"], Sketch),
    )
    assert sketch.credited_row_count == version.header.credited_row_count
    assert len(pilot_ids) == 2


def test_quote_and_receipt_verify_offline(paths, expectations):
    signed = msgspec.json.decode(paths.quote.read_bytes(), type=dict[str, SignedDocument])["signed"]
    payment = decode_record(paths.payment.read_bytes(), Payment, msgspec.json.decode)

    quote = verify_quote(signed, expectations.public_key, None)
    receipt = verify_receipt(payment.receipt, expectations.public_key, None)

    assert (receipt.quote_id, receipt.amount_cents) == (quote.quote_id, quote.price_cents)
    for payload, record in [(signed.payload, quote), (payment.receipt.payload, receipt)]:
        current = msgspec.json.decode(msgspec.json.encode(record))
        assert_fields_preserved(
            omit_removed_fields(msgspec.json.decode(payload)), current, type(record).__name__
        )


@select_releases(LATER_RELEASES)
def test_documents_of_a_revoked_key_verify_with_the_key_ring(paths, expectations):
    payment = decode_record(paths.payment.read_bytes(), Payment, msgspec.json.decode)
    statement = msgspec.json.decode(paths.provenance.read_bytes())
    signed = msgspec.convert(statement["signed_provenance"], SignedDocument)
    key_ring = read_key_ring(paths.key_ring)

    receipt = verify_receipt(payment.receipt, expectations.public_key, key_ring)
    provenance = verify_provenance(signed, expectations.public_key, paths.model, key_ring)

    assert list(key_ring.revocations) == [signed.key_id]
    assert (receipt.payment_id, provenance.payment_id) == (payment.payment_id,) * 2


def test_quote_with_a_removed_no_sale_reason_decodes(paths):
    signed = msgspec.json.decode(paths.quote.read_bytes(), type=dict[str, SignedDocument])["signed"]
    changes = {"lines": [], "price_cents": 0, "no_sale_reason": "already_purchased"}
    payload = msgspec.json.encode(msgspec.json.decode(signed.payload) | changes)

    quote = decode_record(payload, Quote, msgspec.json.decode)

    assert quote.no_sale_reason == "already_purchased"
    assert describe_no_sale(quote) == "No seller is sold: already purchased."


def test_delivered_model_predicts_as_before(paths, expectations):
    probabilities = load_estimator(paths.model).predict_proba(expectations.features)

    np.testing.assert_allclose(probabilities, expectations.probabilities, rtol=1e-5)
