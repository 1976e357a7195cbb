"""`lattice ledger` reports a row whose stored bytes have changed."""

import asyncio
import json
import sqlite3
from contextlib import closing, suppress

import msgspec
import pytest
from pymongo import WriteConcern

from lattice_exchange.exchange.market.evidence import EvidenceStore, OutcomeAuditEntry
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger import keys
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import LeaseLostError, Put, RowChanges, StoreError
from lattice_exchange.store.config import SqliteConfig
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.mongodb_store import client as mongodb_client
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import describe_broken_references, open_backup, write_backup
from testing.cli import call_lattice
from testing.tasks import build_task, save_plaintext_task
from tests.ledger import test_service
from tests.ledger.test_service import RawChanges, hold_payment

pytestmark = pytest.mark.anyio
ledger = test_service.ledger

LOG_KEYS = [f"log/{number}" for number in range(1, 8)]


def execute_sql(path, statement, *parameters):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement, parameters)


async def overwrite_field(store_config, key, field_name, value):
    """Change a stored row as a disk fault does, without the store's client."""
    if isinstance(store_config, SqliteConfig):
        statement = f"UPDATE documents SET {field_name} = ? WHERE key = ?"
        execute_sql(store_config.path, statement, value, key)
        return
    async with mongodb_client.create_set_client(store_config.addresses, store_config.tls) as client:
        database = client.get_database(
            mongodb_client.DATABASE_NAME, write_concern=WriteConcern("majority")
        )
        collection = database[mongodb_client.COLLECTION_NAME]
        await collection.update_one({"_id": key}, {"$set": {field_name: value}})


async def run_ledger_command(*arguments):
    """Return the exit code and the reported problems."""
    process = await asyncio.to_thread(call_lattice, "ledger", *arguments, "--json")
    return process.returncode, process.stdout and json.loads(process.stdout)["problems"]


def write_node_config(directory):
    directory.mkdir()
    (path := directory / "node.toml").write_text(
        f'store = {{kind = "sqlite", path = "{directory}/main.sqlite3"}}\n'
    )
    return path


async def test_verification_finds_a_changed_byte_in_each_row(ledger, store, store_config):
    await hold_payment(ledger, task_id="task")
    await ledger.publish_commitment("x", "x2")
    await store.put_many([Put("blob/evidence/sketch/s", b"sketch"), Put("task/b/t", b"task")])
    await store.write_documents([Put("directory/log/1", b"Acme"), Put("consent/x", b"policy")])
    await store.put_if_absent("purchase/p", b"purchase")
    await store.insert_immutable(Put("quote/b/q", b"quote", 2_000_000_000))
    await store.flush_insertions()
    documents = await store.scan_documents("")
    assert not (await verify_store(store)).problems

    for document in documents:
        damaged_value = document.value[:-1] + bytes([document.value[-1] ^ 1])
        await overwrite_field(store_config, document.key, "value", damaged_value)
        assert document.key in " ".join((await verify_store(store)).problems)
        await overwrite_field(store_config, document.key, "value", document.value)

    await overwrite_field(store_config, "quote/b/q", "expires_at", 1.0)
    assert (await verify_store(store)).problems == [
        "the store has quote/b/q, which does not match its checksum"
    ]


async def test_damaged_document_replaces_no_backup_and_prevents_no_restore(tmp_path):
    config = ("--config", write_node_config(tmp_path / "market"))
    store = await SqliteStore.open(tmp_path / "market/main.sqlite3")
    await store.put_document("quote/main", b"intact")
    await store.close()
    intact_path, damaged_path = tmp_path / "intact.backup", tmp_path / "damaged.backup"
    assert await run_ledger_command("backup", "--output", intact_path, *config) == (0, [])

    flip_stored_bit(tmp_path / "market/main.sqlite3", "quote/main")

    exit_code, problems = await run_ledger_command("verify", *config)
    assert (exit_code, ["quote/main" in item for item in problems]) == (1, [True])
    # Without its position in the change log, the backup reads every document again.
    execute_sql(tmp_path / "market/main.sqlite3", "UPDATE changes SET nonce = 0")
    assert await run_ledger_command("backup", "--output", intact_path, *config) == (0, [])
    assert await run_ledger_command("backup", "--output", damaged_path, *config) == (1, problems)
    assert await run_ledger_command("verify-backup", damaged_path) == (1, problems)
    restore = ("restore", damaged_path, "--config", write_node_config(tmp_path / "restored"))
    assert await run_ledger_command(*restore) == (1, problems)


