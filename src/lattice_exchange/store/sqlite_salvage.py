"""Rebuilds the table of a store of release 0.2.0 or earlier, if its malformed pages lose nothing.

No later release accepts the unsold quotes of those releases, so only they may be omitted.
"""

import sqlite3
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

import structlog

_QUOTE_PREFIX = "quote/"
_MIN_ROWID, _MAX_ROWID = -(2**63), 2**63 - 1

_logger = structlog.get_logger()


def is_corruption(error: sqlite3.DatabaseError) -> bool:
    """Return whether SQLite has found a malformed page."""
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_CORRUPT


def rebuild_documents(connection: sqlite3.Connection, path: Path) -> bool:
    """Replace the database with its readable rows, in one transaction. No other client may write.

    Returns:
        False, without a change, if an index is malformed or an unreadable row is no unsold quote.
    """
    if connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'redundant_keys'").fetchall():
        return False  # The store is of a later release.
    copy_path = path.with_name(f"{path.name}.rebuild")
    copy_path.unlink(missing_ok=True)
    copy_path.touch(mode=0o600)
    try:
        with closing(sqlite3.connect(copy_path)) as copy:
            omitted_keys = _copy_readable_rows(connection, copy)
            # The query reads only the index.
            expiring = "SELECT rowid FROM documents INDEXED BY expiry WHERE expires_at IS NOT NULL"
            expiring_rowids = {rowid for (rowid,) in connection.execute(expiring)}
            for rowid, key in omitted_keys.items():
                if rowid not in expiring_rowids or not key.startswith(_QUOTE_PREFIX):
                    return False
            copy.backup(connection)
    except sqlite3.DatabaseError as error:
        if not is_corruption(error):
            raise
        return False
    finally:
        copy_path.unlink()
    _logger.warning("malformed_store_rebuilt", path=str(path), lost_quote_count=len(omitted_keys))
    return True


def _copy_readable_rows(connection: sqlite3.Connection, copy: sqlite3.Connection) -> dict[int, str]:
    """Create the table in the empty `copy`. Return the indexed keys that it lacks, by rowid."""
    copy.execute("PRAGMA journal_mode = OFF")
    for name in ("page_size", "user_version"):
        copy.execute(f"PRAGMA {name} = {connection.execute(f'PRAGMA {name}').fetchone()[0]}")
    for name in ("documents", "expiry"):
        query = "SELECT sql FROM sqlite_master WHERE name = ?"
        copy.execute(connection.execute(query, (name,)).fetchone()[0])
    query = "SELECT rowid, key FROM documents INDEXED BY sqlite_autoindex_documents_1 ORDER BY key"
    keys: dict[int, str] = dict(connection.execute(query))
    _copy_range(connection, copy, [_MIN_ROWID, *sorted(keys), _MAX_ROWID])
    copy.commit()
    copied_keys = {key for (key,) in copy.execute("SELECT key FROM documents")}
    return {rowid: key for rowid, key in keys.items() if key not in copied_keys}


def _copy_range(
    connection: sqlite3.Connection, copy: sqlite3.Connection, rowids: Sequence[int]
) -> None:
    """Copy the rows from the first to the last of `rowids`, and bisect after a malformed page."""
    # Unlike a range, an equality does not read the page that follows its row.
    clause = "rowid = ?1 AND rowid = ?2" if len(rowids) == 1 else "rowid BETWEEN ?1 AND ?2"
    try:
        rows = connection.execute(
            f"SELECT * FROM documents WHERE {clause}", (rowids[0], rowids[-1])
        )
        copy.executemany("INSERT OR IGNORE INTO documents VALUES (?, ?, ?, ?)", rows)
    except sqlite3.DatabaseError as error:
        if not is_corruption(error):
            raise
        middle = len(rowids) // 2
        if len(rowids) > 2:  # The halves overlap, so that they include rows that the index lacks.
            _copy_range(connection, copy, rowids[: middle + 1])
            _copy_range(connection, copy, rowids[middle:])
        elif len(rowids) == 2:
            _copy_range(connection, copy, rowids[:1])
            _copy_range(connection, copy, rowids[1:])
