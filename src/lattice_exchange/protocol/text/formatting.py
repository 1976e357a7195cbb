"""Text forms of amounts, times and statements, shared by the SDK, the CLI and the console."""

import csv
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import TYPE_CHECKING, TextIO

if TYPE_CHECKING:  # The wire types import NumPy, which would slow the start of every command.
    from lattice_exchange.protocol.api_payments import StatementEntry

_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r", "\n")


def format_cents(amount_cents: int) -> str:
    """Return an amount in currency units, such as `-1,234.50`."""
    units, cents = divmod(abs(amount_cents), 100)
    return f"{'-' if amount_cents < 0 else ''}{units:,}.{cents:02d}"


def format_time(unix_seconds: float) -> str:
    """Return a time such as `2027-01-07 11:00:00Z`."""
    return f"{datetime.fromtimestamp(unix_seconds, UTC):%Y-%m-%d %H:%M:%S}Z"


def write_statement_csv(
    entries: Iterable["StatementEntry"], file: TextIO, *, has_header: bool = True
) -> None:
    """Write `entries` to a file opened with `newline=""`. No cell is a spreadsheet formula."""
    writer = csv.writer(file)
    if has_header:
        writer.writerow(("journal_sequence", "created_at", "kind", "amount_cents", "reference"))
    for entry in entries:
        is_formula = entry.reference.lstrip(" ").startswith(_FORMULA_PREFIXES)
        reference = f"'{entry.reference}" if is_formula else entry.reference
        created_at = format_time(entry.created_at)
        writer.writerow(
            (entry.journal_sequence, created_at, entry.kind, entry.amount_cents, reference)
        )