async def test_index_that_hides_a_row_fails_verification_and_backup(tmp_path):
    config = ("--config", write_node_config(tmp_path / "market"))
    store = await SqliteStore.open(tmp_path / "market/main.sqlite3")
    await store.put_many([Put(f"quote/{index}", b"intact") for index in range(3)])
    await store.close()
    path, backup_path = tmp_path / "market/main.sqlite3", tmp_path / "market.backup"
    with closing(sqlite3.connect(path)) as connection:
        page_offset = connection.execute(
            "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size "
            "WHERE name = 'sqlite_autoindex_documents_1'"
        ).fetchone()[0]
    content = bytearray(path.read_bytes())
    content[page_offset + 4] ^= 1  # The page's cell count changes from 3 to 2.
    path.write_bytes(content)

    for arguments in (["verify"], ["backup", "--output", backup_path]):
        process = await asyncio.to_thread(call_lattice, "ledger", *arguments, *config)
        assert process.returncode == 1
        assert "main.sqlite3 fails SQLite's integrity check" in process.stderr

    execute_sql(path, "REINDEX")
    assert await run_ledger_command("backup", "--output", backup_path, *config) == (0, [])
    documents = open_backup(backup_path).iterate_documents("quote/")
    assert [document.value for document in documents] == [b"intact"] * 3


def flip_stored_bit(path, key, index=-1):
    """Change the byte at `index` of the value at `key`, and keep its checksum."""
    with closing(sqlite3.connect(path)) as connection:
        query = "SELECT value FROM documents WHERE key = ?"
        (value,) = connection.execute(query, (key,)).fetchone()
    damaged_value = bytearray(value)
    damaged_value[index] ^= 1
    execute_sql(path, "UPDATE documents SET value = ? WHERE key = ?", damaged_value, key)


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_damaged_account_is_refused_and_blocks_no_other_command(ledger, store_config):
    flip_stored_bit(store_config.path, key := keys.ACCOUNT_PREFIX + "buyer:b")

    *refusals, deposit = await asyncio.gather(
        ledger.get_account("buyer:b"),
        ledger.list_accounts(),
        hold_payment(ledger),
        ledger.record_deposit("buyer:other", 5, idempotency_key="other"),
        return_exceptions=True,
    )

    for refusal in refusals:
        assert f"{key!r} does not match its checksum" in str(refusal)
    assert deposit.account.available_cents == 5
    flip_stored_bit(store_config.path, key)
    assert (await hold_payment(ledger)).status == "held"


async def create_damaged_index(path, locate_byte, mask, tree_name="sqlite_autoindex_documents_1"):
    """Store `log/1` to `log/7` between two other keys, and change one byte of the tree's page."""
    store = await SqliteStore.open(path)
    await store.put_many([Put(key, b"") for key in ("a", *LOG_KEYS, "z")])
    await store.close()
    flip_page_bits(path, locate_byte, mask, tree_name)


def flip_page_bits(path, locate_byte, mask, tree_name="sqlite_autoindex_documents_1"):
    with closing(sqlite3.connect(path)) as connection:
        page_offset = connection.execute(
            "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = ?",
            (tree_name,),
        ).fetchone()[0]
    content = bytearray(path.read_bytes())
    content[page_offset + locate_byte(content[page_offset:])] ^= mask
    path.write_bytes(content)


