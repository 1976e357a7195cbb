"""The change log of the embedded store: a bounded table of keys, which triggers append to.

A position is an entry's number and its random nonce. An old copy of the file that has grown to the
same number has another nonce there.
"""

import sqlite3
from contextlib import closing
from typing import Any

from lattice_exchange.store.base import EXPORT_BATCH_BYTES, EXPORT_BATCH_SIZE, ChangeLogGapError
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES

# About 50 MB, and 20,000 payments.
_MAX_ENTRY_COUNT = 500_000
_TRIM_INTERVAL = 1000


def create_change_log(connection: sqlite3.Connection) -> None:
    """Create the log unless it exists, and its triggers unless they are current."""
    connection.execute(
        "CREATE TABLE IF NOT EXISTS changes "
        "(number INTEGER PRIMARY KEY, nonce INTEGER NOT NULL, key TEXT NOT NULL)"
    )
    if connection.execute("SELECT 1 FROM changes LIMIT 1").fetchone() is None:
        connection.execute("INSERT INTO changes VALUES (0, random(), '')")
    definitions = {
        "log_insertion": _define_logging_trigger("INSERT", "new"),
        "log_update": _define_logging_trigger("UPDATE OF revision", "new"),
        "log_deletion": _define_logging_trigger("DELETE", "old"),
        "trim_changes": f"AFTER INSERT ON changes WHEN new.number % {_TRIM_INTERVAL} = 0 "
        f"BEGIN DELETE FROM changes WHERE number < new.number - {_MAX_ENTRY_COUNT}; END",
    }
    existing_statements = {row[0] for row in connection.execute("SELECT sql FROM sqlite_master")}
    for name, definition in definitions.items():
        if (statement := f"CREATE TRIGGER {name} {definition}") not in existing_statements:
            connection.execute(f"DROP TRIGGER IF EXISTS {name}")
            connection.execute(statement)


def select_last_position(connection: sqlite3.Connection) -> str:
    """Return the position of the newest entry."""
    query = "SELECT number || ':' || nonce FROM changes ORDER BY number DESC LIMIT 1"
    return str(connection.execute(query).fetchone()[0])


def select_changed_keys(connection: sqlite3.Connection, position: str) -> tuple[list[str], str]:
    """Return the distinct keys of one batch of entries after `position`, and the batch's end."""
    number, _, nonce = position.partition(":")
    query = "SELECT 1 FROM changes WHERE number = ? AND nonce = ?"
    if connection.execute(query, (number, nonce)).fetchone() is None:
        raise ChangeLogGapError
    query = (
        "SELECT number || ':' || nonce, key, coalesce(length(value), 0) "
        "FROM changes LEFT JOIN documents USING (key) WHERE number > ? ORDER BY number"
    )
    keys: set[str] = set()
    byte_count = 0
    with closing(connection.execute(query, (number,))) as cursor:
        while not _is_batch_full(len(keys), byte_count) and (row := cursor.fetchone()):
            position, key, value_bytes = row
            byte_count += 0 if key in keys else value_bytes
            keys.add(key)
    return list(keys), position


def fetch_batch(cursor: sqlite3.Cursor) -> list[Any]:
    """Return one batch of the rows of `cursor`, whose second column is a value, and close it."""
    rows: list[Any] = []
    byte_count = 0
    with closing(cursor):
        while not _is_batch_full(len(rows), byte_count) and (row := cursor.fetchone()):
            rows.append(row)
            byte_count += len(row[1])
    return rows


def _is_batch_full(row_count: int, byte_count: int) -> bool:
    return row_count >= EXPORT_BATCH_SIZE or byte_count >= EXPORT_BATCH_BYTES


def _define_logging_trigger(event: str, row_name: str) -> str:
    condition = " AND ".join(f"{row_name}.key NOT GLOB '{prefix}*'" for prefix in RUNTIME_PREFIXES)
    return (
        f"AFTER {event} ON documents WHEN {condition} "
        f"BEGIN INSERT INTO changes VALUES (NULL, random(), {row_name}.key); END"
    )
