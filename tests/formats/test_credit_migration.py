"""The payments of each release become credit, in its store and in its restored backup."""

from collections import Counter

import pytest

from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.migrations.store import credit
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.sqlite import SqliteStore
from testing.cli import run_lattice
from testing.stores import anyio_backend
from tests.formats.fixture import BUYER_ID, EARLY_RELEASES, select_releases

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio


async def assert_payments_are_credit(store, expectations):
    """Each seller's statement, as the release answered it, shows what the only buyer paid it."""
    answers, reader = expectations.answers, LedgerReader(store)
    expected_cents = Counter()
    for party, statement in zip(answers["parties"], answers["statements"], strict=True):
        lines = (line for line in statement if line["kind"] in ("settlement", "refund"))
        expected_cents[party["party_id"]] = sum(line["amount_cents"] for line in lines)
    assert (await reader.get_credit(BUYER_ID)).cents_by_seller == dict(+expected_cents) != {}
    assert all(payment.task_id for payment in (await reader.list_payments()).items)
    assert (await verify_store(store)).problems == []
    keys = [document.key async for document in store.iterate_documents("")]
    assert [key for key in keys if "lineage" in key or "training-sets" in key] == []


@pytest.fixture
def restored_store_file(paths):
    config_file = paths.root / "restored.toml"
    config_file.write_text('kind = "sqlite"\npath = "restored.sqlite3"')
    run_lattice("ledger", "restore", paths.backup, "--config", config_file)
    return paths.root / "restored.sqlite3"


async def test_restored_backup_has_credit(restored_store_file, expectations):
    store = await SqliteStore.open(restored_store_file)

    await assert_payments_are_credit(store, expectations)
    await store.close()


@select_releases(EARLY_RELEASES)
async def test_migration_resumes_after_a_crash_at_each_write(paths, expectations, monkeypatch):
    monkeypatch.setattr(credit, "_BATCH_ROW_COUNT", 1)
    store = await SqliteStore.open(paths.sqlite_store)
    run_transaction, programs = store.run_transaction, []

    async def run_until_crash(program):
        await run_transaction(program)
        programs.append(program)
        if len(programs) == write_count:
            raise RuntimeError("injected crash")

    monkeypatch.setattr(store, "run_transaction", run_until_crash)
    write_count = 0
    while (await LedgerReader(store).get_head()).format_version == 1:
        write_count += 1
        programs.clear()
        with pytest.raises(RuntimeError, match="injected crash"):
            await migrate_store(store)
    await migrate_store(store)

    assert write_count >= 3
    await assert_payments_are_credit(store, expectations)
    rows = await store.scan_documents("ledger/")
    for program in programs:  # A paused node resumes them after another has finished.
        await run_transaction(program)
    assert await store.scan_documents("ledger/") == rows
    await store.close()