async def list_wrong_reads(path):
    """Return the results that are neither complete nor a `StoreError`."""
    store = await SqliteStore.open(path)
    reads = [(store.get_many([key]), [key]) for key in LOG_KEYS] + [
        (store.scan_documents("log/"), LOG_KEYS),
        (store.scan_documents("log/", after=LOG_KEYS[3]), LOG_KEYS[4:]),
        (store.scan_documents("log/", reverse=True), LOG_KEYS[::-1]),
        (store.scan_documents("log/", reverse=True, limit=1), LOG_KEYS[-1:]),
    ]
    wrong_results = []
    for read, expected_keys in reads:
        with suppress(StoreError):
            if [getattr(item, "key", item) for item in await read] != expected_keys:
                wrong_results.append(expected_keys)
    await store.close()
    return wrong_results


@pytest.mark.parametrize("key", LOG_KEYS)
@pytest.mark.parametrize("mask", [1, 4])  # The first letter then sorts later, or earlier.
async def test_changed_key_in_the_index_hides_no_row(tmp_path, key, mask):
    path = tmp_path / "store.sqlite3"
    await create_damaged_index(path, lambda page: page.index(key.encode()), mask)

    assert await list_wrong_reads(path) == []


@pytest.mark.parametrize(
    "tree_name", ["sqlite_autoindex_documents_1", "redundant_keys", "documents"]
)
async def test_changed_page_header_hides_no_row(tmp_path, tree_name):
    path = tmp_path / "store.sqlite3"
    # The page's cell count changes from 9 to 1.
    await create_damaged_index(path, lambda _: 4, 8, tree_name)

    assert await list_wrong_reads(path) == []


async def test_hidden_row_is_not_created_again(tmp_path):
    await create_damaged_index(path := tmp_path / "store.sqlite3", lambda _: 4, 8)
    store = await SqliteStore.open(path)

    with pytest.raises(StoreError, match="its two indexes differ at 'log/1'"):
        await store.compare_and_swap("log/1", None, b"second")
    await store.close()


def select_table_rows(path):
    with closing(sqlite3.connect(path)) as connection:
        return connection.execute("SELECT * FROM documents NOT INDEXED").fetchall()


@pytest.mark.parametrize("has_checksums", [False, True])
@pytest.mark.parametrize("operation", ["get", "scan", "put", "update", "delete"])
async def test_changed_rowid_in_the_index_affects_no_other_row(tmp_path, operation, has_checksums):
    key = "presence/heartbeat/node"  # A read discards this row if it fails its checksum.
    store = await SqliteStore.open(path := tmp_path / "store.sqlite3")
    await store.put_many([Put("a", b""), Put("account", b"balance"), Put(key, b"")])
    await store.close()
    if not has_checksums:
        execute_sql(path, "UPDATE documents SET revision = ''")
    # The entry's rowid changes from 3 to 2.
    flip_page_bits(path, lambda page: page.index(key.encode() + b"\x03") + len(key), 1)
    expected_rows = select_table_rows(path)
    store = await SqliteStore.open(path)
    operations = {
        "get": lambda: store.get_document(key),
        "scan": lambda: store.scan_documents("presence/"),
        "put": lambda: store.put_document(key, b"new"),
        "update": lambda: store.run_transaction(RawChanges(RowChanges(updates={key: b"new"}))),
        "delete": lambda: store.run_transaction(RawChanges(RowChanges(deletes={key}))),
    }

    with pytest.raises(StoreError, match=f"its two indexes differ at {key!r}"):
        await operations[operation]()
    await store.close()

    assert select_table_rows(path) == expected_rows


