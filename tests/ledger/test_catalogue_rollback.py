"""A node's catalogue after the store has gone back to an earlier state, and has grown again."""

import itertools
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Listing
from lattice_exchange.store import logs
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.config import SqliteConfig

pytestmark = pytest.mark.anyio


@pytest.fixture
def store_config(tmp_path):
    return SqliteConfig(str(tmp_path / "store.sqlite3"))


@pytest.fixture(autouse=True)
def separate_reads_by_a_minute(monkeypatch):
    monkeypatch.setattr(logs, "time", SimpleNamespace(monotonic=itertools.count(0, 60).__next__))


def copy_database(source_path, target_path):
    with (
        closing(sqlite3.connect(source_path)) as source,
        closing(sqlite3.connect(target_path)) as target,
    ):
        source.backup(target)


async def remove_journal_hashes(store, store_config):
    """Store the catalogue's rows as release 0.2.0 did."""
    documents = await store.scan_documents(keys.CATALOGUE_PREFIX)
    rows = [(msgspec.msgpack.encode(item.decode(Listing)), item.key) for item in documents]
    with closing(sqlite3.connect(store_config.path)) as connection, connection:
        connection.executemany("UPDATE documents SET value = ?, revision = '' WHERE key = ?", rows)


@pytest.mark.parametrize(
    ("later_commitment_ids", "has_journal_hashes"),
    [(["a3", "a4", "a5"], True), (["a3", "a4", "a5"], False), (["a3", "b1"], True)],
)
async def test_node_refuses_a_catalogue_whose_end_was_lost(
    store, store_config, tmp_path, later_commitment_ids, has_journal_hashes
):
    node = Ledger(store)
    await node.publish_commitment("a", "a1")
    copy_database(store_config.path, tmp_path / "old.sqlite3")
    await node.publish_commitment("a", "a2")
    await node.publish_commitment("b", "b1")
    if not has_journal_hashes:
        await remove_journal_hashes(store, store_config)
    await node.get_catalogue()

    copy_database(tmp_path / "old.sqlite3", store_config.path)
    restarted_node = Ledger(store)
    for commitment_id in later_commitment_ids:
        await restarted_node.publish_commitment(commitment_id[0], commitment_id)

    for read_catalogue in (node.get_catalogue, node.get_partial_catalogue):
        with pytest.raises(StoreError, match="restart this node"):
            await read_catalogue()
    assert (await restarted_node.get_catalogue()).listings["a"].commitment_id != "a2"


@pytest.mark.parametrize("has_journal_hashes", [True, False])
async def test_node_follows_the_replacement_of_its_last_row(
    store, store_config, has_journal_hashes
):
    node = Ledger(store)
    await node.publish_commitment("a", "a1")
    await node.delist_commitment("a", "a1", "retired")
    if not has_journal_hashes:
        await remove_journal_hashes(store, store_config)
    await node.get_catalogue()

    listing = await node.publish_commitment("a", "a2")

    assert (await node.get_catalogue()).listings == {"a": listing}
