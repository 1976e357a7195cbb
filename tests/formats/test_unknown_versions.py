"""A format of a later release is refused with `unsupported_version`, and left unchanged."""

import asyncio
import contextlib
import re
import sqlite3

import msgspec
import numpy as np
import pytest

from lattice_exchange.client import load_estimator, verify_quote, verify_receipt
from lattice_exchange.exchange import config as exchange_config
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import build_buyer_account_id
from lattice_exchange.migrations.backup_file import BackupFile
from lattice_exchange.protocol import api_payments, api_quotes
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import load_signer
from lattice_exchange.seller import config as seller_config
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.simulation.cluster.state import read_state
from lattice_exchange.store.base import Put, create_revision
from lattice_exchange.store.config import load_store_config
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.sqlite import SqliteStore, _encode_row
from testing.cli import run_lattice
from tests.formats.fixture import BUYER_ID, EARLY_RELEASES, SELLER_ID, select_releases

UNKNOWN_VERSION = 999


@contextlib.contextmanager
def expect_refusal():
    with pytest.raises(LatticeError, match=str(UNKNOWN_VERSION)) as raised:
        yield
    assert raised.value.code is ErrorCode.UNSUPPORTED_VERSION


def raise_text_version(path):
    pattern = r'(?s)\A((?:(?!\n\[).)*?format_version"?\s*[=:]\s*)\d+'  # Before any TOML table.
    text, count = re.subn(pattern, rf"\g<1>{UNKNOWN_VERSION}", path.read_text(), count=1)
    assert count == 1, f"{path.name} has no format_version"
    path.write_text(text)


@pytest.mark.parametrize(
    ("name", "load_file"),
    [
        ("cluster.json", lambda path: read_state(path.parent)),
        ("exchanges/exchange-0/config.toml", exchange_config.load_config),
        ("replicas/client/store.toml", load_store_config),
        ("replicas/replica-0/replica.toml", load_replica_config),
        (f"sellers/{SELLER_ID}/config.toml", seller_config.load_config),
    ],
)
def test_configuration_is_refused(paths, name, load_file):
    load_file(paths.state / name)
    raise_text_version(paths.state / name)

    with expect_refusal():
        load_file(paths.state / name)


def test_ledger_and_evidence_log_are_refused(paths):
    later_record = {"format_version": UNKNOWN_VERSION}
    later_values = {
        "ledger/head": later_record,
        "evidence/log/*": [{"type": "sketch", **later_record}],
    }
    with contextlib.closing(sqlite3.connect(paths.sqlite_store)) as database, database:
        for pattern, value in later_values.items():
            query = "SELECT key FROM documents WHERE key GLOB ?"
            for (key,) in database.execute(query, (pattern,)).fetchall():
                row = _encode_row(Put(key, msgspec.msgpack.encode(value)), create_revision())
                database.execute("REPLACE INTO documents VALUES (?, ?, ?, ?)", row)

    async def use_store():
        store = await SqliteStore.open(paths.sqlite_store)
        ledger = Ledger(store)
        with expect_refusal():
            await ledger.get_catalogue()
        with expect_refusal():
            await ledger.list_journal()
        with expect_refusal():
            await ledger.record_deposit(build_buyer_account_id(BUYER_ID), 1, idempotency_key="new")
        with expect_refusal():
            await EvidenceStore(store).refresh_index()
        await store.close()

    asyncio.run(use_store())


def test_databases_are_refused(paths):
    for path in (paths.sqlite_store, paths.seller_data / "state.sqlite"):
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute(f"PRAGMA user_version = {UNKNOWN_VERSION}")

    with expect_refusal():
        asyncio.run(SqliteStore.open(paths.sqlite_store))
    with expect_refusal():
        SellerState(paths.seller_data)


def test_checkpoint_file_of_a_seller_is_refused_and_kept(paths):
    checkpoint_file = paths.seller_data.with_suffix(".checkpoint.json")
    raise_text_version(checkpoint_file)
    expected_content = checkpoint_file.read_bytes()

    result = run_lattice("seller", "pause", "--config", paths.seller_config, check=False)

    assert "unsupported_version" in result.stderr
    assert checkpoint_file.read_bytes() == expected_content


@select_releases(EARLY_RELEASES)
@pytest.mark.parametrize("name", [b"backup", b"store"])
def test_backup_is_refused(paths, name):
    replacement = b"%s %d" % (name, UNKNOWN_VERSION)
    paths.backup.write_bytes(
        re.sub(name + rb" \d+", replacement, paths.backup.read_bytes(), count=1)
    )

    with expect_refusal():
        BackupFile(paths.backup)


@pytest.mark.parametrize(
    ("document_type", "verify_document"),
    [(api_quotes.Quote, verify_quote), (api_payments.Receipt, verify_receipt)],
)
def test_signed_document_is_refused(paths, document_type, verify_document):
    signer = load_signer(paths.state / "keys" / "signing.key")
    later_type = msgspec.defstruct(document_type.__name__, [("format_version", int)])

    with expect_refusal():
        verify_document(signer.sign_document(later_type(UNKNOWN_VERSION)), signer.public_key, None)


def test_model_is_refused(paths):
    with np.load(paths.model) as arrays:
        later_arrays = {**arrays, "format_version": np.array(UNKNOWN_VERSION)}
    np.savez(paths.model, **later_arrays)

    with expect_refusal():
        load_estimator(paths.model)