async def test_changed_expiry_in_the_index_purges_no_unexpired_row(tmp_path):
    store = await SqliteStore.open(path := tmp_path / "store.sqlite3")
    await store.put_many([Put("quote", b"", expires_at=100)])
    await store.close()
    flip_page_bits(path, lambda page: page.index(100), 64, "expiry")  # From 100 to 36.
    expected_rows = select_table_rows(path)
    store = await SqliteStore.open(path)

    purged_count = await store.purge_expired(50)
    await store.close()

    assert (purged_count, select_table_rows(path)) == (0, expected_rows)


async def test_changed_rowid_in_the_expiry_index_purges_no_other_row(tmp_path):
    store = await SqliteStore.open(path := tmp_path / "store.sqlite3")
    await store.put_many([Put("a", b""), Put("account", b""), Put("quote", b"", 100)])
    await store.close()
    # The entry's rowid changes from 3 to 2.
    flip_page_bits(path, lambda page: page.index(bytes([100, 3])) + 1, 1, "expiry")
    store = await SqliteStore.open(path)

    await store.purge_expired(200)
    await store.close()

    assert "account" in [row[0] for row in select_table_rows(path)]


async def test_upgrade_of_a_malformed_table_names_the_file_and_changes_nothing(tmp_path):
    store = await SqliteStore.open(path := tmp_path / "store.sqlite3")
    await store.put_document("quote", b"")
    await store.close()
    execute_sql(path, "DROP INDEX redundant_keys")
    flip_page_bits(path, lambda _: 0, 1, "documents")  # The page type becomes invalid.
    expected_content = path.read_bytes()

    with pytest.raises(StoreError, match=f"{path.name} has a malformed page") as failure:
        await SqliteStore.open(path)

    assert failure.value.code == "invalid_file"
    assert path.read_bytes() == expected_content


async def create_store_with_a_malformed_page(path, prefix="quote/", expires_at=2e9):
    store = await SqliteStore.open(path)
    await store.run_transaction(RawChanges(RowChanges(inserts={"ledger/a": b"balance"})))
    puts = [Put(f"{prefix}{i}", b"unsold-%d;" % i * 100, expires_at) for i in range(20)]
    await store.put_many(puts)
    await store.close()
    execute_sql(path, "DROP INDEX redundant_keys")
    content = bytearray(path.read_bytes())
    page_size = int.from_bytes(content[16:18])
    # The page type of a leaf that has only quotes becomes invalid.
    content[content.index(b"unsold-10;") // page_size * page_size] ^= 1
    path.write_bytes(content)
    start = content.index(b"unsold-10;") // page_size * page_size
    return {put.key for put in puts if put.value not in content[start : start + page_size]}


async def test_upgrade_keeps_the_ledger_despite_a_malformed_page_of_unsold_quotes(tmp_path):
    intact_keys = await create_store_with_a_malformed_page(path := tmp_path / "store.sqlite3")

    store = await SqliteStore.open(path)
    await store.run_transaction(RawChanges(RowChanges(inserts={"ledger/b": b"deposit"})))
    documents = await store.scan_documents("ledger/")
    quotes = await store.scan_documents("quote/")
    await store.check_integrity()
    await store.close()

    assert [document.value for document in documents] == [b"balance", b"deposit"]
    assert {quote.key for quote in quotes} == intact_keys


@pytest.mark.parametrize(("prefix", "expires_at"), [("quote/", None), ("task/", 2e9)])
async def test_upgrade_omits_no_sold_quote_and_no_task(tmp_path, prefix, expires_at):
    await create_store_with_a_malformed_page(path := tmp_path / "store.sqlite3", prefix, expires_at)
    expected_content = path.read_bytes()

    with pytest.raises(StoreError, match="has a malformed page"):
        await SqliteStore.open(path)

    assert path.read_bytes() == expected_content


async def test_damaged_party_is_refused_and_prevents_no_backup(tmp_path):
    config = ("--config", write_node_config(tmp_path / "market"))
    store = await SqliteStore.open(path := tmp_path / "market/main.sqlite3")
    admission = await Directory(store, "").admit_party(AdmissionRequest(party_id="b", role="buyer"))
    flip_stored_bit(path, key := "directory/log/000000000001")

    with pytest.raises(StoreError, match=f"{key!r} does not match its checksum"):
        await Directory(store, "").authenticate_key(admission.api_key)
    await store.close()
    result = await run_ledger_command("backup", "--output", tmp_path / "market.backup", *config)

    assert result == (1, [f"the store has {key}, which does not match its checksum"])


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
@pytest.mark.parametrize("key", ["lease/sweep", "heartbeat-of-lease/sweep"])
async def test_lease_with_a_damaged_row_gets_a_new_holder(store, store_config, key):
    times = [0.0]
    old_fence = await LeaseManager(store, "old").try_acquire("sweep", 8.0)
    await overwrite_field(store_config, key, "value", b"damaged")
    leases = LeaseManager(store, "new", lambda: times[-1])

    fence = await leases.try_acquire("sweep")
    if key.startswith("heartbeat"):
        assert fence is None
        times.append(8.0)
        fence = await leases.try_acquire("sweep")

    await leases.renew_lease(fence)
    with pytest.raises(LeaseLostError):
        await leases.renew_lease(old_fence)


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_damaged_feed_continues_above_its_readers_version(store, store_config):
    for value in range(3):
        await store.set_feed_entry("rosters", "old", value)
    await store.put_many([Put("presence/roster/old", b"roster"), Put("node/old", b"status")])
    for key in ("feed/rosters", "presence/roster/old", "node/old"):
        flip_stored_bit(store_config.path, key)

    await store.set_feed_entry("rosters", "new", 1)

    changes = await store.read_feed("rosters", 3)
    assert (changes.version > 3, changes.values, changes.is_complete) == (True, {"new": 1}, True)
    assert await store.get_document("presence/roster/old") is None
    assert await store.scan_documents("node/") == []
    assert not (await verify_store(store)).problems


@pytest.mark.parametrize("has_checksum", [True, False])
async def test_verification_finds_a_damaged_request_of_an_earlier_release(tmp_path, has_checksum):
    store = await SqliteStore.open(tmp_path / "main")
    await save_plaintext_task(store, build_task(None, "t", "b"), b"request" * 20)
    flip_stored_bit(tmp_path / "main", "blob/task/b/t/retained", index=-30)
    if not has_checksum:
        execute_sql(tmp_path / "main", "UPDATE documents SET revision = ''")

    problems = await describe_broken_references(store)

    await store.close()
    assert ["blob/task/b/t/retained, which task/b/t needs" in item for item in problems] == [True]


async def test_gap_in_the_evidence_log_fails_an_append_and_each_check_of_a_backup(tmp_path):
    config = ("--config", write_node_config(tmp_path / "restored"))
    store = await SqliteStore.open(tmp_path / "main")
    await store.put_document("evidence/log/000000000002", msgspec.msgpack.encode([]))
    await write_backup(store, path := tmp_path / "backup")

    with pytest.raises(StoreError, match="lacks 'evidence/log/000000000001'"):
        async with asyncio.timeout(60):
            await EvidenceStore(store).record_outcome_audit(OutcomeAuditEntry("s", "p", "t", True))
    await store.close()
    for arguments in (["verify-backup", path], ["restore", path, *config]):
        exit_code, problems = await run_ledger_command(*arguments)
        assert (exit_code, "lacks evidence/log/000000000001" in problems[0]) == (1, True)


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_checksum_that_is_not_text_is_reported_with_its_key(store, store_config, tmp_path):
    await store.put_document("quote/b/q", b"quote")
    execute_sql(
        store_config.path, "UPDATE documents SET revision = revision || CAST(x'b0' AS TEXT)"
    )

    report = await write_backup(store, tmp_path / "backup")

    assert report.problems == ["the store has quote/b/q, which does not match its checksum"]
